package dev.tidemark.dataflow.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.DeferredErrors;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.function.SetFunction;
import dev.tidemark.sql.function.SetFunctions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.value.ValueMeter;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Appends the rows of a set-returning function to each input row. They are generated on demand. */
final class FlatMapNode extends LinearNode {
    private final SetFunction function;
    private final Evaluator[] arguments;
    private final int[] computedArgumentIndexes;
    private final boolean withOrdinality;
    private final int inputWidth;
    private final int width;

    /** The input columns that are output. The others become NULL, so that no row carries the array that it stems from. */
    private final BitSet outputColumns;

    /** The key columns of {@link DeferredErrors#CATCH_FUNCTION}, or null for another function. */
    private final @Nullable BitSet catchKeyColumns;

    /** {@code consumer} is the operator that reads the rows of {@code plan}. */
    FlatMapNode(Node input, Plan.FlatMap plan, Plan consumer) {
        super(input);
        outputColumns = ColumnSets.collectIds(
                consumer instanceof Plan.Project project
                        ? project.expressions()
                        : LinearPlan.createColumns(plan.types()));
        function = SetFunctions.getFunction(plan.function());
        arguments = ExpressionCompiler.compileAll(plan.arguments());
        computedArgumentIndexes = IntStream.range(0, arguments.length)
                .filter(index -> Expressions.findColumn(plan.arguments().get(index)) < 0)
                .toArray();
        withOrdinality = plan.withOrdinality();
        inputWidth = plan.input().types().size();
        width = plan.types().size();
        catchKeyColumns = plan.function().equals(DeferredErrors.CATCH_FUNCTION)
                ? Expressions.collectColumns(plan.arguments().getFirst())
                : null;
    }

    @Override
    UpdateCursor transformUpdates(UpdateCursor updates, Execution execution) {
        return Cursors.flatten(
                () -> {
                    List<Update> batch = updates.next();
                    return batch == null
                            ? null
                            : Cursors.fromIterator(Iterators.concat(
                                    Iterators.transform(batch.iterator(), update -> expandRow(update, execution))));
                },
                updates::close);
    }

    private Row evaluateArguments(Row row, StatementContext context) {
        return Row.of(ExpressionCompiler.evaluateAll(arguments, row, context));
    }

    /** Returns the size of the arguments that no input batch counts. */
    private long measureComputedArguments(Row values) {
        long byteCount = 0;
        for (int index : computedArgumentIndexes) {
            byteCount += Row.estimateValueBytes(values.get(index));
        }
        return byteCount;
    }

    private Row catchError(Row errorRow) {
        return catchKeyColumns == null
                        || catchKeyColumns.stream().anyMatch(column -> ErrorRows.UNKNOWN.equals(errorRow.get(column)))
                ? errorRow
                : ErrorRows.toValues(errorRow);
    }

    private Iterator<Update> expandRow(Update update, Execution execution) {
        Row row = update.row();
        if (ErrorRows.isError(row, inputWidth)) {
            return List.of(new Update(catchError(ErrorRows.widen(row, width)), update.diff()))
                    .iterator();
        }
        Cancellation cancellation = execution.getEnvironment().getCancellation();
        return new AbstractIterator<>() {
            private @Nullable Iterator<Row> generated;
            private final Row prefix = Row.of(IntStream.range(0, inputWidth)
                    .mapToObj(column -> outputColumns.get(column) ? row.get(column) : null)
                    .toArray());
            private long position;
            private long argumentBytes;

            @Override
            protected @Nullable Update computeNext() {
                cancellation.throwIfCancelled();
                try {
                    if (generated == null) {
                        Row values =
                                ValueMeter.evaluate(FlatMapNode.this::evaluateArguments, row, execution.getContext());
                        argumentBytes = measureComputedArguments(values);
                        execution.reserveBytes(argumentBytes);
                        generated = function.generateRows(values);
                    }
                    if (!generated.hasNext()) {
                        execution.reserveBytes(-argumentBytes);
                        return endOfData();
                    }
                    Row output = inputWidth == 0 ? generated.next() : prefix.concat(generated.next());
                    return new Update(withOrdinality ? output.concat(Row.of(++position)) : output, update.diff());
                } catch (SqlException e) {
                    e.throwIfAbort();
                    generated = Collections.emptyIterator();
                    return new Update(
                            catchError(ErrorRows.createPadded(row, inputWidth, width, e.getError())), update.diff());
                }
            }
        };
    }
}
