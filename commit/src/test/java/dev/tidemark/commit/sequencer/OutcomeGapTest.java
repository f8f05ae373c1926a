package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.SqlState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which request ids the sequencer accepts after a restore or an earlier release has lost outcomes. */
class OutcomeGapTest {
    private final SequencerFixture log = new SequencerFixture();
    private long key;

    @BeforeEach
    void commitFirstEntry() {
        assertThat(tryCommit("before-gap")).isTrue();
    }

    @Test
    void permanentIdsAreRefusedAfterEachRestoreUntilTheyAreAccepted() {
        for (int restoreIndex = 0; restoreIndex < 2; restoreIndex++) {
            long restoreTimestamp = log.getTimestamp();
            proposeRecord(new ControlRecord.BackupRestored(restoreTimestamp, 0));
            proposeRecord(new ControlRecord.RetentionAdvanced(0, 0, log.getTimestamp(), 0));
            assertThat(tryCommit("order-" + restoreIndex)).isFalse();

            proposeRecord(new ControlRecord.PermanentIdsAccepted(restoreTimestamp));
            log.changeLeader();
            assertThat(tryCommit("order-" + restoreIndex)).isTrue();
        }
    }

    @Test
    void permanentIdsAreRefusedOnlyAfterAPurgeThatLeftNoMarkers() {
        proposeRecord(ControlRecord.RetentionAdvanced.ofPurge(1));
        assertThat(tryCommit("first")).isTrue();

        long purgeTimestamp = log.getTimestamp();
        proposeRecord(ControlRecord.RetentionAdvanced.ofPurge(purgeTimestamp));
        assertThat(tryCommit("second")).isFalse();
        assertThat(tryCommit("timed:" + (log.getTimestamp() / 1_000 + 1) + ":a"))
                .isTrue();

        proposeRecord(new ControlRecord.PermanentIdsAccepted(purgeTimestamp));
        assertThat(tryCommit("second")).isTrue();
    }

    @Test
    void restoreRefusesEveryTimedIdThatItsSourceCouldHaveFenced() {
        long restoreTimestamp = log.getTimestamp();
        proposeRecord(new ControlRecord.BackupRestored(restoreTimestamp, 0));
        log.advanceClock(1_000_000);
        long boundMillis = (restoreTimestamp + OutcomeHorizon.MAX_ID_LEAD_MICROS) / 1_000;

        assertThat(tryCommit("timed:" + (boundMillis - 1) + ":a")).isFalse();
        assertThat(tryCommit("timed:" + (boundMillis + 1) + ":a")).isTrue();
    }

    @Test
    void restoreKnowsTheSessionsThatStartAfterIt() {
        ClusterState state = ClusterState.INITIAL.apply(new ControlRecord.BackupRestored(500, 0));
        assertThat(state.getOutcomeHorizon().getRetainedSince(new TransactionId.Session("session", 1)))
                .isEqualTo(500);
    }

    private void proposeRecord(ControlRecord record) {
        log.submit(new SequencerRequest.Propose(record));
    }

    /** Returns false if the id gets TM003. */
    private boolean tryCommit(String id) {
        SequencerResponse response = log.draftInsert(++key)
                .withId(new TransactionId.Request(id))
                .submit()
                .join();
        if (response instanceof SequencerResponse.Refused refused) {
            assertThat(refused.error().state()).isEqualTo(SqlState.REQUEST_TOO_OLD);
            return false;
        }
        assertThat(response).isInstanceOf(SequencerResponse.Committed.class);
        return true;
    }
}
