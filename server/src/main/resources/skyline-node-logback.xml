<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>

  <logger name="com.dellwyn.skyline" level="${skyline.log.level:-INFO}"/>
  <logger name="io.microraft" level="${skyline.raft.log.level:-ERROR}"/>

  <root level="WARN">
    <appender-ref ref="console"/>
  </root>
</configuration>
