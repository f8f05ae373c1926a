package dev.tidemark.commit.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.disk.HistoryUsage;
import dev.tidemark.commit.disk.TestDisks;
import dev.tidemark.commit.disk.WorkerUsage;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.slot.Slot;
import dev.tidemark.commit.slot.SlotChange;
import dev.tidemark.commit.slot.SlotProtocol;
import dev.tidemark.commit.slot.SlotProtocol.SlotOwner;
import dev.tidemark.commit.slot.SlotProtocol.SlotRequest;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.log.OverrideTerms;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leases and the invalidation of slots, on three simulated nodes whose disks fill with what the slots hold. */
class SlotControllerTest {
    private static final long DISK_BYTES = 100 * TestDisks.GIB;
    private static final SlotOwner FIRST_OWNER = new SlotOwner("first", 1);
    private static final SlotOwner SECOND_OWNER = new SlotOwner("second", 2);

    private final SimulatedController cluster = new SimulatedController(3, 3);
    private final Map<String, Long> heldBytesBySlot = new HashMap<>();

    @BeforeEach
    void startCluster() {
        cluster.stepListener = () -> {
            heldBytesBySlot.keySet().removeIf(name -> !getSlot(name).isValid());
            long heldBytes =
                    heldBytesBySlot.values().stream().mapToLong(Long::longValue).sum();
            assertThat(heldBytes).as("history of all slots").isLessThan(DISK_BYTES * 3 / 4);
            WorkerUsage usage = new WorkerUsage(
                    cluster.getState().lastTimestamp(),
                    1,
                    0,
                    0,
                    0,
                    0,
                    0,
                    HistoryUsage.EMPTY,
                    Set.of(),
                    Map.copyOf(heldBytesBySlot));
            cluster.nodes.forEach((id, node) ->
                    node.disks = TestDisks.createReport("disk " + id, DISK_BYTES, DISK_BYTES - heldBytes, usage));
        };
        cluster.runFor(Duration.ofSeconds(15));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void stalledSlotsNeverFillADiskAndAnIdleOneStaysValid(long seed) {
        Random random = new Random(seed);
        createSlot("idle");
        List<String> stalled = IntStream.range(0, 2 + random.nextInt(8))
                .mapToObj(index -> "stalled" + index)
                .toList();
        stalled.forEach(this::createSlot);
        for (int step = 0; step < 2_000; step++) {
            heldBytesBySlot.merge(
                    stalled.get(random.nextInt(stalled.size())), random.nextLong(TestDisks.GIB), Long::sum);
            cluster.runFor(Duration.ofMillis(ClusterController.TICK_MILLIS));
        }

        assertThat(stalled).allMatch(name -> getSlot(name).invalidation() == Slot.Invalidation.SIZE_LIMIT);
        assertThat(getSlot("idle").isValid()).isTrue();
    }

    @Test
    void overrideInvalidatesEarlierSlotsBeforeTheNextTick() {
        createSlot("earlier");
        cluster.term += 1;
        useSlot("earlier", FIRST_OWNER, null, true);
        cluster.term += OverrideTerms.GAP;
        createSlot("later");

        assertRefusal(() -> useSlot("earlier", FIRST_OWNER, null, false), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
        assertThat(cluster.controller.reportSlots().getSlot("earlier").invalidation())
                .isEqualTo(Slot.Invalidation.FORCE_REJOIN);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getState().getFeed().computeHolds().timestampsBySlot())
                .containsOnlyKeys("later");
    }

    @Test
    void leaseOfASilentOwnerExpires() {
        createSlot("leased");
        useSlot("leased", FIRST_OWNER, null, false);
        cluster.runFor(Duration.ofMillis(SlotProtocol.LEASE_TIMEOUT_MILLIS - 500));
        assertRefusal(() -> useSlot("leased", SECOND_OWNER, new SlotChange.Drop(), true), SqlState.OBJECT_IN_USE);

        cluster.runFor(Duration.ofSeconds(1));
        useSlot("leased", SECOND_OWNER, null, false);

        assertRefusal(() -> useSlot("leased", FIRST_OWNER, null, false), SqlState.OBJECT_IN_USE);
    }

    @Test
    void newLeaderKeepsAStreamedSlotForItsOwner() {
        SlotChange.Step start = new SlotChange.StartStream(Set.of("events"));
        for (String name : List.of("renewed", "abandoned")) {
            createSlot(name);
            useSlot(name, FIRST_OWNER, start, false);
        }
        cluster.runFor(Duration.ofMillis(SlotProtocol.LEASE_TIMEOUT_MILLIS));
        cluster.term += 1;

        assertRefusal(() -> useSlot("renewed", SECOND_OWNER, start, false), SqlState.STATEMENT_COMPLETION_UNKNOWN);
        assertRefusal(
                () -> useSlot("abandoned", SECOND_OWNER, new SlotChange.Drop(), true),
                SqlState.STATEMENT_COMPLETION_UNKNOWN);
        useSlot("renewed", FIRST_OWNER, null, false);
        assertRefusal(() -> useSlot("renewed", SECOND_OWNER, start, false), SqlState.OBJECT_IN_USE);
        cluster.runFor(Duration.ofMillis(SlotProtocol.LEASE_TIMEOUT_MILLIS));
        useSlot("abandoned", SECOND_OWNER, start, false);
    }

    @Test
    void repeatedCreationSucceedsAndTheNumberOfSlotsIsLimited() {
        IntStream.range(0, Limits.MAX_SLOT_COUNT).forEach(index -> createSlot("slot" + index));
        createSlot("slot0");

        assertRefusal(() -> createSlot("excess"), SqlState.CONFIGURATION_LIMIT_EXCEEDED);
    }

    @Test
    void slotThatRetainsTooManyDefinitionsIsInvalidated() {
        createSlot("stalled");
        cluster.runFor(Duration.ofSeconds(1));
        Map<Integer, TableDefinition> tables = new HashMap<>(Catalog.INITIAL.tables());
        for (int id = SystemTables.FIRST_USER_ID;
                tables.size() < SlotController.MAX_RETAINED_DEFINITION_COUNT + 100;
                id++) {
            tables.put(
                    id,
                    TableDefinition.create(
                            id,
                            "t" + id,
                            TableKind.BASE,
                            List.of(ColumnDefinition.of("id", SqlType.INT8)),
                            List.of(0),
                            ""));
        }
        cluster.proposeRecord(
                new ControlRecord.CatalogChanged(Catalog.INITIAL.withDefinitions(Integer.MAX_VALUE, tables, Map.of())));
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(getSlot("stalled").isValid())
                .as("within the history retention")
                .isTrue();

        cluster.runFor(SimulatedController.HISTORY_RETENTION.multipliedBy(2));

        assertThat(getSlot("stalled").invalidation()).isEqualTo(Slot.Invalidation.SCHEMA_LIMIT);
    }

    @Test
    void recreatedSlotIsNotChargedForTheHistoryOfItsPredecessor() throws Exception {
        createSlot("loader");
        heldBytesBySlot.put("loader", DISK_BYTES / 2);
        for (int tick = 0; tick < 1_000 && getSlot("loader").isValid(); tick++) {
            cluster.runFor(Duration.ofMillis(ClusterController.TICK_MILLIS));
        }
        heldBytesBySlot.clear();

        useSlot("loader", FIRST_OWNER, new SlotChange.Drop(), true);
        createSlot("loader");
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(getSlot("loader").invalidation()).isNull();
    }

    private Slot getSlot(String name) {
        return Objects.requireNonNull(cluster.getState().getFeed().slots().get(name));
    }

    private void createSlot(String name) {
        useSlot(name, FIRST_OWNER, new SlotChange.Create(Set.of(), 0, 0), true);
    }

    private void useSlot(String name, SlotOwner owner, SlotChange.@Nullable Step step, boolean releasesLease) {
        new Cancellation()
                .await(cluster.controller.useSlot(new SlotRequest(name, name.hashCode(), owner, step, releasesLease)));
    }

    private static void assertRefusal(Runnable request, SqlState expected) {
        assertThatThrownBy(request::run)
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.getState()).isEqualTo(expected));
    }
}
