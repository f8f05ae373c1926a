package dev.tidemark.sql.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.value.DateTimes;
import dev.tidemark.sql.value.TypeNames;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FunctionsTest {
    private final Map<Integer, SqlType> parameterTypes = new HashMap<>();
    private final Functions functions = new Functions(_ -> Catalog.INITIAL, parameterTypes::put);

    @ParameterizedTest
    @CsvSource({
        "int2, int8",
        "int8, int4",
        "varchar, text",
        "float4, float8",
        "numeric, int4",
        "timestamptz, date",
        "uuid, unknown",
        "varchar, unknown"
    })
    void comparisonLeavesTheColumnUncast(String columnType, String parameterType) {
        Expression column = new Expression.Column(0, TypeNames.resolveType(columnType, List.of()));
        Expression parameter = new Expression.Parameter(0, TypeNames.resolveType(parameterType, List.of()));
        assertThat(Expressions.getChildren(functions.resolveOperator("<", column, parameter))
                        .getFirst())
                .isEqualTo(column);
        assertThat(Expressions.getChildren(functions.resolveInList(column, List.of(parameter, parameter)))
                        .getFirst())
                .isEqualTo(column);
    }

    /** The zones skip or repeat an hour, midnight, or a whole day at these instants. */
    @ParameterizedTest
    @CsvSource({
        "America/New_York, 2024-03-10T07:00:00Z",
        "America/Havana, 2024-11-03T05:00:00Z",
        "Pacific/Apia, 2011-12-30T10:00:00Z"
    })
    void indexBoundsDoNotChangeComparisonsAcrossZoneTransitions(String zone, Instant transition) {
        Random random = new Random(1);
        LongSupplier generateMicros =
                () -> (transition.getEpochSecond() + 1800L * random.nextInt(-60, 60)) * DateTimes.MICROS_PER_SECOND;
        for (int trial = 0; trial < 5000; trial++) {
            boolean isDate = random.nextBoolean();
            List<Expression> operands = Arrays.asList(
                    new Expression.Column(0, isDate ? SqlType.DATE : SqlType.TIMESTAMP),
                    new Expression.Parameter(0, SqlType.TIMESTAMPTZ));
            Collections.shuffle(operands, random);
            List<Expression> conjuncts = Expressions.splitConjuncts(functions.resolveOperator(
                    List.of("<", "<=", "=", ">=", ">").get(trial % 5), operands.getFirst(), operands.getLast()));
            assertThat(Expressions.getChildren(conjuncts.getFirst()).getFirst()).isInstanceOf(Expression.Column.class);
            Row row = Row.of(isDate ? DateTimes.toDate(generateMicros.getAsLong()) : generateMicros.getAsLong());
            StatementContext context =
                    new StatementContext(Row.of(generateMicros.getAsLong()), 0, 0, Map.of("timezone", zone));
            assertThat(ExpressionCompiler.compile(Expressions.combineConjuncts(conjuncts))
                            .evaluate(row, context))
                    .isEqualTo(ExpressionCompiler.compile(conjuncts.getLast()).evaluate(row, context));
        }
    }

    @Test
    void untypedParametersTakeTheTypesOfTheirContexts() {
        Expression column = new Expression.Column(0, SqlType.INT8);
        functions.resolveOperator("+", column, createParameter(0));
        functions.resolveQuantifiedOperator("=", column, createParameter(1), false);
        functions.resolveFunction("lower", List.of(createParameter(2)));
        functions.castExpression(
                createParameter(3), TypeNames.resolveType("numeric", List.of(5, 2)), CastContext.ASSIGNMENT);
        assertThat(parameterTypes)
                .isEqualTo(Map.of(0, SqlType.INT8, 1, SqlType.INT8.toArrayType(), 2, SqlType.TEXT, 3, SqlType.NUMERIC));
    }

    @Test
    void assignmentRefusesTextThatAnExplicitCastTruncates() {
        SqlType type = TypeNames.resolveType("varchar", List.of(2));
        assertThat(evaluate(functions.castExpression(createLiteral("abc"), type, CastContext.EXPLICIT)))
                .isEqualTo("ab");
        assertThat(evaluate(functions.castExpression(createLiteral("a   "), type, CastContext.ASSIGNMENT)))
                .isEqualTo("a ");
        assertThatThrownBy(() -> evaluate(functions.castExpression(createLiteral("abc"), type, CastContext.ASSIGNMENT)))
                .hasMessage("value too long for type character varying(2)");
    }

    @Test
    void seriesEndsAtTheLargestInteger() {
        ResolvedCall call = functions.resolveSetFunction(
                "generate_series", Collections.nCopies(3, new Expression.Column(0, SqlType.INT8)));
        assertThat(SetFunctions.getFunction(call.function())
                        .generateRows(Row.of(Long.MAX_VALUE - 3, Long.MAX_VALUE, 2L)))
                .toIterable()
                .containsExactly(Row.of(Long.MAX_VALUE - 3), Row.of(Long.MAX_VALUE - 1));
    }

    /** A matcher that backtracks without bound would not return from these. */
    @Test
    void ambiguousPatternsTerminate() {
        Expression text = createLiteral("a".repeat(2000));
        assertThat(evaluate(functions.resolveOperator("~~", text, createLiteral("%a".repeat(100) + "b"))))
                .isEqualTo(false);
        assertThat(evaluate(functions.resolveOperator("~", text, createLiteral("(a+)+b"))))
                .isEqualTo(false);
    }

    @Test
    void oversizedInputsAndResultsAreRefused() {
        assertThatThrownBy(() -> evaluate(
                        functions.resolveOperator("~", createLiteral("a"), createLiteral("((a{200}){200}){200}"))))
                .hasMessageContaining("too complex");
        assertThatThrownBy(() -> evaluate(
                        functions.resolveFunction("repeat", List.of(createLiteral("ab"), createLiteral("2000000000")))))
                .hasMessageContaining("exceeds the limit");
        assertThatThrownBy(() -> functions.castExpression(
                        createLiteral("[".repeat(100_000)), SqlType.JSONB, CastContext.EXPLICIT))
                .hasMessageContaining("exceeds a limit");
        assertThatThrownBy(() ->
                        functions.castExpression(createLiteral("1e999999999"), SqlType.NUMERIC, CastContext.EXPLICIT))
                .hasMessage("value overflows numeric format");
    }

    private static Expression createParameter(int index) {
        return new Expression.Parameter(index, SqlType.UNKNOWN);
    }

    private static Expression createLiteral(String text) {
        return new Expression.Constant(text, SqlType.UNKNOWN);
    }

    private static @Nullable Object evaluate(Expression expression) {
        return ExpressionCompiler.compile(expression).evaluate(Row.EMPTY, StatementContext.EMPTY);
    }
}
