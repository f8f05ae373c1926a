<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%date{yyyy-MM-dd'T'HH:mm:ss.SSS,UTC}Z %-5level [%thread] %logger{0}: %message%n</pattern>
    </encoder>
  </appender>
  <logger name="dev.tidemark" level="${tidemark.log.level:-INFO}"/>
  <logger name="com.alipay.sofa.jraft" level="${tidemark.library.log.level:-ERROR}"/>
  <root level="${tidemark.library.log.level:-WARN}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
