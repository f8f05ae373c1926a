package dev.tidemark.worker.table;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.RowSizeLimit;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.worker.store.DeltaSorter;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.KeyspaceOptions;
import dev.tidemark.worker.store.ValueKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The additive rows of a {@link TableDefinition.LocalAccumulation} over one partition, ordered by their key columns as far
 * as {@link DerivedKeys} stores them.
 */
public final class LocalAggregate implements DerivedKeyspace {
    /** Separates a key from its representation, and sorts before every value. */
    private static final int REPRESENTATION_MARKER = 0;

    /** Counts the rows that were too large to store. */
    private static final Bytes OVERSIZED_ROWS_KEY = Keyspace.RESERVED_KEY;

    /** The heap of one group of an {@link Accumulator} besides its values. */
    private static final int GROUP_OVERHEAD_BYTES = 128;

    private final TableDefinition.LocalAccumulation definition;
    private final Keyspace keyspace;
    private final boolean callsFunctions;
    private final InputColumns inputColumns;
    private final @Nullable PlainAccumulator plainAccumulator;

    /** Compiled on first use, because compiling can fail. It is empty between calls. */
    private @Nullable Accumulator applyAccumulator;

    LocalAggregate(TableDefinition.LocalAccumulation definition, Keyspace keyspace) {
        this.definition = definition;
        this.keyspace = keyspace;
        this.inputColumns =
                new InputColumns(ColumnSets.collectIds(definition.accumulation().listExpressions()));
        this.plainAccumulator = PlainAccumulator.tryCreate(definition.accumulation());
        this.callsFunctions = callsFunctions(definition.accumulation());
    }

    static KeyspaceOptions createOptions(int keyWidth) {
        return new KeyspaceOptions(new ValueKind.Additive(keyWidth), true, KeyspaceOptions.Retention.VISIBLE_VERSIONS);
    }

    public static boolean callsFunctions(Accumulation accumulation) {
        return accumulation.listExpressions().stream().anyMatch(LinearPlan::canFail);
    }

    public int getKeyWidth() {
        return definition.accumulation().keys().size();
    }

    @Override
    public int getId() {
        return definition.id();
    }

    @Override
    public Keyspace getKeyspace() {
        return keyspace;
    }

    /**
     * Returns whether a row at {@code timestamp} was too large to store. Its keys are then unknown, so only the table can
     * tell whether a read selects it.
     */
    public boolean hasOversizedRows(long timestamp) {
        return keyspace.containsReservedKey(timestamp);
    }

    @Override
    public long tryApplyChanges(List<RowChange> changes, long timestamp, DerivationBudget budget) {
        List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
        BiConsumer<byte[], byte[]> output = (key, value) -> entries.add(Map.entry(key, value));
        long byteCount;
        try {
            byteCount = plainAccumulator == null ? -1 : plainAccumulator.tryAccumulate(changes, budget, output);
            if (byteCount < 0) {
                byteCount = tryAccumulateChanges(changes, budget, output);
            }
        } catch (RuntimeException | StackOverflowError _) {
            // The catch-up reports the failure if it recurs.
            applyAccumulator = null;
            return BUDGET_EXCEEDED;
        }
        keyspace.prefetchKeys(Lists.transform(entries, Map.Entry::getKey));
        entries.forEach(entry -> keyspace.add(entry.getKey(), timestamp, entry.getValue()));
        return byteCount;
    }

    /** Returns the size of the groups that it has passed to {@code output}, or {@link #BUDGET_EXCEEDED} without any output. */
    long tryAccumulateChanges(List<RowChange> changes, DerivationBudget budget, BiConsumer<byte[], byte[]> output) {
        Accumulator accumulator = applyAccumulator == null ? createAccumulator() : applyAccumulator;
        applyAccumulator = accumulator;
        if (!(callsFunctions
                ? budget.tryEvaluate(() -> tryAccumulateAll(accumulator, changes, budget))
                : tryAccumulateAll(accumulator, changes, budget))) {
            accumulator.drain();
            return BUDGET_EXCEEDED;
        }
        if (accumulator.getGroupCount() == 0) {
            return 0;
        }
        long byteCount = estimateBytes(accumulator);
        drainGroups(accumulator, output);
        return byteCount;
    }

