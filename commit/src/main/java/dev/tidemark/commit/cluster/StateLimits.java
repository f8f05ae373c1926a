package dev.tidemark.commit.cluster;

import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.log.ReplicatedLog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.RetiredNames;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the {@link ClusterState} and the entries of the log. Every node applies each entry, and applies it again after a restart, so one
 * that exhausts a heap would stop the cluster for good. See journal/bounded-cluster-state.md.
 */
public final class StateLimits {
    /** The largest encoded catalog. A node with a heap of 1 GiB can hold its decoded copies. */
    public static final int MAX_CATALOG_BYTES = 16 << 20;

    /** The most encoded bytes of the table definitions that slots need. */
    public static final int MAX_FEED_BYTES = 32 << 20;

    /** The most names in {@link Catalog#retiredNames}, apart from those of the last change. */
    static final int MAX_RETIRED_NAME_COUNT = 200_000;

    /** Leaves room in the entry for the requests before it, and for the records of locks and holds. */
    static final int MAX_REQUEST_BYTES = ReplicatedLog.MAX_ENTRY_BYTES - (8 << 20);

    private static final Codec<Catalog> CATALOG_CODEC = Codec.of(Catalog.class);
    private static final Codec<PublishedTable> TABLE_CODEC = Codec.of(PublishedTable.class);

    private StateLimits() {}

    /** Throws 54000 if {@code next} is too large to follow {@code current}, or {@code writtenTables} are. The sequencer checks that too. */
    public static void checkCatalog(Catalog current, Catalog next, List<PublishedTable> writtenTables) {
        if (findCatalogRefusal(current, next, writtenTables, 0) instanceof SqlError error) {
            throw error.toException();
        }
    }

    /** Returns why {@code request}, which has the folded {@code effects}, may not follow {@code state}, or null if it may. */
    public static @Nullable SqlError findRefusal(
            ClusterState state, CommitRequest request, List<EncodedEffect> effects) {
        long changeBytes = measureChanges(request, effects);
        if (!(request.newCatalog() instanceof Catalog next)) {
            return findEntryRefusal(changeBytes);
        }
        return retiresTooManyNames(state, next)
                ? SqlError.of(
                                SqlState.INSUFFICIENT_RESOURCES,
                                "DDL has changed more than " + MAX_RETIRED_NAME_COUNT
                                        + " names within the retained history")
                        .withHint("Retry after history-retention-seconds, or end the oldest transaction.")
                : findCatalogRefusal(state.catalog(), next, request.writtenTables(), changeBytes);
    }

    /** A catalog of an earlier release may exceed the limit. It can be restored, upgraded and changed, but cannot grow otherwise. */
    private static @Nullable SqlError findCatalogRefusal(
            Catalog current, Catalog next, List<PublishedTable> writtenTables, long changeBytes) {
        long writtenBytes = ByteWriter.countBytes(
                writer -> writtenTables.forEach(table -> TABLE_CODEC.write(writer, table)), MAX_FEED_BYTES);
        if (writtenBytes > MAX_FEED_BYTES) {
            return SqlError.of(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a transaction can write to published tables under at most " + (MAX_FEED_BYTES >> 20)
                            + " MiB of definitions");
        }
        long byteCount = measureDefinitions(next);
        if (byteCount > MAX_CATALOG_BYTES
                && next.clusterVersion() <= current.clusterVersion()
                && !next.isRestoring()
                && !current.isRestoring()
                && byteCount > measureDefinitions(current)) {
            return SqlError.of(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the catalog can have at most " + (MAX_CATALOG_BYTES >> 20) + " MiB of definitions")
                    .withHint("Drop unused objects, or shorten comments, defaults and view definitions.");
        }
        return findEntryRefusal(byteCount + writtenBytes + changeBytes);
    }

    private static @Nullable SqlError findEntryRefusal(long byteCount) {
        return byteCount <= MAX_REQUEST_BYTES
                ? null
                : SqlError.of(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "the log entry of a commit can have at most " + (MAX_REQUEST_BYTES >> 20) + " MiB");
    }

    private static boolean retiresTooManyNames(ClusterState state, Catalog next) {
        if (state.catalog().retiredNames().size() < MAX_RETIRED_NAME_COUNT) {
            return false;
        }
        long timestamp = state.lastTimestamp() + 1;
        Map<RetiredNames.Name, Long> names = RetiredNames.recordChange(
                        state.catalog(), next, timestamp, state.getOldestReadableTimestamp())
                .retiredNames();
        return names.size() > MAX_RETIRED_NAME_COUNT && names.containsValue(timestamp);
    }

    /** Omits the components that change without DDL. */
    private static long measureDefinitions(Catalog catalog) {
        return CATALOG_CODEC.measureBytes(catalog.withVersion(0).withRetiredNames(Map.of()), MAX_REQUEST_BYTES);
    }

    /** The changes count twice, because those of a published table may be logged for each statement too. */
    private static long measureChanges(CommitRequest request, List<EncodedEffect> effects) {
        long byteCount = 0;
        for (EncodedEffect effect : effects) {
            byteCount += 2L * effect.changes().getLength() + effect.output().getLength();
        }
        if (request.stage() instanceof CommitRequest.StageCommit stage) {
            for (ChunkData chunk : stage.finalChunks()) {
                byteCount += chunk.updates().getLength();
            }
        }
        return byteCount;
    }
}
