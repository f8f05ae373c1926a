package dev.tidemark.commit.sequencer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tidemark.commit.change.ChunkBuffers;
import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.change.TableUpdate;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.commit.change.WorkingSet;
import dev.tidemark.commit.change.WriteExpansion;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.Dataflow;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a commit request from its read timestamp to the end of the tail, with the evaluator that gateways use. */
final class Folder {
    private static final Logger LOGGER = LoggerFactory.getLogger(Folder.class);
    private static final int MAX_CACHED_PLAN_BYTES = 4 << 20;

    /** The changes that one read may examine, which takes a few milliseconds. */
    private static final int MAX_DECODED_COUNT = 16_384;

    /**
     * The same for a request that asks for a reservation. That does not defer the changes outside its reads, so on a table with
     * heavy ingest the request would exceed the lower limit in every attempt.
     */
    private static final int MAX_RETRY_DECODED_COUNT = 16 * MAX_DECODED_COUNT;

    private final Tail tail;
    private final ContentionTracker contention;
    private final Cache<PlanKey, ExecutablePlan> plans = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_PLAN_BYTES)
            .weigher((PlanKey key, ExecutablePlan _) -> key.encoded().getLength())
            .executor(Runnable::run)
            .build();

    /**
     * The statements of a request at the end of the tail.
     *
     * @param effects those of the statements before the first that fails
     * @param corrections further updates for the request's stage
     * @param foldedUpdateCount 0 if the request was valid as it was
     */
    record Result(
            List<Effect> effects,
            @Nullable SqlError error,
            List<SequencerRequest.ChunkData> corrections,
            long foldedUpdateCount) {
        static Result ofUnchanged(CommitRequest request) {
            int succeededCount = request.statements().size() - (request.error() == null ? 0 : 1);
            List<Effect> effects = new ArrayList<>(succeededCount);
            request.statements()
                    .subList(0, succeededCount)
                    .forEach(statement -> effects.add(Objects.requireNonNull(statement.effect())));
            return new Result(effects, request.error(), List.of(), 0);
        }
    }

    /** Plans are long, and the vectorized array hash is several times as fast as that of {@link Bytes}. */
    private record PlanKey(long catalogVersion, Bytes encoded) {
        @Override
        public int hashCode() {
            return Arrays.hashCode(encoded.getArray());
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof PlanKey key && catalogVersion == key.catalogVersion && encoded.equals(key.encoded);
        }
    }

    Folder(Tail tail, ContentionTracker contention) {
        this.tail = tail;
        this.contention = contention;
    }

    /** Returns the result at {@code timestamp}, which is past the end of the tail, or null for a mismatch. */
    @Nullable
    Result fold(CommitRequest request, ClusterState state, long timestamp) {
        Catalog catalog = state.catalog();
        try {
            if (hasConflict(request.reads().validated(), request, catalog)) {
                return null;
            }
            if (!hasConflict(request.reads().listDependencies(), request, catalog)) {
                return Result.ofUnchanged(request);
            }
            return switch (request.reads().folding()) {
                case REEVALUATE -> reevaluate(request, catalog, timestamp);
                case LINEAR -> foldLinear(request, state, timestamp);
                case NONE -> null;
            };
        } catch (TooLargeException | SqlException e) {
            return null;
        } catch (RuntimeException | StackOverflowError e) {
            // Folding has changed no state, and the gateway will meet and report the same defect when it catches up.
            LOGGER.warn("cannot fold a commit request", e);
            return null;
        }
    }

    private static int getDecodingLimit(CommitRequest request) {
        return request.reservation() == null ? MAX_DECODED_COUNT : MAX_RETRY_DECODED_COUNT;
    }

    /** Returns whether {@code request} depends on changes that the tail does not hold, such as those of a staged commit. */
    boolean isFarBehind(CommitRequest request, Catalog catalog) {
        return request.reads().listDependencies().stream()
                .anyMatch(spec -> tail.lacksChanges(spec, catalog.getTable(spec.tableId()), request.readTimestamp()));
    }

    private boolean hasConflict(List<ReadSpec> specs, CommitRequest request, Catalog catalog) {
        for (ReadSpec spec : specs) {
            TableDefinition table = catalog.getTable(spec.tableId());
            List<Update> updates = tail.select(spec, table, request.readTimestamp(), getDecodingLimit(request));
            if (!updates.isEmpty()) {
                contention.recordConflict(table, updates.getFirst().row());
                return true;
            }
        }
        return false;
    }

    private @Nullable Result reevaluate(CommitRequest request, Catalog catalog, long timestamp) {
        TailHost host = new TailHost(tail, catalog, getDecodingLimit(request));
        WorkingSet workingSet = WorkingSet.of(request.reads().carried());
        workingSet.advance(host, request.readTimestamp(), timestamp);
        try (LiveTransaction transaction = new LiveTransaction(host, catalog, timestamp, workingSet, true)) {
            request.statements().forEach(statement -> transaction.add(createStatement(statement, request, catalog)));
            transaction.evaluate();
            List<Effect> effects = new ArrayList<>(transaction.getSucceededCount());
            transaction
                    .getStatements()
                    .subList(0, transaction.getSucceededCount())
                    .forEach(statement -> effects.add(statement.getEffect()));
            // A request ends with its failing statement. If that succeeds now, the rest of its transaction is missing.
            boolean isIncomplete = transaction.getError() == null
                    && request.boundaries().stream()
                            .noneMatch(boundary -> boundary.commitPoint() && boundary.endIndex() == effects.size());
            return isIncomplete ? null : new Result(effects, transaction.getError(), List.of(), host.getUpdateCount());
        }
    }

    private LiveStatement createStatement(
            CommitRequest.StatementRequest statement, CommitRequest request, Catalog catalog) {
        CommitRequest.Program program = statement.program();
        if (program != null) {
            return LiveStatement.createRepeated(getPlan(program, catalog), program.context(), program.sequenceValues());
        }
        Effect effect = statement.effect();
        return effect != null
                ? LiveStatement.createFixed(effect)
                : LiveStatement.createFailed(Objects.requireNonNull(request.error()));
    }

    private @Nullable Result foldLinear(CommitRequest request, ClusterState state, long timestamp) {
        CommitRequest.StatementRequest statement = request.statements().getFirst();
        CommitRequest.Program program = Objects.requireNonNull(statement.program());
        ExecutablePlan plan = getPlan(program, state.catalog());
        TailHost host = new TailHost(tail, state.catalog(), getDecodingLimit(request));
        List<Update> outputs = new ArrayList<>();
        try (Dataflow dataflow =
                plan.getDataflow().resume(host.createEnvironment(program.context()), request.readTimestamp())) {
            dataflow.advance(timestamp).drain(outputs::add);
            if (!dataflow.getErrors().isEmpty()) {
                return null;
            }
        }
        long rowCount = Objects.requireNonNull(statement.effect()).output().rowCount();
        List<Update> rows = new ArrayList<>();
        List<TableUpdate> updates = new ArrayList<>();
        for (Update output : outputs) {
            rowCount += output.diff();
            WriteExpansion.expand(
                    Objects.requireNonNull(plan.getTargetTable()), output.row(), output.diff(), updates::add);
            Row returningRow = WriteExpansion.findReturningRow(output.row());
            if (returningRow != null) {
                rows.add(new Update(returningRow, output.diff()));
            }
        }
        if (updates.stream().anyMatch(TableUpdate::isNewKey)) {
            return null;
        }
        ChunkBuffers corrections = new ChunkBuffers(state.topology().getPartitionCount(), Integer.MAX_VALUE);
        updates.forEach(corrections::add);
        Effect effect = new Effect(
                List.of(), new StatementOutput(rowCount, Updates.consolidate(rows), false, plan.getResultTypeHash()));
        return new Result(List.of(effect), null, corrections.copyChunks(), host.getUpdateCount());
    }

    private ExecutablePlan getPlan(CommitRequest.Program program, Catalog catalog) {
        return plans.get(
                new PlanKey(catalog.version(), program.plan()), key -> ExecutablePlan.decode(key.encoded(), catalog));
    }
}