    @Override
    public boolean tryWriteDeltas(ChunkCursor updates, DeltaSorter deltas, DerivationBudget budget) {
        Accumulator accumulator = createAccumulator();
        PlainAccumulator plain = PlainAccumulator.tryCreate(definition.accumulation());
        BiConsumer<byte[], byte[]> output =
                (key, value) -> deltas.reserveEntry().add(key, value);
        // The sorter adds up the rows that the two accumulators have for one group.
        Runnable drain = () -> {
            drainGroups(accumulator, output);
            if (plain != null) {
                plain.drainGroups(output);
            }
        };
        for (long rowCount = 1; updates.next(); rowCount++) {
            boolean isPlain = plain != null && plain.tryAddUpdate(updates);
            try {
                if (!isPlain) {
                    accumulator.add(updates.copyFullRow(), updates.getDiff());
                }
            } catch (SqlException e) {
                // The row was not added for lack of memory, so a later call may continue with it.
                updates.repeatUpdate();
                drain.run();
                throw e;
            }
            if (accumulator.isFull() || (plain != null && plain.isFull())) {
                drain.run();
            }
            if ((!isPlain || rowCount % PlainAccumulator.CHANGES_PER_CHECK == 0)
                    && (!budget.allowsBytes(deltas.getByteCount()) || !budget.allowsRow())) {
                drain.run();
                return false;
            }
        }
        drain.run();
        return true;
    }

    private Accumulator createAccumulator() {
        return new Accumulator(definition.accumulation(), RowSizeLimit.VIEW);
    }

    private boolean tryAccumulateAll(Accumulator accumulator, List<RowChange> changes, DerivationBudget budget) {
        for (RowChange wholeChange : changes) {
            if (inputColumns.decodeChange(wholeChange) instanceof RowChange change
                    && !(tryAccumulate(accumulator, change.oldRow(), -1, budget)
                            && tryAccumulate(accumulator, change.newRow(), 1, budget))) {
                return false;
            }
        }
        return true;
    }

    private static boolean tryAccumulate(
            Accumulator accumulator, @Nullable Row row, long diff, DerivationBudget budget) {
        if (row == null) {
            return true;
        }
        accumulator.add(row, diff);
        return budget.allowsBytes(estimateBytes(accumulator)) && budget.allowsRow();
    }

    private static long estimateBytes(Accumulator accumulator) {
        return accumulator.getValueBytes() + (long) GROUP_OVERHEAD_BYTES * accumulator.getGroupCount();
    }

    /** Passes the key and the additive row of each group to {@code output}. */
    private void drainGroups(Accumulator accumulator, BiConsumer<byte[], byte[]> output) {
        for (Update group : accumulator.drain()) {
            output.accept(encodeKey(group.row()), group.row().getEncoded());
            if (!(group.row().get(getKeyWidth()) instanceof Long)) {
                AdditiveRows.getCount(group.row(), getKeyWidth()).forEachError((error, rowCount) -> {
                    if (error.state() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
                        @Nullable Object[] counter = new Object[getKeyWidth() + 1];
                        counter[getKeyWidth()] = rowCount;
                        output.accept(
                                OVERSIZED_ROWS_KEY.getArray(), Row.of(counter).getEncoded());
                    }
                });
            }
        }
    }

    /**
     * Keeps apart equal keys that print differently, such as 1.0 and 1.00, as an {@link Accumulator} does. A hash keeps
     * apart the keys that are truncated.
     */
    private byte[] encodeKey(Row additiveRow) {
        ByteWriter writer = new ByteWriter(32);
        boolean isCanonical = true;
        for (int index = 0; index < getKeyWidth(); index++) {
            Object value = additiveRow.get(index);
            DerivedKeys.writeValue(writer, 0, value);
            isCanonical &= value == null || value instanceof Long || value instanceof String;
        }
        if (isCanonical && writer.getLength() < DerivedKeys.MAX_COLUMN_BYTES) {
            return writer.toByteArray();
        }
        byte[] representation = additiveRow.slice(0, getKeyWidth()).getEncoded();
        writer.writeByte(REPRESENTATION_MARKER);
        if (writer.getLength() + representation.length < DerivedKeys.MAX_COLUMN_BYTES) {
            writer.writeBytes(representation);
        } else {
            // No representation is empty, so this length distinguishes a hash.
            writer.writeUnsigned(0);
            writer.writeBytes(Hashing.sha256().hashBytes(representation).asBytes());
        }
        return writer.toByteArray();
    }
}
