package dev.tidemark.gateway.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.auth.Login;
import dev.tidemark.gateway.statement.CommitReport;
import org.junit.jupiter.api.Test;

class StatementStatisticsTest {
    private static final Login LOGIN = new Login("driver", 1, 0);

    @Test
    void frequentStatementOutlastsManyRareOnes() {
        StatementStatistics statistics = new StatementStatistics();
        for (int call = 0; call < 600; call++) {
            statistics.recordCall(LOGIN, "frequent", 1, 1, CommitReport.Statistics.NONE);
        }
        for (int index = 0; index < 1500; index++) {
            statistics.recordCall(LOGIN, index + "x".repeat(7000), 1, 1, CommitReport.Statistics.NONE);
        }
        assertThat(statistics.listTotals(1, null))
                .hasSizeLessThan(1000)
                .anyMatch(totals -> totals.text().equals("frequent") && totals.callCount() == 600);
    }
}
