package dev.tidemark.commit.format;

import dev.tidemark.commit.slot.HistoryHolds;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.commit.slot.SlotChange;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.codec.Since;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A record that every log replica and every worker applies. */
public sealed interface ControlRecord {
    /** {@code writtenTables} are the versions under which the change feed delivers the writes of the same transaction. */
    @Tag(0x2DBED49C)
    record CatalogChanged(
            Catalog catalog, @Since(ClusterVersion.V0_6) List<PublishedTable> writtenTables) implements ControlRecord {
        public CatalogChanged {
            writtenTables = Objects.requireNonNullElse(writtenTables, List.of());
        }

        public CatalogChanged(Catalog catalog) {
            this(catalog, List.of());
        }
    }

    @Tag(0xA3C71442)
    record TopologyChanged(Topology topology) implements ControlRecord {}

    /**
     * Permits replicas to discard history and outcomes. A component below the current value has no effect.
     *
     * @param since the oldest timestamp that must stay readable
     * @param purgeTimestamp see {@code OutcomeHorizon}
     * @param expiryTimestamp see {@code OutcomeHorizon}
     * @param servedMillis see {@code ClusterState}
     * @param lostRange present in the first entry after an override
     */
    @Tag(0x73C5AFBC)
    record RetentionAdvanced(
            long since,
            long purgeTimestamp,
            long expiryTimestamp,
            long servedMillis,
            @Since(ClusterVersion.V0_6) @Nullable LostRange lostRange)
            implements ControlRecord {
        public RetentionAdvanced(long since, long purgeTimestamp, long expiryTimestamp, long servedMillis) {
            this(since, purgeTimestamp, expiryTimestamp, servedMillis, null);
        }

        public static RetentionAdvanced ofHistory(long since) {
            return new RetentionAdvanced(since, 0, 0, 0);
        }

        public static RetentionAdvanced ofPurge(long purgeTimestamp) {
            return new RetentionAdvanced(0, purgeTimestamp, 0, 0);
        }
    }

    /**
     * Notes that the cluster continues a backup, whose source may have had outcomes up to {@code timestamp} that it lacks.
     *
     * @param outcomeGapTimestamp 0, except in records of release 0.4.0
     */
    @Tag(1)
    record BackupRestored(long timestamp, long outcomeGapTimestamp) implements ControlRecord {}

    /** Declares that no client will send a permanent id that it first sent before {@code timestamp}; see {@code OutcomeHorizon}. */
    @Tag(26)
    record PermanentIdsAccepted(long timestamp) implements ControlRecord {}

    /** Notes that timed ids up to the time {@code maxIdTime} may have early outcomes; see {@code OutcomeHorizon}. */
    @Tag(2)
    record EarlyOutcomesAllowed(long maxIdTime) implements ControlRecord {}

    /**
     * Notes a step of repairing the data that releases up to 0.3.0 derived from tables, which invalid commits could damage. A
     * {@code version} below the current one has no effect.
     */
    @Tag(3)
    record DataUpgraded(int version) implements ControlRecord {
        /** Workers build all indexes and local accumulations again. It precedes every transaction of a later release. */
        public static final int DERIVED_KEYSPACES_REBUILT = 1;

        /** The key table of each unique constraint holds exactly the keys of its table. */
        public static final int UNIQUE_KEYS_VERIFIED = 2;
    }

    /** Notes the {@code RowLocks} of the transaction that commits at {@code timestamp}, for the sequencers of later leaders. */
    @Tag(4)
    record RowsLocked(long timestamp, List<Long> rowIds, List<Integer> tableIds) implements ControlRecord {}

    /** Starts a stage of the gateway process {@code gatewayInstance}. */
    @Tag(0x43240E23)
    record StageOpened(long stageId, long gatewayInstance) implements ControlRecord {}

