package dev.tidemark.systemtests.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.CastContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.value.Texts;
import dev.tidemark.sql.value.TimeZones;
import dev.tidemark.sql.value.TypeNames;
import dev.tidemark.sql.value.ValueFormats;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions in PostgreSQL and in Tidemark's evaluator, and collects those whose type, text or SQLSTATE differs. */
final class ExpressionOracle implements AutoCloseable {
    /** A zone with daylight saving time and a historical offset that has seconds. */
    static final String TIME_ZONE = "America/New_York";

    private static final StatementContext CONTEXT =
            new StatementContext(Row.EMPTY, 0, 0, Map.of("timezone", TIME_ZONE));
    private static final String ERROR_PREFIX = "error ";

    private final Connection connection;
    private final List<String> differences = new ArrayList<>();
    private int valueCount;

    /** An expression as SQL text, and as a supplier of its bound form, which may throw. */
    record Term(String sql, Supplier<Expression> binder) {
        static Term createLiteral(@Nullable String text) {
            return new Term(
                    text == null ? "NULL" : Texts.quoteLiteral(text),
                    () -> new Expression.Constant(text, SqlType.UNKNOWN));
        }

        /** {@code name} is an operator or a function. */
        static Term createCall(String name, List<Term> arguments) {
            boolean isFunction = Character.isLetter(name.charAt(0));
            String quotedName = Set.of("greatest", "least", "nullif").contains(name) ? name : '"' + name + '"';
            String sql = isFunction
                    ? arguments.stream().map(Term::sql).collect(Collectors.joining(", ", quotedName + "(", ")"))
                    : "(" + (arguments.size() == 1 ? "" : arguments.getFirst().sql) + " " + name + " "
                            + arguments.getLast().sql + ")";
            return new Term(sql, () -> {
                List<Expression> operands = arguments.stream()
                        .map(argument -> argument.binder.get())
                        .toList();
                if (isFunction) {
                    return Functions.BUILT_IN.resolveFunction(name, operands);
                }
                return operands.size() == 1
                        ? Functions.BUILT_IN.resolvePrefixOperator(name, operands.getFirst())
                        : Functions.BUILT_IN.resolveOperator(name, operands.getFirst(), operands.getLast());
            });
        }

        Term castTo(String typeName, Integer... modifiers) {
            String suffix = modifiers.length == 0
                    ? ""
                    : Stream.of(modifiers).map(String::valueOf).collect(Collectors.joining(",", "(", ")"));
            return new Term(
                    sql + "::" + typeName + suffix,
                    () -> Functions.BUILT_IN.castExpression(
                            binder.get(), TypeNames.resolveType(typeName, List.of(modifiers)), CastContext.EXPLICIT));
        }
    }

    ExpressionOracle() throws SQLException {
        connection =
                DriverManager.getConnection(PostgresServer.getShared().createDatabase() + "&preferQueryMode=simple");
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET timezone = '" + TIME_ZONE + "'");
        }
    }

    Connection getConnection() {
        return connection;
    }

    /** A refusal with 0A000 is not a difference; {@link #assertAgreement} requires that values were compared too. */
    void compareTerm(Term term) {
        compareTerm(term, String::equals);
    }

    /** {@code isEquivalent} receives PostgreSQL's outcome and then Tidemark's. */
    void compareTerm(Term term, BiPredicate<String, String> isEquivalent) {
        String expected = evaluateInPostgres(term.sql());
        String actual = evaluateInTidemark(term);
        if (!isEquivalent.test(expected, actual)
                && !actual.equals(ERROR_PREFIX + SqlState.FEATURE_NOT_SUPPORTED.getCode())) {
            differences.add(term.sql() + " => expected <" + expected + "> but was <" + actual + ">");
        } else if (!isError(actual)) {
            valueCount++;
        }
    }

    static boolean isError(String outcome) {
        return outcome.startsWith(ERROR_PREFIX);
    }

    /** Checks and forgets the comparisons so far. */
    void assertAgreement() {
        List<String> found = List.copyOf(differences);
        int comparedCount = valueCount;
        differences.clear();
        valueCount = 0;
        assertThat(found).isEmpty();
        assertThat(comparedCount).as("values compared").isPositive();
    }

    static @Nullable Object evaluateExpression(Expression expression) {
        return ExpressionCompiler.compile(expression).evaluate(Row.EMPTY, CONTEXT);
    }

    private String evaluateInPostgres(String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            ResultSet result =
                    statement.executeQuery("SELECT pg_typeof(v)::text, v FROM (SELECT " + sql + " AS v) AS s");
            result.next();
            return result.getString(1) + " " + result.getString(2);
        } catch (SQLException e) {
            return ERROR_PREFIX + e.getSQLState();
        }
    }

    private static String evaluateInTidemark(Term term) {
        try {
            Expression expression = term.binder().get();
            Object value = evaluateExpression(expression);
            return expression.type().withoutModifiers() + " "
                    + (value == null
                            ? null
                            : ValueFormats.formatText(value, expression.type(), TimeZones.getZone(TIME_ZONE)));
        } catch (SqlException e) {
            return ERROR_PREFIX + e.getState().getCode();
        } catch (RuntimeException e) {
            return e.toString();
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
