<configuration>
  <appender name="damage" class="dev.tidemark.worker.DamageReportCheck"/>
  <logger name="dev.tidemark.worker.partition.DamageReporter" level="ERROR">
    <appender-ref ref="damage"/>
  </logger>
  <root level="OFF"/>
</configuration>
