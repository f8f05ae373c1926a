package dev.tidemark.commit.change;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates between the tables of a plan that follows DDL of its own transaction, and the tables that workers and the sequencer know.
 *
 * <p>A written row omits those trailing added columns that have their missing value. It therefore has one encoding in all statements of
 * the transaction, however many columns each of them knows, and their updates cancel each other.
 *
 * @param planned the {@linkplain Catalog#isPrivate private} catalog of the plan
 * @param stored the shared catalog
 */
record UncommittedSchema(Catalog planned, Catalog stored) {
    /** Returns {@code update} with the shortest row that stands for its row. */
    TableUpdate trimUpdate(TableUpdate update) {
        List<ColumnDefinition> columns = planned.getTable(update.tableId()).columns();
        int storedWidth = stored.getTable(update.tableId()).columns().size();
        Row row = update.row();
        int width = row.getWidth();
        while (width > storedWidth
                && row.slice(width - 1, width)
                        .equals(Row.of(columns.get(width - 1).missingValue()))) {
            width--;
        }
        return width == row.getWidth()
                ? update
                : new TableUpdate(
                        update.tableId(), update.key(), row.slice(0, width), update.diff(), update.isNewKey());
    }

    /** Returns a source that passes only reads of stored tables and columns to {@code source}. It shares no result with other readers. */
    DataSource adaptSource(DataSource source) {
        return new DataSource() {
            @Override
            public UpdateCursor read(ReadSpec spec, long timestamp) {
                return translateRead(spec, storedSpec -> source.read(storedSpec, timestamp));
            }

            @Override
            public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
                return translateRead(spec, storedSpec -> source.readChanges(storedSpec, afterTimestamp, timestamp));
            }

            @Override
            public @Nullable DataSource openViewSource(long timestamp) {
                return source.openViewSource(timestamp) instanceof DataSource viewSource
                        ? adaptSource(viewSource)
                        : null;
            }
        };
    }

    private UpdateCursor translateRead(ReadSpec spec, Function<ReadSpec, UpdateCursor> opener) {
        TableDefinition storedTable = stored.tables().get(spec.tableId());
        if (storedTable == null) {
            // It belongs to a new materialized view.
            return Cursors.EMPTY;
        }
        int storedWidth = storedTable.columns().size();
        List<ColumnDefinition> columns =
                planned.tables().getOrDefault(spec.tableId(), storedTable).columns();
        if (columns.size() == storedWidth) {
            return opener.apply(spec);
        }
        ReadSpec storedSpec = removeAddedColumns(spec, storedWidth);
        if (storedSpec.reduction() instanceof ReadSpec.Accumulate) {
            return opener.apply(spec);
        }
        RowSelector selector = RowSelector.compile(spec);
        UpdateCursor rows = opener.apply(storedSpec);
        return Cursors.create(
                () -> rows.next() instanceof List<Update> batch
                        ? Updates.accumulate(
                                spec,
                                batch.stream()
                                        .map(update -> new Update(padRow(update.row(), columns), update.diff()))
                                        .filter(update -> selector.matches(update.row()))
                                        .toList())
                        : null,
                rows::close);
    }

    /** Returns a read of at least the rows of {@code spec}. It has a reduction only if it is {@code spec}. */
    private static ReadSpec removeAddedColumns(ReadSpec spec, int storedWidth) {
        boolean hasStoredCondition = spec.condition() instanceof KeyCondition.Computed computed
                ? readsOnlyStoredColumns(computed.keys().stream(), storedWidth)
                : spec.condition().getColumns().stream().allMatch(column -> column < storedWidth);
        boolean hasStoredFilter = readsOnlyStoredColumns(Stream.ofNullable(spec.filter()), storedWidth);
        if (hasStoredCondition && hasStoredFilter && reducesOnlyStoredColumns(spec.reduction(), storedWidth)) {
            return spec;
        }
        List<Expression> conjuncts = LinearPlan.listSafeConjuncts(spec.filter()).stream()
                .filter(conjunct -> readsOnlyStoredColumns(Stream.of(conjunct), storedWidth))
                .toList();
        return new ReadSpec(
                spec.tableId(),
                hasStoredCondition ? spec.condition() : KeyCondition.ALL,
                hasStoredFilter ? spec.filter() : conjuncts.isEmpty() ? null : Expressions.combineConjuncts(conjuncts),
                null);
    }

    private static boolean reducesOnlyStoredColumns(ReadSpec.@Nullable Reduction reduction, int storedWidth) {
        return switch (reduction) {
            case null -> true;
            case ReadSpec.Accumulate accumulate ->
                readsOnlyStoredColumns(accumulate.accumulation().listExpressions().stream(), storedWidth);
            case ReadSpec.TopRows top
            when top.projection() == null ->
                Stream.concat(top.order().stream().map(SortKey::column), top.groupColumns().stream())
                        .allMatch(column -> column < storedWidth);
            default -> false;
        };
    }

    private static boolean readsOnlyStoredColumns(Stream<Expression> expressions, int storedWidth) {
        return expressions.allMatch(
                expression -> Expressions.collectColumns(expression).length() <= storedWidth);
    }

    private static Row padRow(Row row, List<ColumnDefinition> columns) {
        int width = row.getWidth();
        if (width >= columns.size()) {
            return row;
        }
        @Nullable Object[] values = Arrays.copyOf(row.getValues(), columns.size());
        for (int position = width; position < values.length; position++) {
            values[position] = columns.get(position).missingValue();
        }
        return Row.of(values);
    }
}
