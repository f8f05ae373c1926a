package dev.tidemark.gateway.session;

import com.google.common.base.Ascii;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.monitor.StatementStatistics;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.statement.CommitReport;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the completed statements of one session to the gateway's statistics, and logs the slow ones. */
final class StatementLog {
    private static final Logger LOG = LoggerFactory.getLogger(StatementLog.class);
    private static final int MAX_LOGGED_LENGTH = 8192;

    private final StatementStatistics statistics;
    private final SessionActivity activity;
    private final SessionSettings settings;

    StatementLog(SessionResources resources) {
        this.statistics = resources.statistics();
        this.activity = resources.activity();
        this.settings = resources.settings();
    }

    void recordCompletion(Portal portal, long rowCount) {
        long durationNanos = System.nanoTime() - portal.getStartNanos();
        CommitReport.Statistics work = activity.takeWork();
        PreparedStatement statement = portal.getStatement();
        statistics.recordCall(activity.getLogin(), statement.getNormalizedText(), durationNanos, rowCount, work);
        long thresholdMillis = settings.getValues().slowStatementMillis();
        if (thresholdMillis >= 0 && durationNanos >= TimeUnit.MILLISECONDS.toNanos(thresholdMillis)) {
            LOG.info(
                    "slow statement: duration_ms={} session_id={} user={} rows={} rows_scanned={} updates_caught_up={}: {}",
                    TimeUnit.NANOSECONDS.toMillis(durationNanos),
                    activity.getSessionId(),
                    activity.getUserName(),
                    rowCount,
                    work.scannedRowCount(),
                    work.countConflictingUpdates(),
                    Ascii.truncate(statement.getVisibleText(), MAX_LOGGED_LENGTH, "...")
                            .replace("\n", "\n\t"));
        }
    }
}
