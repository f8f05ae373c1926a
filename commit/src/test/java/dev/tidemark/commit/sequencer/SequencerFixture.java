package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.CarriedRead;
import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.disk.DiskLimits;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.PartitionRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.AdvisoryLockHolder;
import dev.tidemark.commit.protocol.CarriedReads;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.protocol.RowLocks;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.log.AppendResult;
import dev.tidemark.log.LogEntry;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A sequencer with a manual clock over one table {@code (id, amount)}, whose entries commit as soon as they are polled. */
final class SequencerFixture implements SequencerClock {
    static final TableDefinition TABLE = new TableDefinition(
            SystemTables.FIRST_USER_ID,
            "t",
            TableKind.BASE,
            List.of(ColumnDefinition.of("id", SqlType.INT8), ColumnDefinition.of("amount", SqlType.INT8)),
            List.of(0),
            "t_pkey",
            List.of(),
            List.of(),
            List.of(),
            List.of());

    private final SequencerMetrics metrics = SequencerMetrics.register(new SimpleMeterRegistry());
    private final List<LogEntry> entries = new ArrayList<>();
    private ClusterState state = ClusterState.INITIAL
            .apply(new ControlRecord.TopologyChanged(new Topology(1, Map.of(), List.of(List.of(1)))))
            .apply(new ControlRecord.CatalogChanged(
                    new Catalog(1, TABLE.id() + 1, Map.of(TABLE.id(), TABLE), Map.of(), Map.of(), Map.of())));
    private Sequencer sequencer = createSequencer();
    private long nowMicros;
    private long wallMicros = 1;
    private long transactionCount;
    private Consumer<ClusterState> stateListener = _ -> {};

    /** Returns a tail without shards that starts at timestamp 0. */
    static Tail createTail(long maxBytes) {
        Tail tail = new Tail(maxBytes, 1);
        tail.start(0, Catalog.INITIAL);
        return tail;
    }

    static ReadSpec selectKey(long id) {
        return ReadSpec.of(TABLE.id(), new KeyCondition.Equal(List.of(0), Set.of(KeyCodec.encode(id))));
    }

    static ReadSpec selectAll() {
        return ReadSpec.of(TABLE.id(), KeyCondition.ALL);
    }

    @Override
    public long getWallMicros() {
        return wallMicros;
    }

    @Override
    public long getMonotonicMicros() {
        return nowMicros;
    }

    long getDeferralCount() {
        return (long) metrics.deferrals().count();
    }

    ClusterState getState() {
        return state;
    }

    long getTimestamp() {
        return state.lastTimestamp();
    }

    List<PartitionRecord> listRecords() {
        return entries.stream()
                .flatMap(entry -> entry.sections().stream())
                .flatMap(section -> LogFormat.decodeSection(section.data()).stream())
                .toList();
    }

    List<ControlRecord> listControlRecords() {
        return entries.stream()
                .flatMap(entry -> LogFormat.decodeControl(entry.control()).stream())
                .toList();
    }

    void advanceClock(long micros) {
        nowMicros += micros;
        sequencer.resumeCommits(Sequencer.FOLD_SLICE_STEPS);
        commitEntries();
    }

    /** Also advances the timestamps. */
    void advanceBothClocks(long micros) {
        wallMicros += micros;
        advanceClock(micros);
    }

    void updateDiskLimits(DiskLimits limits) {
        sequencer.updateDiskLimits(limits);
    }

    /** Makes the following folds wait for {@link #advanceClock}. */
    void exhaustFoldSlice() {
        sequencer.resumeCommits(0);
    }

    List<CompletableFuture<SequencerResponse>> abandonRequests() {
        return sequencer.abandonRequests();
    }

    void changeLeader() {
        sequencer = createSequencer();
    }

    /** Changes the leader after applying {@code change} to the state, as another release could have. */
    void replaceState(UnaryOperator<ClusterState> change) {
        state = change.apply(state);
        changeLeader();
    }

    /** {@code listener} gets the state after each entry that has control records. */
    void setStateListener(Consumer<ClusterState> listener) {
        stateListener = listener;
    }

    SequencerResponse changeCatalog(Catalog catalog) {
        RequestDraft draft = draftInsert(0)
                .withoutChanges()
                .withCatalogVersion(state.catalog().version());
        draft.newCatalog = catalog.withVersion(state.catalog().version() + 1);
        return draft.submit().join();
    }

    /** Returns the response, or an incomplete future if the request is deferred. */
    CompletableFuture<SequencerResponse> submit(SequencerRequest request) {
        CompletableFuture<SequencerResponse> response = new CompletableFuture<>();
        sequencer.submitRequest(request, response);
        commitEntries();
        return response;
    }

    long openStage() {
        return ((SequencerResponse.Done)
                        submit(new SequencerRequest.OpenStage(1)).join())
                .timestamp();
    }

    /** Starts a request that reads at the current end of the log and inserts the row {@code id}. */
    RequestDraft draftInsert(long id) {
        return new RequestDraft(id);
    }

    private Sequencer createSequencer() {
        return new Sequencer(state, 0, Sequencer.Resources.createSerial(1 << 20), this, metrics);
    }

