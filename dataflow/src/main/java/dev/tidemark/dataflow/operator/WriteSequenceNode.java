package dev.tidemark.dataflow.operator;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadShortcut;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the writes of a WITH clause one after another, and then the main statement. All read the same stored rows. Each can also
 * scan the RETURNING rows of the earlier ones, which stay in memory as tables with their own changes.
 *
 * @param inputs one for each of {@code parts}, and then the main statement
 */
record WriteSequenceNode(List<Node> inputs, List<StatementPlan.Part> parts) implements Node {
    @Override
    public Operator start(Execution execution) {
        Map<Integer, ReturnedRows> tables = new HashMap<>();
        for (StatementPlan.Part part : parts) {
            if (part.isScanned()) {
                tables.put(
                        part.returnedTableId(),
                        new ReturnedRows(part.returnedTypes().size(), execution));
            }
        }
        Execution shared = execution.createChild(execution.isLive(), new ReturnedSource(execution.getSource(), tables));
        List<Operator> operators =
                inputs.stream().map(input -> input.start(shared)).toList();
        return new Operator() {
            @Override
            public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
                return openInOrder(timestamp, operator -> operator.loadRows(keys, timestamp));
            }

            @Override
            public UpdateCursor advance(long afterTimestamp, long timestamp) {
                return openInOrder(timestamp, operator -> operator.advance(afterTimestamp, timestamp));
            }

            private UpdateCursor openInOrder(long timestamp, Function<Operator, UpdateCursor> opener) {
                return Cursors.concatenate(IntStream.range(0, operators.size())
                        .mapToObj(index -> Cursors.defer(Cursors.EMPTY, () -> {
                            UpdateCursor outputs = opener.apply(operators.get(index));
                            return index < parts.size()
                                            && tables.get(parts.get(index).returnedTableId())
                                                    instanceof ReturnedRows table
                                    ? table.collectRows(outputs, timestamp)
                                    : outputs;
                        }))
                        .toList());
            }
        };
    }

    /** The RETURNING rows of one write. Each ends with a number, which is the primary key. */
    private static final class ReturnedRows {
        private final int width;
        private final Execution execution;
        private final ListMultimap<Row, Row> numberedRows =
                MultimapBuilder.linkedHashKeys().arrayListValues(1).build();

        /** Those from the previous timestamp to {@link #timestamp}. It is null for the first. */
        private @Nullable Multiset<Row> changes;

        private long timestamp = Long.MIN_VALUE;
        private long nextNumber;

        ReturnedRows(int width, Execution execution) {
            this.width = width;
            this.execution = execution;
        }

        /** Returns {@code outputs}. The rows are those at {@code newTimestamp} once it is drained. */
        UpdateCursor collectRows(UpdateCursor outputs, long newTimestamp) {
            changes = timestamp == Long.MIN_VALUE ? null : new Multiset<>();
            timestamp = newTimestamp;
            // A retraction may precede its row.
            Multiset<Row> differences = new Multiset<>();
            UpdateCursor collected = execution.mapUpdates(outputs, (update, result) -> {
                result.add(update);
                if (!ErrorRows.isError(update.row(), StatementPlan.Write.PART_INDEX + 1)) {
                    Row row = ((Row) Objects.requireNonNull(update.row().get(StatementPlan.Write.RETURNING_ROW)))
                            .slice(0, width);
                    differences.add(row, update.diff());
                    execution.reserveBytes(2 * update.diff() * Execution.estimateBytes(row));
                }
            });
            return Cursors.concatenate(List.of(collected, Cursors.defer(Cursors.EMPTY, () -> {
                differences.forEach(this::applyDifference);
                return Cursors.EMPTY;
            })));
        }

        private void applyDifference(Row row, long diff) {
            for (long count = 0; count < Math.abs(diff); count++) {
                List<Row> copies = numberedRows.get(row);
                Row numbered = diff > 0 ? row.concat(Row.of(nextNumber++)) : copies.removeLast();
                if (diff > 0) {
                    copies.add(numbered);
                }
                if (changes != null) {
                    changes.add(numbered, Long.signum(diff));
                }
            }
        }

        Stream<Update> listRows(long readTimestamp) {
            Stream<Update> rows = numberedRows.values().stream().map(row -> new Update(row, 1));
            return readTimestamp == timestamp
                    ? rows
                    : Cursors.consolidate(Stream.concat(
                                            rows, listChanges().map(change -> new Update(change.row(), -change.diff())))
                                    .toList())
                            .stream();
        }

        Stream<Update> listChanges() {
            List<Update> updates = new ArrayList<>();
            Objects.requireNonNull(changes).forEach((row, diff) -> updates.add(new Update(row, diff)));
            return updates.stream();
        }
    }

    private record ReturnedSource(DataSource stored, Map<Integer, ReturnedRows> tables) implements DataSource {
        @Override
        public UpdateCursor read(ReadSpec spec, long timestamp) {
            return tables.get(spec.tableId()) instanceof ReturnedRows table
                    ? selectRows(spec, table.listRows(timestamp))
                    : stored.read(spec, timestamp);
        }

        @Override
        public UpdateCursor read(ReadSpec spec, long timestamp, ReadShortcut shortcut) {
            return tables.containsKey(spec.tableId()) ? read(spec, timestamp) : stored.read(spec, timestamp, shortcut);
        }

        @Override
        public List<Update> readPacked(ReadSpec spec, ReadSpec.Columns columns, long timestamp) {
            return tables.containsKey(spec.tableId())
                    ? DataSource.super.readPacked(spec, columns, timestamp)
                    : stored.readPacked(spec, columns, timestamp);
        }

        @Override
        public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
            return tables.get(spec.tableId()) instanceof ReturnedRows table
                    ? selectRows(spec, table.listChanges())
                    : stored.readChanges(spec, afterTimestamp, timestamp);
        }

        @Override
        public @Nullable DataSource openViewSource(long timestamp) {
            return stored.openViewSource(timestamp);
        }

        private static UpdateCursor selectRows(ReadSpec spec, Stream<Update> updates) {
            RowSelector selector = RowSelector.compile(spec);
            UpdateCursor selected = Cursors.fromIterator(updates.filter(update -> selector.matches(update.row()))
                    .toList()
                    .iterator());
            return spec.reduction() instanceof ReadSpec.Accumulate accumulate
                    ? new Accumulator(accumulate).accumulate(selected)
                    : selected;
        }
    }
}