    /** Notes that the entry holds the chunks with {@code sequence}, so that appending them again has no effect. */
    @Tag(0x7E060549)
    record ChunkAppended(long stageId, int sequence) implements ControlRecord {}

    /**
     * Makes the stage delete exactly the rows of the table that are in {@code range} just before its commit. Those rows are not in the log. The
     * record precedes all chunks of the stage, which are the negated changes of those rows since {@code snapshotTimestamp}.
     *
     * @param primaryKeys the bounds of the rows in the range at {@code snapshotTimestamp}
     * @param rowCounts their number in each partition
     */
    @Tag(40)
    record RangeStaged(
            long stageId,
            int tableId,
            RowRange range,
            long snapshotTimestamp,
            KeyBounds primaryKeys,
            List<Long> rowCounts)
            implements ControlRecord {}

    /**
     * Makes all chunks of the stage visible at the entry's last timestamp.
     *
     * @param firstPartTimestamp present if the stage holds two transactions. Its chunks then become visible at this earlier
     *     timestamp, and those of its {@link PartitionRecord.Chunk#getSecondPartId second part} at the entry's last.
     */
    @Tag(0x8FA7641F)
    record StageCommitted(long stageId, @Nullable Long firstPartTimestamp) implements ControlRecord {
        public StageCommitted(long stageId) {
            this(stageId, null);
        }

        /** Returns the stage id of the chunks that become visible at the entry's last timestamp. */
        public long getLastPartId() {
            return firstPartTimestamp == null ? stageId : PartitionRecord.Chunk.getSecondPartId(stageId);
        }
    }

    @Tag(0xFE6FDF0F)
    record StageDropped(long stageId) implements ControlRecord {}

    /** Notes that {@code allocatedCount} values of the sequence have been reserved in all. */
    @Tag(0xA2638894)
    record SequenceAdvanced(int sequenceId, long allocatedCount) implements ControlRecord {}

    /**
     * Replaces the advisory locks of a session, as its request {@code requestNumber} has asked.
     *
     * @param silentSeconds 0 in the log; in the cluster state, that of the last {@link SessionsSilent}
     */
    @Tag(0x6C0C0010)
    record AdvisoryLocksChanged(
            String sessionId,
            long requestNumber,
            List<AdvisoryLock> locks,
            @Since(ClusterVersion.V0_6) int silentSeconds)
            implements ControlRecord {
        public AdvisoryLocksChanged(String sessionId, long requestNumber, List<AdvisoryLock> locks) {
            this(sessionId, requestNumber, locks, 0);
        }

        public AdvisoryLocksChanged withSilentSeconds(int seconds) {
            return new AdvisoryLocksChanged(sessionId, requestNumber, locks, seconds);
        }
    }

    /** From {@code ClusterVersion.V0_6} on, sets for how long at least no leader has renewed the advisory locks of some sessions. */
    @Tag(0x5113E7C5)
    record SessionsSilent(Map<String, Integer> secondsBySessionId) implements ControlRecord {}

    /** Refuses all later transactions of the session, and revokes its advisory locks. */
    @Tag(0xE6CFEA56)
    record SessionFenced(String sessionId) implements ControlRecord {}

    /** From {@code ClusterVersion.V0_6} on, notes how far timestamps lead the leader's clock. That bounds those which an override can lose. */
    @Tag(0x1EADC10C)
    record ClockLeadChanged(long leadMicros) implements ControlRecord {}

    @Tag(60)
    record SlotChanged(SlotChange change) implements ControlRecord {}

    /** Replaces the history that workers keep for slots. It follows each record that changes that, in the same entry. */
    @Tag(61)
    record HistoryHeld(HistoryHolds holds) implements ControlRecord {}

    /** From {@code ClusterVersion.V0_6} on, stands for a {@link HistoryHeld} that differs from the previous one only in one slot. */
    @Tag(0x51075E7D)
    record SlotHistoryHeld(String slotName, Map<Integer, Long> timestampsByTableId) implements ControlRecord {}
}
