package dev.tidemark.commit.change;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.FanOut;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadShortcut;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the evaluations of one statement read. A new evaluation gets the sequence values and system rows of the first. Not thread-safe. */
final class StatementInputs {
    private final StatementContext context;
    private final @Nullable Supplier<UpdateCursor> inputOpener;

    /** Every sequence value drawn so far. A new evaluation reuses them, on the gateway and in the sequencer. */
    private final List<DrawnValue> sequenceValues;

    private @Nullable DataSource source;

    /** What the first evaluation read of system relations, which are not validated. */
    private @Nullable Map<Row, List<Row>> systemRows;

    StatementInputs(
            StatementContext context, @Nullable Supplier<UpdateCursor> inputOpener, List<DrawnValue> sequenceValues) {
        this.context = context;
        this.inputOpener = inputOpener;
        this.sequenceValues = sequenceValues;
    }

    StatementContext getContext() {
        return context;
    }

    boolean hasInput() {
        return inputOpener != null;
    }

    List<DrawnValue> copySequenceValues() {
        return List.copyOf(sequenceValues);
    }

    DataSource getSource() {
        return Objects.requireNonNull(source);
    }

    /** Applies to the running evaluation too. */
    void setSource(DataSource newSource) {
        source = newSource;
    }

    /** {@code mayRepeat} tells whether another evaluation can follow, so that the sequence values must be kept. */
    Environment createEnvironment(TransactionHost host, BooleanSupplier mayRepeat, boolean numbersStoredRows) {
        return new StatementEnvironment(host, mayRepeat, numbersStoredRows);
    }

    private final class StatementEnvironment implements Environment, DataSource {
        private final TransactionHost host;
        private final BooleanSupplier mayRepeat;
        private final boolean numbersStoredRows;
        private final @Nullable ReusableValues earlierValues =
                sequenceValues.isEmpty() ? null : new ReusableValues(sequenceValues);

        StatementEnvironment(TransactionHost host, BooleanSupplier mayRepeat, boolean numbersStoredRows) {
            this.mayRepeat = mayRepeat;
            this.numbersStoredRows = numbersStoredRows;
            this.host = host;
        }

        @Override
        public DataSource getSource() {
            return this;
        }

        @Override
        public UpdateCursor read(ReadSpec spec, long timestamp) {
            return Objects.requireNonNull(source).read(spec, timestamp);
        }

        @Override
        public UpdateCursor read(ReadSpec spec, long timestamp, ReadShortcut shortcut) {
            return Objects.requireNonNull(source).read(spec, timestamp, shortcut);
        }

        @Override
        public List<Update> readPacked(ReadSpec spec, ReadSpec.Columns columns, long timestamp) {
            return Objects.requireNonNull(source).readPacked(spec, columns, timestamp);
        }

        @Override
        public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
            return Objects.requireNonNull(source).readChanges(spec, afterTimestamp, timestamp);
        }

        @Override
        public @Nullable DataSource openViewSource(long timestamp) {
            return Objects.requireNonNull(source).openViewSource(timestamp);
        }

        @Override
        public StatementContext getContext() {
            return context;
        }

        @Override
        public Cancellation getCancellation() {
            return host.getCancellation();
        }

        @Override
        public DataflowLimits getLimits() {
            return host.getDataflowLimits();
        }

        @Override
        public void reportFanOut(FanOut fanOut) {
            host.reportFanOut(fanOut);
        }

        @Override
        public UpdateCursor openInput() {
            if (inputOpener == null) {
                // No commit request carries the input, so the sequencer sends the statement back to catch up.
                throw new TooLargeException();
            }
            return inputOpener.get();
        }

        @Override
        public List<Row> readSystemRelation(String name, Row arguments) {
            systemRows = systemRows == null ? new HashMap<>() : systemRows;
            return systemRows.computeIfAbsent(Row.of(name, arguments), _ -> host.readSystemRelation(name, arguments));
        }

        @Override
        public long allocateSequenceValue(int sequenceId) {
            return drawValue(sequenceId, 1);
        }

        @Override
        public long allocateSequenceValue(int sequenceId, Row row, long lowerBound, long expectedCount) {
            if (!mayRepeat.getAsBoolean()) {
                return drawValue(sequenceId, expectedCount);
            }
            DrawnValue drawn =
                    earlierValues == null ? null : earlierValues.takeValue(sequenceId, row.hashCode(), lowerBound);
            if (drawn == null) {
                drawn = new DrawnValue(sequenceId, row.hashCode(), drawValue(sequenceId, expectedCount));
                sequenceValues.add(drawn);
            } else {
                host.reportSequenceValue(context, sequenceId, drawn.value(), false, numbersStoredRows);
            }
            return drawn.value();
        }

        private long drawValue(int sequenceId, long expectedCount) {
            long value = host.allocateSequenceValue(sequenceId, expectedCount);
            host.reportSequenceValue(context, sequenceId, value, true, numbersStoredRows);
            return value;
        }
    }
}
