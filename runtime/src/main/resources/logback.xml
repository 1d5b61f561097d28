<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder class="ch.qos.logback.core.encoder.LayoutWrappingEncoder">
      <layout class="io.sablewire.runtime.JsonLogLayout"/>
    </encoder>
  </appender>
  <logger name="io.sablewire" level="${SABLEWIRE_LOG_LEVEL:-INFO}"/>
  <!-- Logs one warning per reconnection attempt. -->
  <logger name="org.apache.kafka.clients.NetworkClient" level="ERROR"/>
  <!-- Logs one error per connection that a peer resets. -->
  <logger name="io.vertx.core.net.impl.ConnectionBase" level="OFF"/>
  <root level="${SABLEWIRE_LIBRARY_LOG_LEVEL:-WARN}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
