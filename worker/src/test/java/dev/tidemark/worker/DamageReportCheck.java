package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Fails any test of this module in which a replica logs an invalid change, unless the test takes the report. It is
 * registered as an appender in {@code logback-test.xml}, and as an extension in {@code META-INF/services}.
 */
public final class DamageReportCheck extends AppenderBase<ILoggingEvent> implements AfterEachCallback {
    private static final BlockingQueue<String> REPORTS = new LinkedBlockingQueue<>();

    /** Removes and returns the messages since the previous call. */
    public static List<String> takeReports() {
        List<String> reports = new ArrayList<>();
        REPORTS.drainTo(reports);
        return reports;
    }

    @Override
    protected void append(ILoggingEvent event) {
        REPORTS.add(event.getFormattedMessage());
    }

    @Override
    public void afterEach(ExtensionContext context) {
        assertNoReports();
    }

    public static void assertNoReports() {
        assertThat(takeReports()).as("reports of damaged tables").isEmpty();
    }
}
