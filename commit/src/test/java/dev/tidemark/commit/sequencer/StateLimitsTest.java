package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.cluster.StateLimits;
import dev.tidemark.commit.cluster.TestStates;
import dev.tidemark.commit.format.AdvisoryLock;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.slot.FeedState;
import dev.tidemark.commit.slot.Slot;
import dev.tidemark.commit.slot.SlotChange;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.CommentTarget;
import dev.tidemark.sql.catalog.Publications;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The limits of the cluster state, and the states beyond them that release 0.5.0 can have left. */
class StateLimitsTest {
    private static final int EXCESS_BYTES = StateLimits.MAX_CATALOG_BYTES + 1_000;
    private static final TableDefinition TABLE = SequencerFixture.TABLE;

    private final SequencerFixture fixture = new SequencerFixture();

    @Test
    void leadsFromAStateWithTwoHoldersOfOneLock() {
        List<AdvisoryLock> locks = List.of(new AdvisoryLock(42, false, false));
        String fencedId = SessionIds.createId("first", 1);
        String holderId = SessionIds.createId("second", 500);
        fixture.replaceState(state -> TestStates.fillFences(state, 100)
                .apply(new ControlRecord.AdvisoryLocksChanged(fencedId, 1, locks))
                .apply(new ControlRecord.SessionFenced("closed"))
                .apply(new ControlRecord.AdvisoryLocksChanged(holderId, 1, locks)));

        assertThat(fixture.submit(new LockRequest.HoldAdvisoryLocks("third", 1, locks, 0))
                        .join())
                .isInstanceOf(SequencerResponse.LockUnavailable.class);
        assertThat(fixture.getState().advisoryLocks()).containsOnlyKeys(holderId);
    }

    @Test
    void newLeaderInvalidatesOnlyTheSlotsThatExceedTheLimit() {
        fixture.replaceState(initial -> {
            ClusterState state = initial;
            for (int index = 1; index <= 4; index++) {
                state = state.applyRecords(
                        10L * index,
                        List.of(
                                new ControlRecord.CatalogChanged(LargeCatalogs.createPublished((12 << 20) + index)),
                                new ControlRecord.SlotChanged(new SlotChange(
                                        "slot" + index, index, new SlotChange.Create(Set.of(), 0, 10L * index)))));
            }
            return state;
        });
        fixture.advanceClock(100_000);

        assertThat(fixture.getState().getFeed().slots().values())
                .extracting(Slot::invalidation)
                .containsExactly(Slot.Invalidation.SCHEMA_LIMIT, Slot.Invalidation.SCHEMA_LIMIT, null, null);
    }

    @Test
    void decodedVersionsShareTheirUnchangedColumns() {
        fixture.changeCatalog(LargeCatalogs.createPublished(1));
        fixture.submit(new SequencerRequest.Propose(
                new ControlRecord.SlotChanged(new SlotChange("slot", 1, new SlotChange.Create(Set.of(), 0, 0)))));
        fixture.changeCatalog(LargeCatalogs.createPublished(2));

        List<FeedState.TableVersion> versions = ClusterState.decode(
                        fixture.getState().encode())
                .getFeed()
                .versionsByTableId()
                .get(TABLE.id());
        assertThat(versions).hasSize(2);
        assertThat(versions.getLast().table().columns().getFirst())
                .isSameAs(versions.getFirst().table().columns().getFirst());
    }

    @Test
    void oversizedCatalogCanShrinkAndBeUpgradedButNotGrow() {
        fixture.replaceState(
                state -> state.apply(new ControlRecord.CatalogChanged(LargeCatalogs.createPublished(EXCESS_BYTES))));

        assertRefusal(
                fixture.changeCatalog(LargeCatalogs.createPublished(EXCESS_BYTES + 1)),
                SqlState.PROGRAM_LIMIT_EXCEEDED);
        assertCommit(LargeCatalogs.createPublished(EXCESS_BYTES));
        assertCommit(LargeCatalogs.createPublished(EXCESS_BYTES - 1));
        assertCommit(LargeCatalogs.createPublished(EXCESS_BYTES).withClusterVersion(ClusterVersion.V0_6.getNumber()));
    }

    @Test
    void oversizedCatalogCanBeRestoredUnlessItsEntryIsTooLarge() {
        assertCommit(LargeCatalogs.createPublished(TABLE.withIdentity("restoring", TableKind.RESTORING)));
        String comment = "x".repeat(1 << 20);
        Map<CommentTarget, String> comments =
                IntStream.range(0, 200).boxed().collect(Collectors.toMap(CommentTarget::ofOwner, _ -> comment));

        assertRefusal(
                fixture.changeCatalog(LargeCatalogs.createPublished(0).withComments(comments)),
                SqlState.PROGRAM_LIMIT_EXCEEDED);
        assertCommit(LargeCatalogs.createPublished(EXCESS_BYTES));
    }

    @Test
    void refusesToRetireMoreNamesUntilTheHistoryHasExpired() {
        assertCommit(createCatalogWithColumns("first"));
        assertCommit(createCatalogWithColumns("second"));

        assertRefusal(fixture.changeCatalog(createCatalogWithColumns("third")), SqlState.INSUFFICIENT_RESOURCES);
        assertCommit(createCatalogWithColumns("second"));
        fixture.submit(new SequencerRequest.Propose(ControlRecord.RetentionAdvanced.ofHistory(fixture.getTimestamp())));
        assertCommit(createCatalogWithColumns("third"));
    }

    @Test
    void publicationsKeepADroppedTableForOneChange() {
        Catalog catalog = LargeCatalogs.createPublished(TABLE);
        Publications publications = catalog.getPublications()
                .withFullIdentity(TABLE.id() + 1, true)
                .withReplacedTable(TABLE.id() + 1, TABLE.id());
        assertCommit(catalog.withPublications(publications));

        assertCommit(fixture.getState().catalog().withDefinitions(catalog.nextId(), Map.of(), Map.of()));
        assertThat(fixture.getState().catalog().getPublications()).isEqualTo(publications);
        assertCommit(fixture.getState().catalog());
        assertThat(fixture.getState().catalog().getPublications()).isEqualTo(catalog.getPublications());
    }

    @Test
    void refusesToFenceAnIdThatNoGatewayIssues() {
        assertRefusal(
                fixture.submit(new SequencerRequest.Propose(
                                new ControlRecord.SessionFenced("x".repeat(SessionIds.MAX_ID_LENGTH + 1))))
                        .join(),
                SqlState.INVALID_PARAMETER_VALUE);
        assertThat(fixture.getState().fencedSessionIds()).isEmpty();
    }

    /** Its 80,000 columns stand for those of many tables. */
    private static Catalog createCatalogWithColumns(String prefix) {
        return LargeCatalogs.createPublished(TABLE.withColumns(IntStream.range(0, 80_000)
                .mapToObj(index -> ColumnDefinition.of(prefix + index, SqlType.INT8))
                .toList()));
    }

    private void assertCommit(Catalog catalog) {
        assertThat(fixture.changeCatalog(catalog)).isInstanceOf(SequencerResponse.Committed.class);
    }

    private static void assertRefusal(SequencerResponse response, SqlState expectedState) {
        assertThat(response)
                .isInstanceOfSatisfying(
                        SequencerResponse.Refused.class,
                        refusal -> assertThat(refusal.error().state()).isEqualTo(expectedState));
    }
}
