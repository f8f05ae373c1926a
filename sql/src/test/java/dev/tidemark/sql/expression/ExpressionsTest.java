package dev.tidemark.sql.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.function.CastContext;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.function.Functions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ExpressionsTest {
    private static final Functions FUNCTIONS = Functions.BUILT_IN;
    private static final Expression COLUMN = new Expression.Column(0, SqlType.INT4);
    private static final Expression PARAMETER = new Expression.Parameter(0, SqlType.INT4);
    private static final StatementContext CONTEXT =
            new StatementContext(Row.of(0L), 1_000_000, 7, Map.of("timezone", "Asia/Tokyo"));

    @Test
    void failedConstantRaisesOnlyForRowsThatReachIt() {
        Expression quotient = FUNCTIONS.resolveOperator("/", createInteger(1L), PARAMETER);
        Expression bound = ConstantFolder.bindContext(
                new Expression.Case(List.of(new Expression.IsNull(COLUMN)), List.of(quotient), COLUMN), CONTEXT);
        assertThat(Expressions.needsContext(bound)).isFalse();
        assertThat(evaluate(bound, 5L)).isEqualTo(5L);
        assertThatThrownBy(() -> evaluate(bound, null)).hasMessage("division by zero");
    }

    @Test
    void timestampWithoutZoneIsReadInTheZoneOfEachExecution() {
        Expression literal = FUNCTIONS.castExpression(
                new Expression.Constant("1970-01-01 09:00", SqlType.UNKNOWN),
                SqlType.TIMESTAMPTZ,
                CastContext.IMPLICIT);
        assertThat(Expressions.collectSettings(literal))
                .containsExactlyInAnyOrder(Intrinsics.LITERAL_ZONE_SETTING, "timezone");
        assertThat(ConstantFolder.bindContext(literal, CONTEXT))
                .isEqualTo(new Expression.Constant(0L, SqlType.TIMESTAMPTZ));
    }

    @Test
    void randomValuesRepeatForOneRowAndDifferByRowCallSiteAndSeed() {
        Expression call = FUNCTIONS.resolveFunction("gen_random_uuid", List.of());
        Expression first = Expressions.seedVolatileCalls(call, () -> 1, List.of(COLUMN));
        Expression second = Expressions.seedVolatileCalls(call, () -> 2, List.of(COLUMN));
        assertThat(Expressions.isVolatile(call)).isTrue();
        assertThat(evaluate(ConstantFolder.bindContext(first, CONTEXT), 1L)).isEqualTo(evaluate(first, 1L));
        assertThat(Arrays.asList(
                        evaluate(first, 1L),
                        evaluate(first, 2L),
                        evaluate(second, 1L),
                        ExpressionCompiler.compile(first)
                                .evaluate(Row.of(1L), new StatementContext(Row.EMPTY, 0, 0, Map.of()))))
                .doesNotHaveDuplicates();
    }

    @Test
    void rowIdsAscendWithTimeAndOrdinal() {
        Evaluator rowId = ExpressionCompiler.compile(Intrinsics.createRowId(Intrinsics.STATEMENT_START, COLUMN));
        StatementContext later = new StatementContext(Row.EMPTY, CONTEXT.startMicros() + 1, 0, Map.of());
        assertThat(Stream.of(
                                rowId.evaluate(Row.of(1L), CONTEXT),
                                rowId.evaluate(Row.of(256L), CONTEXT),
                                rowId.evaluate(Row.of(1L), later))
                        .map(Bytes.class::cast)
                        .toList())
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void tupleOfAllColumnsReturnsItsInput() {
        Evaluator tuple = ExpressionCompiler.compile(new Expression.Tuple(List.of(COLUMN), SqlType.RECORD));
        Row input = Row.of(1L);
        assertThat(tuple.evaluate(input, CONTEXT)).isSameAs(input);
        assertThat(tuple.evaluate(Row.of(1L, 2L), CONTEXT)).isEqualTo(input);
    }

    /** Covers the hash set of long lists, the specialized integer comparisons and folding, against the general comparison. */
    @Property(tries = 300, seed = "1")
    void inListEqualsDisjunctionOfComparisons(@ForAll("createValues") List<@Nullable Long> values) {
        Long value = values.getFirst();
        List<Expression> elements =
                values.stream().skip(1).map(ExpressionsTest::createInteger).toList();
        Expression disjunction = new Expression.Or(elements.stream()
                .map(element -> FUNCTIONS.resolveOperator("=", element, COLUMN))
                .toList());
        Object expected = evaluate(disjunction, value);
        assertThat(evaluate(FUNCTIONS.resolveInList(COLUMN, elements), value)).isEqualTo(expected);
        assertThat(ConstantFolder.foldConstants(
                        Expressions.substituteColumns(disjunction, List.of(createInteger(value)))))
                .isEqualTo(new Expression.Constant(expected, SqlType.BOOLEAN));
    }

    @Property(tries = 300, seed = "1")
    void specializedComparisonEqualsGeneralOne(
            @ForAll ComparisonOperator operator, @ForAll("createValues") List<@Nullable Long> values) {
        Expression bound = createInteger(values.getLast());
        assertThat(evaluate(new Expression.Comparison(operator, COLUMN, bound), values.getFirst()))
                .isEqualTo(
                        evaluate(new Expression.Comparison(operator, createInteger(values.getFirst()), bound), null));
    }

    @Provide
    Arbitrary<List<Long>> createValues() {
        return Arbitraries.longs()
                .between(0, 20)
                .injectNull(0.1)
                .list()
                .ofMinSize(2)
                .ofMaxSize(16);
    }

    private static Expression createInteger(@Nullable Long value) {
        return new Expression.Constant(value, SqlType.INT4);
    }

    private static @Nullable Object evaluate(Expression expression, @Nullable Long columnValue) {
        return ExpressionCompiler.compile(expression).evaluate(Row.of(new Object[] {columnValue}), CONTEXT);
    }
}
