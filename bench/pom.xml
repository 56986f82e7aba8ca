<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>com.dellwyn.skyline</groupId>
    <artifactId>skyline</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>skyline-bench</artifactId>
  <description>Workloads, load driver, oracle, history checker and fault injection.</description>

  <dependencies>
    <dependency>
      <groupId>com.dellwyn.skyline</groupId>
      <artifactId>skyline-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.dellwyn.skyline</groupId>
      <artifactId>skyline-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java-util</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.dellwyn.skyline</groupId>
      <artifactId>skyline-server</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.github.marschall</groupId>
      <artifactId>memoryfilesystem</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
