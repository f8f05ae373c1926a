package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares ranges with the evaluator, on every row of two columns with a few values each. */
class ExactRangesTest {
    private final Random random = new Random(1);
    private SqlType type;
    private List<Object> values;

    static Stream<Arguments> listTypes() {
        return Stream.of(
                Arguments.of(SqlType.INT8, Arrays.asList(-1L, 0L, 1L, 300L, null)),
                Arguments.of(SqlType.BOOLEAN, Arrays.asList(false, true, null)),
                Arguments.of(SqlType.TEXT, Arrays.asList("", "a", "a\u0001", "ab", "\u00e9", null)),
                Arguments.of(SqlType.FLOAT8, Arrays.asList(-0.0, 0.0, 1.5, Double.POSITIVE_INFINITY, Double.NaN, null)),
                Arguments.of(
                        SqlType.NUMERIC,
                        Arrays.asList(
                                new BigDecimal("-1.5"), BigDecimal.ONE, new BigDecimal("1.00"), BigDecimal.TEN, null)));
    }

    @ParameterizedTest
    @MethodSource("listTypes")
    void rangeHoldsExactlyTheSelectedRows(SqlType columnType, List<Object> columnValues) {
        type = columnType;
        values = columnValues;
        List<Row> rows = values.stream()
                .flatMap(first -> values.stream().map(second -> Row.of(first, second)))
                .toList();
        Set<Boolean> hadFilters = new HashSet<>();
        RowRange previous = null;
        for (int trial = 0; trial < 10_000; trial++) {
            Expression filter = Expressions.combineConjuncts(Stream.generate(() -> drawPredicate(random.nextInt(2)))
                    .limit(1 + random.nextInt(3))
                    .toList());
            KeyCondition condition = random.nextInt(3) == 0
                    ? KeyCondition.ALL
                    : new KeyCondition.Range(List.of(0, 1), drawBound(), drawBound());
            ReadSpec spec = new ReadSpec(1, condition, filter, null);
            if (ExactRanges.findRange(spec) instanceof RowRange range) {
                List<Row> selected =
                        rows.stream().filter(RowSelector.compile(spec)::matches).toList();
                assertThat(rows.stream().filter(range::containsRow).toList())
                        .as("%s", spec)
                        .isEqualTo(selected);
                if (previous != null && previous.encloses(range)) {
                    assertThat(selected).as("%s in %s", range, previous).allMatch(previous::containsRow);
                }
                if (!selected.isEmpty()) {
                    hadFilters.add(!range.filters().isEmpty());
                }
                previous = range;
            }
        }
        assertThat(hadFilters).hasSize(2);
    }

    /** Most operands test {@code columnIndex}. */
    private Expression drawPredicate(int columnIndex) {
        ComparisonOperator operator = ComparisonOperator.values()[random.nextInt(ComparisonOperator.values().length)];
        Expression column = new Expression.Column(random.nextInt(10) == 0 ? 1 - columnIndex : columnIndex, type);
        Expression constant = new Expression.Constant(drawValue(), type);
        return switch (random.nextInt(12)) {
            case 0 -> new Expression.Not(drawPredicate(columnIndex));
            case 1 -> new Expression.Or(List.of(drawPredicate(columnIndex), drawPredicate(columnIndex)));
            case 2 -> new Expression.And(List.of(drawPredicate(columnIndex), drawPredicate(columnIndex)));
            case 3 -> type.equals(SqlType.BOOLEAN) && random.nextBoolean() ? column : new Expression.IsNull(column);
            case 4 ->
                new Expression.AnyComparison(
                        operator == ComparisonOperator.NOT_DISTINCT ? ComparisonOperator.EQUAL : operator,
                        column,
                        new Expression.Constant(drawRow(), type.toArrayType()));
            case 5, 6 -> new Expression.Comparison(operator, constant, column);
            default -> new Expression.Comparison(operator, column, constant);
        };
    }

    private Bytes drawBound() {
        Bytes key = KeyCodec.encodeRow(drawRow());
        return random.nextBoolean() ? key : KeyCodec.getPrefixEnd(key);
    }

    private Row drawRow() {
        return Row.of(Stream.generate(this::drawValue).limit(random.nextInt(3)).toArray());
    }

    private Object drawValue() {
        return values.get(random.nextInt(values.size()));
    }
}
