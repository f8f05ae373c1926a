package dev.tidemark.commit.sequencer;

import static dev.tidemark.commit.sequencer.SequencerFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.ControlRecord.DataUpgraded;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DataUpgradeTest {
    private final SequencerFixture log = new SequencerFixture();

    @Test
    void logWithoutUniqueConstraintsIsUpgradedByItsFirstEntry() {
        log.draftInsert(1).submit();

        assertThat(log.getState().dataVersion()).isEqualTo(DataUpgraded.UNIQUE_KEYS_VERIFIED);
    }

    @Test
    void writesOfTablesWithUniqueConstraintsWaitForTheirVerification() {
        TableDefinition table = TABLE.withUniqueConstraints(
                List.of(new TableDefinition.UniqueConstraint("t_amount_key", List.of(1), TABLE.id() + 1)));
        Catalog catalog = new Catalog(1, TABLE.id() + 2, Map.of(TABLE.id(), table), Map.of(), Map.of(), Map.of());
        ClusterState pending = ClusterState.INITIAL
                .apply(new ControlRecord.CatalogChanged(catalog))
                .apply(DataUpgrade.createFirstRecord(catalog));
        ClusterState verified = pending.apply(new DataUpgraded(DataUpgraded.UNIQUE_KEYS_VERIFIED));

        for (CommitRequest request : List.of(
                log.draftInsert(1).buildRequest(),
                log.draftInsert(1).withStage(1, 0).buildRequest())) {
            assertThat(DataUpgrade.mustWait(request, pending)).isTrue();
            assertThat(DataUpgrade.mustWait(request, verified)).isFalse();
        }
        assertThat(DataUpgrade.mustWait(log.draftInsert(1).withoutChanges().buildRequest(), pending))
                .isFalse();
    }
}
