package dev.tidemark.commit.protocol;

import dev.tidemark.commit.change.ChunkEncoder;
import dev.tidemark.commit.change.EncodedChanges;
import dev.tidemark.commit.change.RowLocalWrite;
import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.commit.protocol.ChangePage.LargeChanges;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.Since;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls that a worker serves. They are stateless, so any replica of a partition can take over at any time. */
public final class WorkerProtocol {
    /** The timeout of a call of {@link #READ}, after which the worker stops evaluating it. */
    public static final long READ_TIMEOUT_MILLIS = 10_000;

    /** The error of a read whose index or view is gone. Another plan can replace it. */
    public static final SqlError SOURCE_DROPPED = SqlError.of(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: the index or view that this read started on was dropped or rebuilt");

    public static final Endpoint<ReadRequest, ReadResponse> READ =
            Endpoint.of("worker.read", Lane.INTERACTIVE, ReadRequest.class, ReadResponse.class);

    /** Answers like {@link #READ}, with the updates of {@link RowBlock#packPage}. */
    public static final Endpoint<ReadRequest, ReadResponse> READ_BLOCK =
            Endpoint.of("worker.read-block", Lane.BULK, ReadRequest.class, ReadResponse.class);

    /** Answers with {@link Rows} that hold at most one row: a staged insertion whose key would not be unique. */
    public static final Endpoint<ValidateStage, ReadResponse> VALIDATE_STAGE =
            Endpoint.of("worker.validate-stage", Lane.BULK, ValidateStage.class, ReadResponse.class);

    /** Answers with empty {@link Rows} once the work is done, or fails with XX001 if a derived chunk has the wrong checksum. */
    public static final Endpoint<PrepareStage, ReadResponse> PREPARE_STAGE =
            Endpoint.of("worker.prepare-stage", Lane.BULK, PrepareStage.class, ReadResponse.class);

    /** Answers with one page of a {@link RangeCount}. */
    public static final Endpoint<CountRange, ReadResponse> COUNT_RANGE =
            Endpoint.of("worker.count-range", Lane.BULK, CountRange.class, ReadResponse.class);

    /**
     * Answers with {@link Rows} that hold the id of each table that may have changed, as a {@code bigint}. It is called only from {@link
     * ClusterVersion#V0_6} on.
     */
    public static final Endpoint<FindChangedTables, ReadResponse> FIND_CHANGED_TABLES =
            Endpoint.of("worker.find-changed-tables", Lane.INTERACTIVE, FindChangedTables.class, ReadResponse.class);

    /** Answers with one {@link ChangePage}. */
    public static final Endpoint<ReadChanges, ReadResponse> READ_CHANGES =
            Endpoint.of("worker.read-changes", Lane.BULK, ReadChanges.class, ReadResponse.class);

    /** Makes the worker refuse reads from each replica that has not applied the first entry after an override. */
    public static final Endpoint<RequireOverride, Empty> REQUIRE_OVERRIDE =
            Endpoint.of("worker.require-override", Lane.INTERACTIVE, RequireOverride.class, Empty.class);

    private WorkerProtocol() {}

    /** The request of {@link #REQUIRE_OVERRIDE}. */
    public record RequireOverride(long overrideTerm) {}

    /**
     * Reads one page. The worker waits until the partitions have applied {@code timestamp}, and bounds the bytes and the
     * time of each page. Of a condition on the whole primary key it reads the keys that belong to {@code partitions}.
     *
     * @param afterTimestamp null to read the rows at {@code timestamp}; otherwise the changes since this timestamp
     * @param withTimestamps whether changes are returned per transaction, with their timestamps
     * @param columnCount the width to which rows are padded or cut, that of the reader's catalog; 0 for any
     * @param write what to evaluate on the rows at {@code timestamp}, for {@link Rows#changes}.
     * @param maxLagMicros for this long before {@code timestamp} the result was the same, so a worker may read that much earlier instead of waiting
     */
    public record ReadRequest(
            ReadSpec spec,
            List<PartitionCursor> partitions,
            @Nullable Long afterTimestamp,
            long timestamp,
            boolean withTimestamps,
            int columnCount,
            @Nullable RowLocalWrite write,
            long maxLagMicros) {
        public ReadRequest(
                ReadSpec spec,
                List<PartitionCursor> partitions,
                @Nullable Long afterTimestamp,
                long timestamp,
                boolean withTimestamps,
                int columnCount) {
            this(spec, partitions, afterTimestamp, timestamp, withTimestamps, columnCount, null);
        }

        public ReadRequest(
                ReadSpec spec,
                List<PartitionCursor> partitions,
                @Nullable Long afterTimestamp,
                long timestamp,
                boolean withTimestamps,
                int columnCount,
                @Nullable RowLocalWrite write) {
            this(spec, partitions, afterTimestamp, timestamp, withTimestamps, columnCount, write, 0);
        }

        /** Returns the request that reads exactly {@code lagMicros} earlier. */
        public ReadRequest withLag(long lagMicros) {
            return new ReadRequest(
                    spec, partitions, afterTimestamp, timestamp - lagMicros, withTimestamps, columnCount, write, 0);
        }
    }

    /** A position in the result of one partition. {@code token} is empty at the start, and valid on every replica. */
    public record PartitionCursor(int partition, Bytes token) {}

    /**
     * Checks that committing the stage right after {@code timestamp} would leave at most one row per key.
     *
     * @param afterTimestamp the timestamp of the last successful validation, or 0. Only {@code stagedKeys} and the keys that changed since then need a check.
     * @param chunkTimestamp a timestamp at which every chunk has been appended. It can be later than {@code timestamp}.
     * @param tableId the table to check
     * @param stagedKeys the primary keys for which a row was staged since that validation. A replica cannot derive them, because it sums earlier and later chunks.
     */
    public record ValidateStage(
            long stageId,
            int partition,
            long afterTimestamp,
            long timestamp,
            long chunkTimestamp,
            int tableId,
            List<Bytes> stagedKeys) {}

    /**
     * Asks a worker to derive and sort the chunks that were appended up to {@code chunkTimestamp}, so that a commit would not stall it.
     *
     * @param partition the replica that must do so, or null for all that the worker serves
     * @param includesPartialBatches false to wait only for the batches that are full
     */
    public record PrepareStage(
            long stageId, long chunkTimestamp, @Nullable Integer partition, boolean includesPartialBatches) {}

    /** Asks which of {@code tableIds} have a change in {@code (afterTimestamp, timestamp]} in one of {@code partitions}. */
    public record FindChangedTables(
            List<Integer> tableIds, List<Integer> partitions, long afterTimestamp, long timestamp) {}

    /** Counts the rows of one partition that a deletion of {@code range} would select at {@code timestamp}. */
    public record CountRange(int tableId, RowRange range, long timestamp, PartitionCursor cursor) {}

    /**
     * Reads the changes of one partition in {@code (afterTimestamp, timestamp]}, ordered by timestamp, table id and primary key.
     *
     * @param tableIds the tables whose histories are read, which may have been dropped since
     * @param publishedIds the tables whose changes are returned from the history of {@code $statement_changes}
     * @param addedKeys by table id, the columns whose update is returned as a deletion and an insertion
     * @param phase the only one to return, or null for all
     * @param maxPageBytes 0 to count the changes without returning them
     * @param uniqueColumns by table id, the columns whose update has the phase {@link FeedPhase#UNIQUE_UPDATE}
     * @param largeChanges null to return a change of any size
     */
    public record ReadChanges(
            List<Integer> tableIds,
            Set<Integer> publishedIds,
            Map<Integer, List<PublishedTable.PublishedColumn>> addedKeys,
            @Nullable FeedPhase phase,
            long afterTimestamp,
            long timestamp,
            int maxPageBytes,
            PartitionCursor cursor,
            @Since(ClusterVersion.V0_6) Map<Integer, List<PublishedTable.PublishedColumn>> uniqueColumns,
            @Since(ClusterVersion.V0_6) @Nullable LargeChanges largeChanges) {
        public ReadChanges {
            uniqueColumns = Objects.requireNonNullElse(uniqueColumns, Map.of());
        }
    }

    /** The answer of a worker. */
    public sealed interface ReadResponse {}

    /**
     * One page.
     *
     * @param timestamps the timestamp of each update if requested, else empty
     * @param unfinished the partitions that have further pages
     * @param changes the result of {@link ReadRequest#write} for the rows of the page that are not in {@code updates}
     */
    @Tag(0x8C6A33E8)
    public record Rows(
            List<Update> updates,
            List<Long> timestamps,
            List<PartitionCursor> unfinished,
            long scannedRowCount,
            @Nullable EncodedChanges changes)
            implements ReadResponse {
        public Rows(
                List<Update> updates, List<Long> timestamps, List<PartitionCursor> unfinished, long scannedRowCount) {
            this(updates, timestamps, unfinished, scannedRowCount, null);
        }

        /** Returns this page with changes in place of the rows that were evaluated. */
        public Rows withChanges(ChunkEncoder.EncodedPage page) {
            return new Rows(page.remaining(), List.of(), unfinished, scannedRowCount, page.changes());
        }
    }

    /** This worker cannot answer now, but another replica may. */
    @Tag(0x2D4E9039)
    public record Unavailable(String reason) implements ReadResponse {}

    /** This worker no longer has the requested timestamps, but another replica may. */
    @Tag(0x633FC9AC)
    public record HistoryDiscarded(long since) implements ReadResponse {}
}
