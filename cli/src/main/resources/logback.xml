<!-- For programs that have the distribution's jars on their class path. Logback's default logs every HTTP/2 frame. -->
<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>

  <root level="WARN">
    <appender-ref ref="console"/>
  </root>
</configuration>
