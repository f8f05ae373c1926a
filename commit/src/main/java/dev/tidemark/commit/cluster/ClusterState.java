package dev.tidemark.commit.cluster;

import com.google.common.base.Verify;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.LostRange;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.commit.slot.FeedState;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.commit.slot.SlotChange;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.core.codec.Since;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.RetiredNames;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What every log replica derives from the control records. It is immutable.
 *
 * @param lastTimestamp the last timestamp of the last applied entry
 * @param since the oldest timestamp that workers must keep readable
 * @param purgeTimestamp see {@link OutcomeHorizon}, as for {@code expiryTimestamp}, {@code restoreTimestamp}, {@code maxEarlyIdTime},
 *     {@code outcomeGapTimestamp} and {@code acceptedGapTimestamp}
 * @param sequences how many values of each sequence have been reserved
 * @param fencedSessionIds the sessions that may not write any more, oldest first
 * @param servedMillis for how long the cluster has served clients, which is the clock of all retentions
 * @param fencedSessionStart no session that started before this timestamp may write; this stands for the fences that
 *     {@code fencedSessionIds} has evicted
 * @param dataVersion the last {@link ControlRecord.DataUpgraded}. Later upgrades raise {@link Catalog#clusterVersion} instead.
 * @param advisoryLocks by session id, the last record of each session that holds any
 * @param feed null while there is no slot
 * @param discardedCounters stands for the entries that were removed from {@code sequences}; null while there are none
 * @param lostRanges what each of the last {@link #MAX_LOST_RANGE_COUNT} overrides has discarded, oldest first
 * @param clockLeadMicros the last {@link ControlRecord.ClockLeadChanged}
 */
public record ClusterState(
        long lastTimestamp,
        Catalog catalog,
        Topology topology,
        long since,
        long purgeTimestamp,
        Map<Long, OpenStage> stages,
        Map<Integer, Long> sequences,
        Set<String> fencedSessionIds,
        long expiryTimestamp,
        long restoreTimestamp,
        long servedMillis,
        long fencedSessionStart,
        long maxEarlyIdTime,
        int dataVersion,
        long outcomeGapTimestamp,
        long acceptedGapTimestamp,
        @Since(ClusterVersion.V0_5) Map<String, ControlRecord.AdvisoryLocksChanged> advisoryLocks,
        @Since(ClusterVersion.V0_5) @Nullable FeedState feed,
        @Since(ClusterVersion.V0_6) @Nullable DiscardedCounters discardedCounters,
        @Since(ClusterVersion.V0_6) List<LostRange> lostRanges,
        @Since(ClusterVersion.V0_6) long clockLeadMicros) {
    public ClusterState {
        lostRanges = Objects.requireNonNullElse(lostRanges, List.of());
        advisoryLocks = Objects.requireNonNullElse(advisoryLocks, Map.of());
    }

    public static final ClusterState INITIAL = new ClusterState(
            0,
            Catalog.INITIAL,
            Topology.UNINITIALIZED,
            0,
            0,
            Map.of(),
            Map.of(),
            Set.of(),
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            Map.of(),
            null,
            null,
            List.of(),
            0);

    private static final int FORMAT_VERSION = 1;
    static final int MAX_FENCED_SESSION_COUNT = 50_000;
    private static final int MAX_LOST_RANGE_COUNT = 32;
    private static final Codec<ClusterState> CODEC = Codec.of(ClusterState.class);

    /**
     * A stage that is neither committed nor dropped.
     *
     * @param chunkBits a {@link BitSet} of the sequence numbers that have been appended
     */
    public record OpenStage(long gatewayInstance, Bytes chunkBits) {
        public boolean hasChunk(int sequence) {
            return getChunks().get(sequence);
        }

        /** Returns whether the appended chunks are exactly those numbered from 0 to {@code chunkCount - 1}. */
        public boolean isComplete(int chunkCount) {
            BitSet chunks = getChunks();
            return chunks.length() == chunkCount && chunks.cardinality() == chunkCount;
        }

        private OpenStage withChunk(int sequence) {
            BitSet chunks = getChunks();
            chunks.set(sequence);
            return new OpenStage(gatewayInstance, Bytes.wrap(chunks.toByteArray()));
        }

        private BitSet getChunks() {
            return BitSet.valueOf(chunkBits.getArray());
        }
    }

    public static ClusterState decode(Bytes encoded) {
        return read(new ByteReader(encoded.getArray()));
    }

    public static ClusterState read(ByteReader reader) {
        int version = reader.readByte();
        Verify.verify(
                version == FORMAT_VERSION,
                "cluster state format version %s is not supported; expected %s",
                version,
                FORMAT_VERSION);
        return CODEC.read(reader);
    }

    public Bytes encode() {
        ByteWriter writer = new ByteWriter(4096);
        write(writer);
        return Bytes.wrap(writer.toByteArray());
    }

    public void write(ByteWriter writer) {
        writer.writeByte(FORMAT_VERSION);
        CODEC.write(writer, this);
    }

    public FeedState getFeed() {
        return Objects.requireNonNullElse(feed, FeedState.EMPTY);
    }

    /** Returns the oldest timestamp that a statement or a slot may read. */
    long getOldestReadableTimestamp() {
        return Math.min(since, getFeed().getOldestTimestamp());
    }

    /** Returns a number that is at least that of the reserved values of the counter {@code counterId}. It never decreases. */
    public long getAllocatedCount(int counterId) {
        return getDiscardedCounters().getAllocatedCount(sequences, counterId);
    }

    private DiscardedCounters getDiscardedCounters() {
        return Objects.requireNonNullElse(discardedCounters, DiscardedCounters.NONE);
    }

    /** Returns the term of the last override, or 0. */
    public long getOverrideTerm() {
        return LostRange.getLastTerm(lostRanges);
    }

    public OutcomeHorizon getOutcomeHorizon() {
        return new OutcomeHorizon(
                purgeTimestamp,
                expiryTimestamp,
                restoreTimestamp,
                maxEarlyIdTime,
                outcomeGapTimestamp,
                acceptedGapTimestamp);
    }

    public boolean isSessionFenced(String sessionId) {
        return fencedSessionIds.contains(sessionId)
                || (fencedSessionStart > 0
                        && SessionIds.parseStartTimestamp(sessionId).orElse(Long.MAX_VALUE) < fencedSessionStart);
    }

    /** Returns the state after the entry that ends at {@code timestamp} and has the control bytes {@code control}. */
    public ClusterState applyEntry(long timestamp, Bytes control) {
        return applyRecords(timestamp, LogFormat.decodeControl(control));
    }

    /** As {@link #applyEntry}, with the decoded control bytes. */
    public ClusterState applyRecords(long timestamp, List<ControlRecord> records) {
        Builder next = new Builder(timestamp);
        records.forEach(next::apply);
        return next.build();
    }

    public ClusterState apply(ControlRecord record) {
        return applyRecords(lastTimestamp, List.of(record));
    }

    /** Starts as a copy of the enclosing state. It replaces collections and never modifies them. */
    private final class Builder {
        private final long timestamp;
        private Catalog catalog = catalog();
        private Topology topology = topology();
        private long since = since();
        private long purgeTimestamp = purgeTimestamp();
        private Map<Long, OpenStage> stages = stages();
        private Map<Integer, Long> sequences = sequences();
        private Set<String> fencedSessionIds = fencedSessionIds();
        private long expiryTimestamp = expiryTimestamp();
        private long restoreTimestamp = restoreTimestamp();
        private long servedMillis = servedMillis();
        private long fencedSessionStart = fencedSessionStart();
        private long maxEarlyIdTime = maxEarlyIdTime();
        private int dataVersion = dataVersion();
        private long outcomeGapTimestamp = outcomeGapTimestamp();
        private long acceptedGapTimestamp = acceptedGapTimestamp();
        private Map<String, ControlRecord.AdvisoryLocksChanged> advisoryLocks = advisoryLocks();
        private FeedState feed = getFeed();
        private List<LostRange> lostRanges = lostRanges();
        private long clockLeadMicros = clockLeadMicros();
        private DiscardedCounters discardedCounters = getDiscardedCounters();

        Builder(long timestamp) {
            this.timestamp = timestamp;
        }

        void apply(ControlRecord record) {
            switch (record) {
                case ControlRecord.CatalogChanged(Catalog newCatalog, List<PublishedTable> writtenTables) -> {
                    catalog = newCatalog.withClusterVersion(
                            Math.max(catalog.clusterVersion(), newCatalog.clusterVersion()));
                    feed = feed.applyCatalog(catalog, writtenTables, timestamp);
                    // A restore logs its counters before the catalog that uses them.
                    if (catalog.hasReached(ClusterVersion.V0_6) && !catalog.isRestoring()) {
                        sequences = new TreeMap<>(sequences);
                        discardedCounters = discardedCounters.discardUnusedCounters(sequences, catalog);
                    }
                }
                case ControlRecord.SlotChanged(SlotChange change) -> feed = feed.applyChange(change, catalog);
                case ControlRecord.TopologyChanged(Topology newTopology) -> topology = newTopology;
                case ControlRecord.RetentionAdvanced retention -> {
                    since = Math.max(since, retention.since());
                    purgeTimestamp = Math.max(purgeTimestamp, retention.purgeTimestamp());
                    expiryTimestamp = Math.max(expiryTimestamp, retention.expiryTimestamp());
                    servedMillis = Math.max(servedMillis, retention.servedMillis());
                    if (retention.lostRange() instanceof LostRange lost) {
                        addLostRange(lost);
                    }
                }
                case ControlRecord.ClockLeadChanged(long leadMicros) -> clockLeadMicros = leadMicros;
                case ControlRecord.BackupRestored(long restoredTimestamp, long gapTimestamp) -> {
                    outcomeGapTimestamp = Math.max(outcomeGapTimestamp, gapTimestamp);
                    restoreTimestamp = Math.max(restoreTimestamp, restoredTimestamp);
                    // Restored outcomes leave no marker in the tail.
                    maxEarlyIdTime = Math.max(maxEarlyIdTime, restoredTimestamp + OutcomeHorizon.MAX_ID_LEAD_MICROS);
                }
                case ControlRecord.PermanentIdsAccepted(long acceptedTimestamp) ->
                    acceptedGapTimestamp = Math.max(acceptedGapTimestamp, acceptedTimestamp);
                case ControlRecord.EarlyOutcomesAllowed(long maxIdTime) ->
                    maxEarlyIdTime = Math.max(maxEarlyIdTime, maxIdTime);
                case ControlRecord.DataUpgraded(int version) -> dataVersion = Math.max(dataVersion, version);
                case ControlRecord.StageOpened opened ->
                    setStage(opened.stageId(), new OpenStage(opened.gatewayInstance(), Bytes.EMPTY));
                case ControlRecord.ChunkAppended chunk ->
                    setStage(
                            chunk.stageId(),
                            Objects.requireNonNull(stages.get(chunk.stageId())).withChunk(chunk.sequence()));
                case ControlRecord.StageCommitted committed -> setStage(committed.stageId(), null);
                case ControlRecord.StageDropped(long stageId) -> setStage(stageId, null);
                case ControlRecord.SequenceAdvanced sequence ->
                    sequences = copyWith(sequences, sequence.sequenceId(), sequence.allocatedCount());
                case ControlRecord.SessionFenced(String sessionId) -> fenceSession(sessionId);
                case ControlRecord.AdvisoryLocksChanged changed ->
                    advisoryLocks = copyWith(
                            advisoryLocks, changed.sessionId(), changed.locks().isEmpty() ? null : changed);
                case ControlRecord.SessionsSilent silent -> recordSilence(silent.secondsBySessionId());
                case ControlRecord.RowsLocked _,
                        ControlRecord.RangeStaged _,
                        ControlRecord.HistoryHeld _,
                        ControlRecord.SlotHistoryHeld _ -> {}
            }
        }

        private void addLostRange(LostRange lost) {
            lostRanges = Stream.concat(lostRanges.stream(), Stream.of(lost))
                    .skip(lostRanges.size() < MAX_LOST_RANGE_COUNT ? 0 : 1)
                    .toList();
        }

        private void setStage(long stageId, @Nullable OpenStage stage) {
            stages = copyWith(stages, stageId, stage);
        }

        private void recordSilence(Map<String, Integer> secondsBySessionId) {
            Map<String, ControlRecord.AdvisoryLocksChanged> holders = new TreeMap<>(advisoryLocks);
            secondsBySessionId.forEach((sessionId, seconds) ->
                    holders.computeIfPresent(sessionId, (_, holder) -> holder.withSilentSeconds(seconds)));
            advisoryLocks = holders;
        }

        private void fenceSession(String sessionId) {
            LinkedHashSet<String> sessionIds = new LinkedHashSet<>(fencedSessionIds);
            sessionIds.add(sessionId);
            if (sessionIds.size() > MAX_FENCED_SESSION_COUNT) {
                OptionalLong startTimestamp = SessionIds.parseStartTimestamp(sessionIds.removeFirst());
                fencedSessionStart = Math.max(fencedSessionStart, startTimestamp.orElse(-1) + 1);
            }
            fencedSessionIds = sessionIds;
            advisoryLocks = copyWith(advisoryLocks, sessionId, null);
        }

        ClusterState build() {
            // A change of the catalog is the last transaction of its entry.
            Catalog recorded = catalog == catalog()
                    ? catalog
                    : RetiredNames.recordChange(
                            catalog(), catalog, timestamp, Math.min(since, feed.getOldestTimestamp()));
            return new ClusterState(
                    timestamp,
                    recorded,
                    topology,
                    since,
                    purgeTimestamp,
                    stages,
                    sequences,
                    fencedSessionIds,
                    expiryTimestamp,
                    restoreTimestamp,
                    servedMillis,
                    fencedSessionStart,
                    maxEarlyIdTime,
                    dataVersion,
                    outcomeGapTimestamp,
                    acceptedGapTimestamp,
                    advisoryLocks,
                    feed.slots().isEmpty() ? null : feed,
                    discardedCounters.equals(DiscardedCounters.NONE) ? null : discardedCounters,
                    lostRanges,
                    clockLeadMicros);
        }
    }

    private static <K, V> Map<K, V> copyWith(Map<K, V> map, K key, @Nullable V value) {
        Map<K, V> copy = new TreeMap<>(map);
        copy.compute(key, (_, _) -> value);
        return copy;
    }
}
