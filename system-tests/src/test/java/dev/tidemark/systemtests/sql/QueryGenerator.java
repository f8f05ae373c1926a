package dev.tidemark.systemtests.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates random queries whose results do not depend on the plan: no expression can fail, and every LIMIT has a total order.
 * Each relation has the integer columns {@code id}, {@code x} and {@code y}, and the text column {@code s}.
 */
final class QueryGenerator {
    private static final List<String> INTEGER_COLUMNS = List.of("id", "x", "y");

    private final SplittableRandom random;
    private final List<String> relationNames;
    private final EvaluationGenerator evaluations = new EvaluationGenerator(this);
    private int nextAliasNumber;
    private boolean mayBeVolatile = true;

    /** The expressions that are valid at one place in a query. */
    record Scope(List<String> integers, List<String> texts) {
        static final Scope EMPTY = new Scope(List.of(), List.of());

        static Scope of(String alias) {
            return new Scope(
                    INTEGER_COLUMNS.stream().map(column -> alias + "." + column).toList(), List.of(alias + ".s"));
        }

        Scope plus(Scope other) {
            return new Scope(
                    Stream.concat(integers.stream(), other.integers.stream()).toList(),
                    Stream.concat(texts.stream(), other.texts.stream()).toList());
        }
    }

    /** A FROM item and its columns. */
    record Source(String text, Scope scope) {}

    /** {@code relationNames} may grow later. */
    QueryGenerator(SplittableRandom random, List<String> relationNames) {
        this.random = random;
        this.relationNames = relationNames;
    }

    @SafeVarargs
    final <T> T choose(T... options) {
        return options[random.nextInt(options.length)];
    }