    private void commitEntries() {
        for (Batch batch = sequencer.pollBatch(); batch != null; batch = sequencer.pollBatch()) {
            entries.add(batch.assembleEntry());
            state = state.applyEntry(
                    batch.assembleEntry().lastTimestamp(), batch.assembleEntry().control());
            if (batch.assembleEntry().control().getLength() > 0) {
                stateListener.accept(state);
            }
            batch.completeRequests(new AppendResult.Committed());
        }
    }

    /** A request whose conflicts cannot be folded. */
    final class RequestDraft {
        private long readTimestamp = getTimestamp();
        private Long arrivalTimestamp;
        private RowChange change;
        private List<ReadSpec> reads = List.of();
        private CarriedReads carriedReads = CarriedReads.EMPTY;
        private TransactionId id = new TransactionId.Session("session", ++transactionCount);
        private long catalogVersion = 1;
        private int followerCount;
        private boolean skipsProbe;
        private boolean hasChanges = true;
        private CommitRequest.StageCommit stage;
        private CommitRequest.ReservationRequest reservation;
        private Catalog newCatalog;
        private RowLocks locks;

        private RequestDraft(long rowId) {
            change = new RowChange(KeyCodec.encode(rowId), null, Row.of(rowId, 0L));
        }

        RequestDraft withRows(Row oldRow, Row newRow) {
            change = new RowChange(change.key(), oldRow, newRow);
            return this;
        }

        RequestDraft withRead(ReadSpec spec) {
            return withReads(List.of(spec));
        }

        RequestDraft withReads(List<ReadSpec> specs) {
            reads = specs;
            return this;
        }

        /** Makes it the request of a small transaction, which has found no rows. */
        RequestDraft withCarriedRead(ReadSpec spec) {
            carriedReads = CarriedReads.encode(
                    List.of(new CarriedRead(spec, List.of())),
                    List.of(),
                    getState().catalog());
            return this;
        }

        RequestDraft withId(TransactionId newId) {
            id = newId;
            return this;
        }

        /** Adds empty transactions that share the outcome row of the first. */
        RequestDraft withFollowers(int count) {
            followerCount = count;
            return this;
        }

        RequestDraft withoutChanges() {
            hasChanges = false;
            return this;
        }

        RequestDraft withoutProbe() {
            skipsProbe = true;
            return this;
        }

        RequestDraft withReadTimestamp(long timestamp) {
            readTimestamp = timestamp;
            return this;
        }

        RequestDraft withCatalogVersion(long version) {
            catalogVersion = version;
            return this;
        }

        RequestDraft withStage(long stageId, int chunkCount) {
            stage = new CommitRequest.StageCommit(
                    stageId,
                    chunkCount,
                    Map.of(TABLE.id(), new KeyBounds(KeyCodec.encode(0L), KeyCodec.encode(Long.MAX_VALUE))),
                    List.of());
            return this;
        }

        RequestDraft withReservation(long ownerId) {
            return withReservation(ownerId, 10_000);
        }

        RequestDraft withReservation(long ownerId, long timeoutMicros) {
            reservation = new CommitRequest.ReservationRequest(ownerId, timeoutMicros, false, 0);
            return this;
        }

        /** The default is the read timestamp. */
        RequestDraft withArrivalTimestamp(long timestamp) {
            arrivalTimestamp = timestamp;
            return this;
        }

        RequestDraft withCatalogTimeout(long ownerId, long timeoutMicros) {
            reservation = new CommitRequest.ReservationRequest(ownerId, 0, false, timeoutMicros);
            return this;
        }

        RequestDraft withAdvisoryHolder(AdvisoryLockHolder holder) {
            locks = new RowLocks(1, null, null, holder);
            return this;
        }

        RequestDraft withCatalogChange() {
            newCatalog = getState().catalog().withNextVersion();
            return withoutChanges();
        }

        CompletableFuture<SequencerResponse> submit() {
            return SequencerFixture.this.submit(buildRequest());
        }

        CommitRequest buildRequest() {
            List<TableChanges> changes = stage != null || !hasChanges
                    ? List.of()
                    : List.of(new TableChanges(TABLE.id(), false, List.of(change)));
            return new CommitRequest(
                    readTimestamp,
                    catalogVersion,
                    arrivalTimestamp == null ? readTimestamp : arrivalTimestamp,
                    new CommitRequest.Reads(CommitRequest.Folding.NONE, carriedReads, reads, List.of()),
                    List.of(new CommitRequest.StatementRequest(
                            null,
                            EncodedEffect.encode(new Effect(changes, new StatementOutput(1, List.of(), false, 0))),
                            null,
                            null)),
                    Map.of(),
                    null,
                    CommitRequest.TransactionEnd.encode(
                            IntStream.rangeClosed(0, followerCount)
                                    .mapToObj(index -> new CommitRequest.Boundary(
                                            1, index == 0 ? id : id.findFollower(index), true, null, skipsProbe))
                                    .toList(),
                            stage != null),
                    stage,
                    newCatalog,
                    reservation,
                    locks);
        }
    }
}
