<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <!-- Messages quote clients' text, whose control characters could forge lines or command a terminal. -->
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level %replace([%thread] %logger{0}: %msg){'[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]', '?'}%n%replace(%ex){'(?!\t|\n(\t|Caused by: |\z))[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]', '?'}%nopex</pattern>
    </encoder>
  </appender>

  <!-- If the reader of standard output stalls, INFO entries are dropped once the queue is 80 % full, and then all. -->
  <appender name="queue" class="ch.qos.logback.classic.AsyncAppender">
    <queueSize>4096</queueSize>
    <neverBlock>true</neverBlock>
    <maxFlushTime>2000</maxFlushTime>
    <appender-ref ref="console"/>
  </appender>

  <logger name="com.dellwyn.skyline" level="${skyline.log.level:-INFO}"/>
  <logger name="io.microraft" level="${skyline.raft.log.level:-ERROR}"/>

  <!-- These warn once per malformed connection, so a client without a token could fill the disk. -->
  <logger name="com.linecorp.armeria.server.HttpServerPipelineConfigurator" level="${skyline.connection.log.level:-ERROR}"/>
  <logger name="com.linecorp.armeria.server.HttpServerHandler" level="${skyline.connection.log.level:-ERROR}"/>
  <logger name="com.linecorp.armeria.internal.common.AbstractHttp2ConnectionHandler" level="${skyline.connection.log.level:-ERROR}"/>
  <logger name="com.linecorp.armeria.internal.common.Http2GoAwayHandler" level="${skyline.connection.log.level:-ERROR}"/>

  <root level="WARN">
    <appender-ref ref="queue"/>
  </root>
</configuration>