    <T> T chooseFrom(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    int chooseIndex(int count) {
        return random.nextInt(count);
    }

    /** Returns a query without volatile functions, which a materialized view cannot have. */
    String generateViewQuery() {
        mayBeVolatile = false;
        String query = generateQuery(Scope.EMPTY, choose(1, 1, 2));
        mayBeVolatile = true;
        return query;
    }

    boolean isChosen(int percent) {
        return random.nextInt(100) < percent;
    }

    String createAlias() {
        return "t" + nextAliasNumber++;
    }

    String generateIntegerLiteral() {
        return isChosen(12) ? "NULL::int" : String.valueOf(random.nextInt(7));
    }

    String generateTextLiteral() {
        return choose("'a'", "'b'", "'ab'", "''", "'B'", "NULL::text");
    }

    String generateQuery(Scope outer, int depth) {
        int choice = depth <= 0 ? 0 : random.nextInt(15);
        return switch (choice) {
            case 8, 9 ->
                "(%s) %s (%s)"
                        .formatted(
                                generateQuery(outer, depth - 1),
                                choose(
                                        "UNION",
                                        "UNION ALL",
                                        "UNION ALL",
                                        "INTERSECT",
                                        "INTERSECT ALL",
                                        "EXCEPT",
                                        "EXCEPT ALL"),
                                generateQuery(outer, depth - 1));
            case 10, 11 ->
                generateSelect(outer, depth) + generateTotalOrder() + " LIMIT " + random.nextInt(4)
                        + (isChosen(30) ? " OFFSET " + random.nextInt(3) : "");
            case 12 -> {
                String name = createAlias();
                String definition = generateQuery(outer, depth - 1);
                relationNames.addAll(List.of(name, name, name));
                String body = generateSelect(outer, depth - 1);
                relationNames.removeIf(name::equals);
                yield "WITH %s AS (%s) %s".formatted(name, definition, body);
            }
            case 13 -> {
                Source source = generateFrom(outer, depth - 1);
                yield "SELECT DISTINCT ON (2) %s FROM %s ORDER BY 2, 1 DESC, 3, 4"
                        .formatted(generateSelectList(source.scope(), 0), source.text());
            }
            case 7 -> generateWindowSelect(outer, depth - 1);
            case 14 -> generateNumberedSelect(outer, depth - 1);
            default -> generateSelect(outer, depth);
        };
    }

    /** Only functions that give peers the same value occur, so the result does not depend on how ties are ordered. */
    private String generateWindowSelect(Scope outer, int depth) {
        Source source = generateFrom(outer, depth);
        Scope own = source.scope();
        Supplier<String> call = () -> "(%s OVER (%s %s))::bigint"
                .formatted(
                        choose(
                                        "rank()",
                                        "dense_rank()",
                                        "count(*)",
                                        "count(#)",
                                        "sum(#)",
                                        "max(#)",
                                        "min(#) FILTER (WHERE # > 2)")
                                .replace("#", generateInteger(own.plus(outer), 0)),
                        isChosen(70) ? "PARTITION BY " + chooseFrom(own.integers()) : "",
                        isChosen(70)
                                ? "ORDER BY " + chooseFrom(own.integers()) + choose("", " DESC", " NULLS FIRST")
                                : "");
        return "SELECT %s AS id, %s AS x, %s AS y, %s::text AS s FROM %s%s"
                .formatted(
                        generateInteger(own, depth),
                        call.get(),
                        isChosen(50) ? call.get() : generateInteger(own, 0),
                        generateText(own),
                        source.text(),
                        generateWhere(own, outer, depth));
    }

    /** Passes the columns of one relation through a window, whose order separates all rows that differ. */
    private String generateNumberedSelect(Scope outer, int depth) {
        String alias = createAlias();
        Scope own = Scope.of(alias);
        return "SELECT id, x, y, s::text FROM (SELECT *, %s OVER (PARTITION BY %s ORDER BY x DESC, id, y, s) AS n FROM %s %s%s) %s WHERE n %s"
                .formatted(
                        choose("row_number()", "lag(x)", "lead(id, 1, 1)", "first_value(y)", "last_value(y)"),
                        chooseFrom(own.integers()),
                        chooseFrom(relationNames),
                        alias,
                        generateWhere(own, outer, depth),
                        createAlias(),
                        choose("= 1", "<= 2", "> 1"));
    }

    String generateTotalOrder() {
        return Stream.of(choose("1234", "2314", "4321", "3142").split(""))
                .map(position -> position + choose("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"))
                .collect(Collectors.joining(", ", " ORDER BY ", ""));
    }

    private String generateSelect(Scope outer, int depth) {
        Source source = generateFrom(outer, depth);
        String from = " FROM " + source.text() + generateWhere(source.scope(), outer, depth);
        if (isChosen(70)) {
            return "SELECT " + (isChosen(15) ? "DISTINCT " : "")
                    + generateSelectList(isChosen(25) ? source.scope().plus(outer) : source.scope(), depth) + from;
        }
        List<String> keys = IntStream.range(0, random.nextInt(3))
                .mapToObj(_ -> chooseFrom(source.scope().integers()))
                .toList();
        List<String> aggregates = Stream.generate(() ->
                        isChosen(8) ? generateOuterAggregate(source.scope()) : generateAggregate(source.scope(), outer))
                .limit(3)
                .toList();
        Scope grouped = new Scope(
                Stream.concat(keys.stream(), aggregates.stream()).toList(),
                List.of(choose("min", "max") + "(" + chooseFrom(source.scope().texts()) + ")"));
        // A subquery here may read the keys but not the aggregates, which would belong to an outer query.
        String having = !isChosen(35)
                ? ""
                : " HAVING "
                        + (isChosen(70)
                                ? generatePredicate(grouped, 0)
                                : generatePredicate(new Scope(keys, List.of()), depth));
        return "SELECT " + generateSelectList(grouped, 0) + from
                + (keys.isEmpty() ? " GROUP BY ()" : " GROUP BY " + String.join(", ", keys)) + having;
    }

    private String generateSelectList(Scope scope, int depth) {
        return INTEGER_COLUMNS.stream()
                        .map(name -> generateInteger(scope, depth) + " AS " + name)
                        .collect(Collectors.joining(", "))
                + ", " + generateText(scope) + "::text AS s";
    }

    private String generateAggregate(Scope scope, Scope outer) {
        String argument =
                chooseFrom(scope.integers()) + (isChosen(20) ? " + " + generateInteger(scope.plus(outer), 0) : "");
        String call = isChosen(20)
                ? "count(*)"
                : choose("count", "sum", "min", "max", "avg") + "(" + (isChosen(15) ? "DISTINCT " : "") + argument
                        + ")";
        return "(" + call + (isChosen(15) ? " FILTER (WHERE " + generateComparison(scope, scope) + ")" : "")
                + ")::bigint";
    }

    /** Returns a subquery with an aggregate that belongs to the query of {@code scope}. */
    private String generateOuterAggregate(Scope scope) {
        return choose(
                                "(SELECT sum(# + (SELECT 1)))",
                                "(SELECT max((SELECT #)))",
                                "(SELECT min(#))",
                                "(SELECT count(*) FILTER (WHERE EXISTS (SELECT FROM keyed k WHERE k.x = #)))")
                        .replace("#", chooseFrom(scope.integers()))
                + "::bigint";
    }

    String generateWhere(Scope own, Scope outer, int depth) {
        List<String> conjuncts = new ArrayList<>();
        while (!outer.integers().isEmpty() && isChosen(conjuncts.isEmpty() ? 75 : 20)) {
            conjuncts.add(generateComparison(own, outer));
        }
        while (isChosen(conjuncts.isEmpty() ? 65 : 25)) {
            conjuncts.add(generatePredicate(isChosen(25) ? own.plus(outer) : own, depth));
        }
        return conjuncts.isEmpty() ? "" : " WHERE " + String.join(" AND ", conjuncts);
    }

    Source generateFrom(Scope outer, int depth) {
        Source left = generateItem(outer, depth);
        for (int count = 0; count < 2 && depth > 0 && isChosen(35); count++) {
            String kind = choose("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
            boolean isLateral = (kind.equals("JOIN") || kind.equals("LEFT JOIN")) && isChosen(25);
            Source right = isLateral
                    ? generateDerivedTable("LATERAL ", left.scope().plus(outer), depth)
                    : isChosen(12) ? generateNestedJoin(outer) : generateItem(outer, depth);
            Scope both = left.scope().plus(right.scope());
            String condition = kind.equals("FULL JOIN")
                    ? chooseFrom(left.scope().integers()) + " = "
                            + chooseFrom(right.scope().integers())
                    : isLateral && isChosen(50) ? "true" : generateComparison(left.scope(), right.scope());
            String residual = isChosen(30)
                    ? " AND "
                            + (kind.equals("FULL JOIN")
                                    ? generateComparison(both, both)
                                    : generatePredicate(both.plus(outer), depth - 1))
                    : "";
            left = new Source("%s %s %s ON %s%s".formatted(left.text(), kind, right.text(), condition, residual), both);
        }
        return left;
    }

    private Source generateNestedJoin(Scope outer) {
        Source left = generateItem(outer, 0);
        Source right = generateItem(outer, 0);
        return new Source(
                "(%s %s %s ON %s)"
                        .formatted(
                                left.text(),
                                choose("JOIN", "LEFT JOIN"),
                                right.text(),
                                generateComparison(left.scope(), right.scope())),
                left.scope().plus(right.scope()));
    }

    private Source generateItem(Scope outer, int depth) {
        if (depth > 0 && isChosen(25)) {
            return generateDerivedTable("", outer, depth);
        }
        String alias = createAlias();
        if (isChosen(7)) {
            String rows = Stream.generate(() -> "(%s, %s, %s, %s)"
                            .formatted(
                                    generateInteger(outer, 0),
                                    generateIntegerLiteral(),
                                    generateIntegerLiteral(),
                                    generateTextLiteral()))
                    .limit(1 + random.nextInt(3))
                    .collect(Collectors.joining(", "));
            return new Source("(VALUES %s) %s (id, x, y, s)".formatted(rows, alias), Scope.of(alias));
        }
        if (isChosen(8)) {
            // The added columns have values that are equal but differ.
            return new Source(
                    "(SELECT *, round(x %% 2, y::int %% 3) AS amount, CASE WHEN y > 2 THEN interval '1 mon' ELSE '30 days' END AS span FROM %s %s) %s"
                            .formatted(chooseFrom(relationNames), createAlias(), alias),
                    Scope.of(alias)
                            .plus(new Scope(
                                    List.of(
                                            "length(%s.amount::text)".formatted(alias),
                                            "extract(month FROM %s.span)::int".formatted(alias)),
                                    List.of())));
        }
        List<String> wholeRowIntegers = isChosen(8)
                ? List.of(
                        "(to_jsonb(%s) ->> 'x')::int".formatted(alias), "(to_jsonb(%s) IS NULL)::int".formatted(alias))
                : List.of();
        return new Source(
                chooseFrom(relationNames) + " " + alias, Scope.of(alias).plus(new Scope(wholeRowIntegers, List.of())));
    }

    private Source generateDerivedTable(String prefix, Scope outer, int depth) {
        String alias = createAlias();
        return new Source("%s(%s) %s".formatted(prefix, generateQuery(outer, depth - 1), alias), Scope.of(alias));
    }

    String generateComparison(Scope left, Scope right) {
        return chooseFrom(left.integers())
                + (isChosen(10) ? " + 1" : "")
                + choose(" = ", " = ", " = ", " = ", " = ", " < ", " >= ", " <> ", " IS NOT DISTINCT FROM ")
                + chooseFrom(right.integers());
    }

    String generatePredicate(Scope scope, int depth) {
        String not = isChosen(35) ? "NOT " : "";
        String operator = choose("=", "=", "<", "<=", ">", ">=", "<>");
        String operand = generateInteger(scope, 0);
        return "("
                + switch (random.nextInt(depth > 0 ? 20 : 12)) {
                    case 0, 1, 2 -> operand + " " + operator + " " + generateIntegerLiteral();
                    case 3 -> generateInteger(scope, depth) + " " + operator + " " + generateInteger(scope, depth);
                    case 4 -> operand + " IS " + not + "NULL";
                    case 5 ->
                        "%s %sIN (%s, %s, %s)"
                                .formatted(
                                        operand,
                                        not,
                                        generateIntegerLiteral(),
                                        generateIntegerLiteral(),
                                        generateInteger(scope, 0));
                    case 6 ->
                        "%s %sBETWEEN %s AND %s"
                                .formatted(operand, not, generateIntegerLiteral(), generateIntegerLiteral());
                    case 7 ->
                        generateText(scope) + " " + choose(operator, not + "LIKE") + " "
                                + (isChosen(50) ? generateTextLiteral() : choose("'a%'", "'a_'", "'%b'"));
                    case 8 ->
                        "(%s, %s) %s (%s, %s)"
                                .formatted(
                                        operand,
                                        generateInteger(scope, 0),
                                        operator,
                                        generateIntegerLiteral(),
                                        generateInteger(scope, 0));
                    case 9, 10 ->
                        not
                                + generatePredicate(scope, depth - 1)
                                + choose(" OR ", " OR ", " AND ")
                                + generatePredicate(scope, depth);
                    case 11 -> generatePredicate(scope, depth) + " IS " + not + choose("TRUE", "FALSE", "UNKNOWN");
                    case 12, 13, 14 -> not + "EXISTS (" + generateQuery(scope, depth - 1) + ")";
                    case 15, 16, 17 -> operand + " " + not + "IN " + generateColumnSubquery(scope, depth, 1);
                    case 18 ->
                        operand + " " + operator + choose(" ANY ", " ALL ") + generateColumnSubquery(scope, depth, 1);
                    default ->
                        "(%s, %s) %sIN %s"
                                .formatted(
                                        operand,
                                        generateInteger(scope, 0),
                                        not,
                                        generateColumnSubquery(scope, depth, 2));
                }
                + ")";
    }

    private String generateColumnSubquery(Scope outer, int depth, int width) {
        Scope visible = isChosen(50) ? outer : Scope.EMPTY;
        Source source = generateFrom(visible, depth - 1);
        return "(SELECT "
                + Stream.generate(() -> generateInteger(source.scope(), 0))
                        .limit(width)
                        .collect(Collectors.joining(", "))
                + " FROM " + source.text() + generateWhere(source.scope(), visible, depth - 1) + ")";
    }

    String generateInteger(Scope scope, int depth) {
        if (scope.integers().isEmpty()) {
            return generateIntegerLiteral();
        }
        String column = chooseFrom(scope.integers());
        return switch (random.nextInt(depth > 0 ? 24 : 18)) {
            case 0 -> generateIntegerLiteral();
            case 1 -> "(" + column + choose(" + ", " - ") + generateInteger(scope, depth) + ")";
            case 2 -> "(" + column + " % 3)";
            case 3 ->
                choose("coalesce", "nullif", "greatest") + "(" + column + ", " + generateInteger(scope, depth) + ")";
            case 4 ->
                "CASE WHEN %s THEN %s ELSE %s END"
                        .formatted(generatePredicate(scope, depth), column, generateIntegerLiteral());
            case 18, 19, 20 -> generateScalarSubquery(scope, depth - 1);
            case 21 -> generatePredicate(scope, depth) + "::int";
            case 22, 23 -> evaluations.generateSubquery(scope, depth - 1, mayBeVolatile);
            default -> column;
        };
    }

    private String generateScalarSubquery(Scope outer, int depth) {
        if (isChosen(20)) {
            String alias = createAlias();
            return "(SELECT %s FROM keyed %s WHERE %s.id = %s)"
                    .formatted(
                            generateInteger(Scope.of(alias).plus(outer), 0),
                            alias,
                            alias,
                            chooseFrom(outer.integers()));
        }
        Source source = generateFrom(outer, depth);
        String from = " FROM " + source.text() + generateWhere(source.scope(), outer, depth);
        return isChosen(65)
                ? "(SELECT " + generateAggregate(source.scope(), outer) + from + ")"
                : "(SELECT " + generateInteger(source.scope(), 0) + from + " ORDER BY 1" + choose("", " DESC")
                        + " LIMIT 1)";
    }

    String generateText(Scope scope) {
        if (scope.texts().isEmpty() || isChosen(10)) {
            return generateTextLiteral();
        }
        String column = chooseFrom(scope.texts());
        return isChosen(80)
                ? column
                : choose("lower(%s)", "coalesce(%s, 'b')", "left(%s || 'a', 2)").formatted(column);
    }
}
