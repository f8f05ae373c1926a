package dev.tidemark.sql.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Jsonb;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.logical.PlanningContext;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A call that takes more than linear time ends with its budget or its statement, even if it was compiled without a budget. */
class CostlyFunctionTest {
    private static final SqlType ARRAY = SqlType.INT8.toArrayType();
    private static final SqlType JSONB = SqlType.of(TypeKind.JSONB);

    static Stream<Named<Supplier<Object>>> listCostlyCalls() {
        Row numbers = Row.of(LongStream.range(0, 4000).boxed().toArray());
        Jsonb document = new Jsonb(LongStream.range(0, 1000).boxed().toList().toString());
        Evaluator cast = ExpressionCompiler.compile(
                Functions.BUILT_IN.castExpression(new Expression.Column(0, SqlType.TEXT), JSONB, CastContext.EXPLICIT));
        return Stream.of(
                Named.of("array containment", compileOperator("@>", ARRAY, numbers, numbers)),
                Named.of("jsonb containment", compileOperator("@>", JSONB, document, document)),
                Named.of("LIKE", compileOperator("~~", SqlType.TEXT, "a".repeat(5000), "%" + "a".repeat(2000) + "b")),
                Named.of("pattern", compileOperator("~", SqlType.TEXT, "", "[\\w!][\\w#][\\w%][\\w&][\\w,][\\w;]")),
                Named.of("match", compileOperator("~", SqlType.TEXT, "a".repeat(100_000), "a+b")),
                Named.of(
                        "planning",
                        () -> new PlanningContext().createColumns(Collections.nCopies(200_000, SqlType.INT4))),
                Named.of("exponent", () -> cast.evaluate(Row.of("[1e130000]"), StatementContext.EMPTY)));
    }

    @ParameterizedTest
    @MethodSource("listCostlyCalls")
    void costlyCallExhaustsTheActiveBudget(Supplier<Object> call) {
        assertThatThrownBy(() -> new WorkBudget(100_000).run(call)).isInstanceOf(WorkBudget.ExhaustedException.class);
    }

    @ParameterizedTest
    @MethodSource("listCostlyCalls")
    void costlyCallEndsWithItsStatement(Supplier<Object> call) {
        Cancellation cancellation = new Cancellation();
        cancellation.cancel(SqlError.of(SqlState.QUERY_CANCELED, "cancelled"));
        try (MemoryContext memory = new MemoryPool(64 << 20).openContext(() -> cancellation, 0)) {
            assertThatThrownBy(() -> memory.call(call::get)).hasMessage("cancelled");
        }
    }

    @Test
    void longArraysAreComparedLikeShortOnes() {
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            int valueCount = 1 + random.nextInt(random.nextBoolean() ? 10 : 1000);
            Supplier<List<Long>> generator = () ->
                    Arrays.asList(Stream.generate(() -> random.nextInt(100) == 0 ? null : random.nextLong(valueCount))
                            .limit(random.nextInt(40))
                            .toArray(Long[]::new));
            List<Long> left = generator.get();
            List<Long> right = generator.get();
            Row leftArray = Row.of(left.toArray());
            Row rightArray = Row.of(right.toArray());

            assertThat(compileOperator("@>", ARRAY, leftArray, rightArray).get())
                    .isEqualTo(!right.contains(null) && left.containsAll(right));
            assertThat(compileOperator("&&", ARRAY, leftArray, rightArray).get())
                    .isEqualTo(left.stream().anyMatch(value -> value != null && right.contains(value)));
        }
    }

    @Test
    void patternWithManyClassesMatchesLikeOneWithFewAndCompilesCheaply() {
        Random random = new Random(1);
        int[] symbols = "aZ_ 1-éЖ٣\u2003語Ａ😀𝒜".codePoints().toArray();
        for (String member : List.of("\\w", "\\W", "[\\W]", "[[:upper:]]", "[^[:alpha:]]", "[[:lower:]\\S]")) {
            String pattern = "^" + member + "$";
            String repeatedPattern = String.join("|", Collections.nCopies(13, pattern));
            for (int count = 0; count < 30; count++) {
                String text = Character.toString(symbols[random.nextInt(symbols.length)]);
                assertThat(compileOperator("~", SqlType.TEXT, text, repeatedPattern)
                                .get())
                        .as("%s ~ %s", text, pattern)
                        .isEqualTo(compileOperator("~", SqlType.TEXT, text, pattern)
                                .get());
            }
        }
        assertThat(new WorkBudget(1_000_000).run(compileOperator("~", SqlType.TEXT, "a word", "\\w*word|".repeat(100))))
                .isEqualTo(true);
    }

    @Test
    void patternsThatExceedTheCacheAreNotCompiledForEachRow() {
        WorkBudget budget = new WorkBudget(5_000_000);
        for (int row = 0; row < 3000; row++) {
            String pattern = "\\w+ \\w+ \\w+ " + row % 1000 + "$";

            assertThat(budget.run(compileOperator("~", SqlType.TEXT, "un été chaud 17", pattern)))
                    .isEqualTo(row % 1000 == 17);
        }
    }

    @Test
    void matchesAreEqualBeforeAndAfterTheSearchPatternIsCompiled() {
        String text = "-".repeat(1000) + "rené@host.example";
        for (int row = 0; row < 200; row++) {
            RegexMatcher matcher = RegularExpressions.createMatcher(text, "(\\w+)@\\w+", "");

            assertThat(matcher.findNext()).isTrue();
            assertThat(matcher.getGroup(0)).isEqualTo("rené@host");
            assertThat(matcher.getGroup(1)).isEqualTo("rené");
            assertThat(matcher.findNext()).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"^(a|a.*b)*$, a, 40000", "^(a|a.*b)+$, a, 40000", "'^([a-z]+-?){0,250}$', abcdefgh-, 250"})
    void repeatedGroupIsCapturedInLinearWork(String pattern, String repetition, int repetitionCount) {
        RegexMatcher matcher = RegularExpressions.createMatcher(repetition.repeat(repetitionCount), pattern, "");

        assertThat(matcher.findNext()).isTrue();
        assertThat(new WorkBudget(20_000_000).run(() -> repetition.equals(matcher.getGroup(1))))
                .isTrue();
    }

    private static Supplier<Object> compileOperator(String name, SqlType type, Object left, Object right) {
        Evaluator evaluator = ExpressionCompiler.compile(Functions.BUILT_IN.resolveOperator(
                name, new Expression.Column(0, type), new Expression.Column(1, type)));
        return () -> evaluator.evaluate(Row.of(left, right), StatementContext.EMPTY);
    }
}
