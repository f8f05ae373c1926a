package dev.tidemark.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Row;
import dev.tidemark.server.backup.TargetOutcomes.StoredRow;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A restore replaces the target's outcome of an id, and warns if a client may have repeated the backup's write because of it. */
class TargetOutcomesTest {
    private static final TransactionId ID = new TransactionId.Request("payment");

    /** Release 0.5.0 wrote such a fence for a look-up on an unused cluster. */
    @Test
    void warnsOfAFenceThatReportedACommittedIdAsNotCommitted() {
        assertThat(listWarnings(createCommit(), createFence(false)))
                .containsExactly(
                        "warning: request id \"payment\" is committed in the backup, but the new cluster has reported it as not_committed");
    }

    @Test
    void doesNotWarnIfTheTargetGaveNoWrongAnswer() {
        assertThat(listWarnings(createCommit(), createFence(true))).isEmpty();
        assertThat(listWarnings(createCommit(), createCommit())).isEmpty();
        assertThat(listWarnings(createFence(false), createFence(false))).isEmpty();
    }

    private static List<String> listWarnings(Row backupRow, Row targetRow) {
        StoredRow stored = new StoredRow(ID.getOutcomeTable().id(), targetRow);
        Set<StoredRow> conflicts = new HashSet<>();
        List<String> warnings = new ArrayList<>();
        TargetOutcomes.collectConflicts(backupRow, Map.of(ID, stored), conflicts, warnings::add);
        assertThat(conflicts).containsExactly(stored);
        return warnings;
    }

    private static Row createFence(boolean isUnknown) {
        return Objects.requireNonNull(OutcomeRow.createFence(ID, 2, isUnknown).newRow());
    }

    private static Row createCommit() {
        OutcomeRow outcome = OutcomeRow.startCommitted(ID, 0);
        outcome.addTransaction(null, 0);
        List<Row> rows = new ArrayList<>();
        outcome.createInsertions(1, (_, insertion) -> rows.add(Objects.requireNonNull(insertion.newRow())));
        return rows.getFirst();
    }
}
