package dev.tidemark.commit.sequencer;

import static dev.tidemark.commit.disk.TestDisks.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.disk.ChangeSize;
import dev.tidemark.commit.disk.DiskLimits;
import dev.tidemark.commit.disk.DiskPolicy;
import dev.tidemark.commit.disk.DiskReport;
import dev.tidemark.commit.disk.HistoryUsage;
import dev.tidemark.commit.disk.TestDisks;
import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.disk.Watermarks;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks what the sequencer admits under given limits, and simulates it with the controller's policy and disks that fill. */
class DiskAdmissionTest {
    private static final int CHUNK_BYTES = 256 << 10;
    private static final long STEP_MICROS = 100_000;

    private final SequencerFixture log = new SequencerFixture();

    @Test
    void fullDisksRefuseOnlyGrowth() {
        log.updateDiskLimits(new DiskLimits(0, 0, MIB, MIB, MIB, 0, 0, true, ""));

        assertRefused(changeRow(null, "a"));
        assertRefused(changeRow("a", "a".repeat(100)));
        assertThat(log.listRecords()).isEmpty();
        assertThat(changeRow("new", "delivered")).isInstanceOf(SequencerResponse.Committed.class);
        assertThat(changeRow("a", null)).isInstanceOf(SequencerResponse.Committed.class);
    }

    @Test
    void exhaustedDisksAcceptDeletionsAndAtLastOnlyDdl() {
        log.updateDiskLimits(new DiskLimits(0, -MIB, 0, 0, MIB, 0, 0, true, ""));
        assertRefused(changeRow("a", "b"));
        assertThat(changeRow("a", null)).isInstanceOf(SequencerResponse.Committed.class);

        log.updateDiskLimits(new DiskLimits(0, -MIB, -MIB, -MIB, -MIB, 0, 0, true, ""));
        assertRefused(changeRow("a", null));
        assertThat(log.draftInsert(1).withCatalogChange().submit().join())
                .isInstanceOf(SequencerResponse.Committed.class);
    }

    @Test
    void refusedWriteKeepsItsIdAndDuplicateIsNotRefused() {
        TransactionId id = new TransactionId.Session("session", 100);
        long readTimestamp = log.getTimestamp();
        DiskLimits full = new DiskLimits(0, 0, MIB, MIB, MIB, 0, 0, true, "");
        log.updateDiskLimits(full);
        assertRefused(log.draftInsert(1).withId(id).submit().join());

        log.updateDiskLimits(DiskLimits.UNLIMITED);
        assertThat(log.draftInsert(1)
                        .withId(id)
                        .withReadTimestamp(readTimestamp)
                        .submit()
                        .join())
                .isInstanceOf(SequencerResponse.Committed.class);

        // The mismatch makes the gateway read the outcome.
        log.updateDiskLimits(full);
        assertThat(log.draftInsert(1)
                        .withId(id)
                        .withReadTimestamp(readTimestamp)
                        .submit()
                        .join())
                .isInstanceOf(SequencerResponse.Mismatch.class);
    }

    @Test
    void writeWaitsForReclaimableSpaceUntilItsTimeout() {
        log.updateDiskLimits(new DiskLimits(0, -MIB, MIB, MIB, MIB, 0, 10 * MIB, false, ""));
        long arrivalTimestamp = log.getTimestamp();
        assertThat(log.draftInsert(1).submit().join()).isInstanceOf(SequencerResponse.Mismatch.class);

        log.advanceBothClocks(2 * DiskAdmission.MAX_WAIT_MICROS);

        assertRefused(log.draftInsert(1)
                .withArrivalTimestamp(arrivalTimestamp)
                .submit()
                .join());
    }

    @Test
    void stageBeyondItsQuotaWaitsAndIsThenRefused() {
        log.updateDiskLimits(new DiskLimits(0, 100 * MIB, 100 * MIB, 100 * MIB, 100 * MIB, MIB, 0, false, ""));
        long stageId = log.openStage();
        assertThat(appendChunk(stageId, 0, new ChangeSize(MIB, 0, 0))).isInstanceOf(SequencerResponse.Done.class);
        assertThat(appendChunk(stageId, 1, new ChangeSize(2 * MIB, 0, 0)))
                .isInstanceOf(SequencerResponse.Mismatch.class);
        assertThat(appendChunk(log.openStage(), 0, new ChangeSize(MIB, 50 * MIB, 1)))
                .isInstanceOf(SequencerResponse.Done.class);

        log.advanceBothClocks(2 * DiskAdmission.MAX_WAIT_MICROS);

        assertRefused(appendChunk(stageId, 1, new ChangeSize(2 * MIB, 0, 0)));
        assertThat(log.draftInsert(1).withStage(stageId, 2).submit().join())
                .isInstanceOf(SequencerResponse.Refused.class);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 20);
    }

    /** Clients could write a whole disk in a second, workers apply the log late, and their reports arrive later still. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void lateReportsNeverLetTheDisksFill(int seed) {
        SimulatedDisks disks = new SimulatedDisks(new SplittableRandom(seed));
        long stageId = log.openStage();
        int chunkCount = 0;
        for (int step = 0; step < 100; step++) {
            disks.advanceStep();
            for (int count = disks.random.nextInt(60); count > 0; count--) {
                boolean isChunk = disks.random.nextBoolean();
                SequencerResponse response = isChunk
                        ? appendChunk(stageId, chunkCount, new ChangeSize((chunkCount + 1L) * CHUNK_BYTES, 0, 0))
                        : changeRow(null, "a".repeat(CHUNK_BYTES));
                if (response instanceof SequencerResponse.Mismatch || response instanceof SequencerResponse.Refused) {
                    break;
                }
                chunkCount += isChunk ? 1 : 0;
                disks.loggedBytes += CHUNK_BYTES;
            }
            assertThat(disks.computeFreeBytes(disks.loggedBytes))
                    .as("free bytes once the log of step %d is applied", step)
                    .isGreaterThan(new Watermarks(disks.totalBytes).getMarginBytes());
        }
        assertThat(disks.computeFreeBytes(disks.loggedBytes)).as("unused bytes").isLessThan(disks.totalBytes * 3 / 5);

        disks.loggedBytes = 0;
        IntStream.range(0, 2 * SimulatedDisks.MAX_DELAY_STEPS + 1).forEach(_ -> disks.advanceStep());
        assertThat(changeRow(null, "a")).isInstanceOf(SequencerResponse.Committed.class);
    }

    /** Three nodes that store each byte of the log twice, on one volume or on three. */
    private final class SimulatedDisks {
        static final int MAX_DELAY_STEPS = 8;

        final SplittableRandom random;
        final long totalBytes;
        long loggedBytes;
        private final boolean isShared;
        private final int applyDelaySteps;
        private final int reportDelaySteps;
        private final Queue<LogPosition> unappliedPositions = new ArrayDeque<>();
        private final Queue<DiskLimits> limitsInFlight = new ArrayDeque<>();

        private record LogPosition(long timestamp, long byteCount) {}

        SimulatedDisks(SplittableRandom random) {
            this.random = random;
            isShared = random.nextBoolean();
            totalBytes = random.nextLong(64, 128) * MIB * (isShared ? 3 : 1);
            applyDelaySteps = random.nextInt(MAX_DELAY_STEPS);
            reportDelaySteps = random.nextInt(MAX_DELAY_STEPS);
            IntStream.range(0, 2 * MAX_DELAY_STEPS).forEach(_ -> advanceStep());
        }

        long computeFreeBytes(long appliedBytes) {
            return totalBytes - 2 * appliedBytes * (isShared ? 3 : 1);
        }

        void advanceStep() {
            log.advanceBothClocks(STEP_MICROS);
            unappliedPositions.add(new LogPosition(log.getTimestamp(), loggedBytes));
            if (unappliedPositions.size() > applyDelaySteps) {
                limitsInFlight.add(computeLimits(unappliedPositions.remove()));
            }
            if (limitsInFlight.size() > reportDelaySteps) {
                log.updateDiskLimits(limitsInFlight.remove());
            }
        }

        private DiskLimits computeLimits(LogPosition applied) {
            Map<Integer, DiskReport> reports = new TreeMap<>();
            for (int id = 1; id <= 3; id++) {
                reports.put(
                        id,
                        TestDisks.createReport(
                                isShared ? "shared" : "disk " + id,
                                totalBytes,
                                computeFreeBytes(applied.byteCount()),
                                TestDisks.createUsage(
                                        applied.timestamp(),
                                        TestDisks.PARTITION_COUNT,
                                        applied.byteCount(),
                                        HistoryUsage.EMPTY)));
            }
            return new DiskPolicy(TestDisks.createTopology(), reports).computeLimits(0, log.getTimestamp(), false);
        }
    }

    private SequencerResponse changeRow(@Nullable String oldValue, @Nullable String newValue) {
        return log.draftInsert(1)
                .withRows(
                        oldValue == null ? null : Row.of(1L, oldValue), newValue == null ? null : Row.of(1L, newValue))
                .submit()
                .join();
    }

    private SequencerResponse appendChunk(long stageId, int sequence, ChangeSize stageSize) {
        ChunkData chunk = new ChunkData(0, SequencerFixture.TABLE.id(), Bytes.wrap(new byte[CHUNK_BYTES]));
        return log.submit(new SequencerRequest.AppendChunk(
                        stageId, sequence, List.of(chunk), List.of(), false, stageSize))
                .join();
    }

    private static void assertRefused(SequencerResponse response) {
        assertThat(response)
                .isInstanceOfSatisfying(
                        SequencerResponse.Refused.class,
                        refused -> assertThat(refused.error().state()).isEqualTo(SqlState.DISK_FULL));
    }
}
