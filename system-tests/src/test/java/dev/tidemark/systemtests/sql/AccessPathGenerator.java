package dev.tidemark.systemtests.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates statements that have several access paths or can stop reading early, over tables that exceed the slack of a LIMIT. */
final class AccessPathGenerator {
    private static final List<String> JOB_COLUMNS = List.of("state", "van", "priority", "due", "urgent");
    private static final List<String> INDEX_PREDICATES = List.of(
            "state = 'ready'",
            "state <> 'done'",
            "state IN ('ready', 'held')",
            "van IS NULL",
            "priority IS NOT NULL",
            "urgent",
            "NOT urgent AND due < 150");

    private final SplittableRandom random;

    AccessPathGenerator(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns statements that PostgreSQL must run with plain views in place of the materialized ones. */
    List<String> generateSchema() {
        List<String> statements = new ArrayList<>(
                List.of(
                        "CREATE TABLE jobs (id int PRIMARY KEY, state text NOT NULL, van int, priority int, due int NOT NULL, urgent boolean, cost int NOT NULL)",
                        "CREATE TABLE pings (van int, tick int, speed int, PRIMARY KEY (van, tick))",
                        "CREATE TABLE vans (id int PRIMARY KEY, depot int, since int)",
                        "CREATE INDEX ON jobs (van, due)",
                        "CREATE INDEX ON pings (van, speed)",
                        """
                INSERT INTO jobs SELECT n, CASE n % 11 WHEN 0 THEN 'ready' WHEN 1 THEN 'held' ELSE 'done' END, nullif(n * 7 % 23, 5),
                  nullif(n % 4, 3), n * 37 % 300, nullif(n % 9, 1) = 0, n % 10 FROM generate_series(1, 900) n""",
                        "INSERT INTO pings SELECT n * n % 17, n, nullif(n * 13 % 50, 7) FROM generate_series(1, 900) n",
                        "INSERT INTO vans SELECT n, n % 3, nullif(n * 41 % 900, 82) FROM generate_series(0, 24) n",
                        "CREATE MATERIALIZED VIEW due_totals AS SELECT nullif(due, 9) AS due, count(*) AS n, max(cost) AS top FROM jobs GROUP BY 1",
                        "CREATE MATERIALIZED VIEW depot_totals AS SELECT j.due, v.depot, sum(j.cost) AS n FROM jobs j JOIN vans v ON v.id = j.van GROUP BY 1, 2",
                        "CREATE MATERIALIZED VIEW last_pings AS SELECT DISTINCT ON (van) * FROM pings ORDER BY van, tick DESC"));
        IndexGenerator indexes = new IndexGenerator(random, JOB_COLUMNS, INDEX_PREDICATES);
        for (int index = 0; index < 6; index++) {
            statements.add(random.nextBoolean() ? 3 : statements.size(), indexes.generateIndex("jobs"));
        }
        return statements;
    }

    /** Returns a query whose set of rows is the same in any database. */
    String generateQuery() {
        int kind = random.nextInt(19);
        return switch (kind) {
            case 0, 1 -> "SELECT * FROM jobs j WHERE " + generateFilter();
            case 2, 3 -> "SELECT * FROM jobs j WHERE " + generateFilter() + generatePage("j.id");
            case 4 ->
                "SELECT j.id, v.depot FROM jobs j %s JOIN vans v ON v.id = j.van AND v.depot <> %d WHERE %s%s"
                        .formatted(choose("", "LEFT"), random.nextInt(4), generateFilter(), generatePage("j.id"));
            case 5 ->
                choose(
                                "SELECT v.id FROM vans v WHERE %s",
                                "SELECT v.id FROM vans v WHERE NOT %s", "SELECT v.id, %s FROM vans v")
                        .formatted("EXISTS (SELECT FROM jobs j WHERE j.van = v.id AND "
                                + choose(
                                        generateFilter(),
                                        generateFilter(),
                                        "due * 1 > v.id",
                                        "due > v.since",
                                        "v.since >= due")
                                + ")");
            case 6 ->
                "SELECT v.id, (SELECT %s FROM pings p WHERE p.van = v.id%s) FROM vans v WHERE %s"
                        .formatted(
                                choose(
                                        "min(tick)",
                                        "max(tick)",
                                        "min(speed)",
                                        "max(speed)",
                                        "count(*)",
                                        "max(tick) - min(speed)"),
                                choose("", "", " AND p.tick > v.since", " AND speed < 9"),
                                generateVanFilter());
            case 7 ->
                "SELECT v.id, p.* FROM vans v %s JOIN LATERAL (%s) p ON true WHERE %s"
                        .formatted(choose("", "LEFT"), generateLateralQuery(), generateVanFilter());
            case 8 ->
                "SELECT %1$s, %2$s FROM jobs j WHERE %3$s GROUP BY 1 ORDER BY 1%4$s LIMIT %5$d"
                        .formatted(
                                chooseColumn(),
                                choose("count(*)", "max(due)", "min(due), max(due)", "min(priority)", "sum(cost)", "1"),
                                generateFilter(),
                                chooseDirection(),
                                chooseLimit());
            case 9 ->
                "SELECT j.id, count(p.tick) FROM jobs j LEFT JOIN pings p ON p.van = j.van AND p.speed = j.cost WHERE %s GROUP BY j.id%s%s"
                        .formatted(generateFilter(), choose("", " HAVING count(p.tick) > 1"), generatePage("j.id"));
            default -> generateSpecialQuery(kind);
        };
    }

    private String generateSpecialQuery(int kind) {
        return switch (kind) {
            case 10 ->
                "SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY %s ORDER BY %s, id) AS n FROM jobs j WHERE %s) q WHERE n %s %d"
                        .formatted(
                                chooseColumn(),
                                generateOrder(),
                                generateFilter(),
                                choose("=", "<=", "<"),
                                random.nextInt(-1, 4));
            case 11 ->
                "SELECT id, %1$s OVER (ORDER BY %2$s, id) FROM jobs j WHERE %3$s ORDER BY %4$s, id LIMIT %5$d OFFSET 2"
                        .formatted(
                                choose("row_number()", "lag(cost)", "lead(cost)", "sum(cost)"),
                                "due DESC",
                                generateFilter(),
                                choose("due DESC", "due"),
                                chooseLimit());
            case 12 ->
                "SELECT DISTINCT ON (%1$s) * FROM jobs j WHERE %2$s ORDER BY %1$s, %3$s, id"
                        .formatted(chooseColumn(), generateFilter(), generateOrder());
            case 13 ->
                "SELECT * FROM pings WHERE "
                        + choose(
                                "van IN (1, 4, 9) AND tick > " + random.nextInt(900),
                                "tick BETWEEN 100 AND " + random.nextInt(200),
                                "speed = " + random.nextInt(50) + " ORDER BY tick DESC LIMIT 3",
                                "(van, tick) IN ("
                                        + generateList(
                                                choose(3, 40),
                                                () -> "(%d, %d)".formatted(random.nextInt(3), random.nextInt(60)),
                                                ", ")
                                        + ")");
            case 14 ->
                choose(
                        "SELECT * FROM due_totals WHERE n > %d ORDER BY due%s LIMIT %d"
                                .formatted(random.nextInt(4), chooseDirection(), chooseLimit()),
                        "SELECT * FROM depot_totals ORDER BY due%s, depot LIMIT %d"
                                .formatted(chooseDirection(), chooseLimit()),
                        "SELECT %s(due) FROM %s".formatted(choose("min", "max"), choose("due_totals", "depot_totals")),
                        "SELECT * FROM last_pings");
            case 15 ->
                "SELECT id FROM (SELECT id FROM jobs j WHERE %s UNION ALL SELECT tick FROM pings) q ORDER BY id DESC LIMIT %d OFFSET %d"
                        .formatted(generateFilter(), chooseLimit(), random.nextInt(30));
            case 16 ->
                "SELECT v.id, count(*), sum(p.speed) FROM vans v %s JOIN pings p ON p.van = v.id AND p.tick BETWEEN v.since AND v.since + 99 WHERE %s GROUP BY 1"
                        .formatted(choose("", "LEFT"), generateVanFilter());
            default ->
                "SELECT %s FROM jobs j%s WHERE %s"
                        .formatted(
                                choose("count(*)", "min(due)", "max(priority)", "count(DISTINCT van)"),
                                choose("", " LEFT JOIN vans v ON v.id = j.van", " LEFT JOIN vans v ON v.depot = j.van"),
                                generateFilter());
        };
    }

    /** Returns a query whose LIMIT leaves the choice among rows to the database. */
    String generateAmbiguousQuery() {
        return "SELECT j.id, j.cost FROM jobs j%s WHERE %s ORDER BY %s LIMIT %d"
                .formatted(
                        choose("", " JOIN vans v ON v.id = j.van", " JOIN pings p ON p.van = j.van AND p.speed = 3"),
                        generateFilter(),
                        choose(generateOrder(), "j.cost % 2"),
                        chooseLimit());
    }

    /** Returns a write whose effect and result are the same in any database. */
    String generateWrite() {
        String assignment = choose(
                "state = " + chooseState(),
                "due = (j.due + 97) % 300",
                "priority = nullif((j.id + j.cost) % 4, 3), cost = (j.cost + 1) % 10",
                "van = nullif(j.cost * 2, 4), urgent = NOT j.urgent");
        String page = "SELECT id FROM jobs j WHERE " + generateFilter() + generatePage("j.id");
        return switch (random.nextInt(8)) {
            case 0, 1 -> "UPDATE jobs j SET %s WHERE id IN (%s) RETURNING id".formatted(assignment, page);
            case 2 ->
                "UPDATE jobs j SET %s WHERE id %% 7 = %d AND %s"
                        .formatted(assignment, random.nextInt(7), generateFilter());
            case 3 ->
                "UPDATE jobs j SET %s FROM vans v WHERE v.id = j.van AND %s AND j.cost < 3 AND %s"
                        .formatted(assignment, generateVanFilter(), generateFilter());
            case 4 ->
                "UPDATE vans v SET since = (%s) WHERE %s RETURNING *"
                        .formatted(
                                choose(
                                        "SELECT max(tick) - 99 FROM pings p WHERE p.van = v.id",
                                        "SELECT min(tick) FROM pings p WHERE p.van = v.id AND p.tick > v.since",
                                        "SELECT sum(tick) % 900 FROM (" + generateLateralQuery() + ") q"),
                                generateVanFilter());
            case 5 ->
                "UPDATE vans v SET depot = (depot + 1) %% 3 WHERE %s EXISTS (SELECT FROM jobs j WHERE j.van = v.id AND %s)"
                        .formatted(choose("", "NOT"), generateFilter());
            case 6 ->
                "DELETE FROM pings WHERE (van, tick) IN (SELECT van, %s FROM pings GROUP BY van ORDER BY van%s LIMIT 3) RETURNING *"
                        .formatted(choose("min(tick)", "max(tick)"), chooseDirection());
            default ->
                "INSERT INTO pings SELECT id %% 17, due * 3, cost FROM jobs WHERE id = (SELECT min(id) FROM (%s) q) ON CONFLICT DO NOTHING"
                        .formatted(page);
        };
    }

    int drawEstimateSeed() {
        return random.nextInt(5) == 0 ? 0 : random.nextInt(1, Integer.MAX_VALUE);
    }

    private String generateLateralQuery() {
        return "SELECT * FROM pings p WHERE p.van = %s%s ORDER BY %s LIMIT %d"
                .formatted(
                        choose("v.id", "v.id", "4"),
                        choose("", " AND p.tick <= v.since", " AND p.tick > v.since - 50"),
                        choose("tick", "tick DESC", "speed DESC NULLS LAST, tick"),
                        choose(1, 1, 3));
    }

    private String generateVanFilter() {
        return choose(
                "true",
                "v.depot = " + random.nextInt(3),
                "v.id = " + random.nextInt(25),
                "v.id IN (1, 2, 4, 8, 9, 13)");
    }

    private String generateFilter() {
        return generateList(choose(1, 1, 2, 2, 3), this::generatePredicate, " AND ");
    }

    private String generatePredicate() {
        int due = random.nextInt(300);
        return switch (random.nextInt(12)) {
            case 0 -> "(" + generatePredicate() + " OR " + generatePredicate() + ")";
            case 1, 2 ->
                INDEX_PREDICATES.get(random.nextInt(INDEX_PREDICATES.size())).replace("van", "j.van");
            case 3 -> choose("state = ", "state <> ") + chooseState();
            case 4 -> choose("j.van = ", "priority = ", "j.van < ") + random.nextInt(5);
            case 5 ->
                choose("j.van", "j.id", "priority") + " IN ("
                        + generateList(choose(2, 30), () -> String.valueOf(random.nextInt(40)), ", ") + ")";
            case 6, 7 -> choose("due", "j.id") + choose(" < ", " <= ", " > ", " >= ") + due;
            case 8 ->
                "("
                        + generateList(
                                choose(2, 18),
                                () -> "due BETWEEN %1$d AND %1$d + 2".formatted(random.nextInt(300)),
                                " OR ")
                        + ")";
            case 9 ->
                choose("(due < %1$d OR due = %1$d AND j.id < 400)", "(due, j.id) > (%d, 400)")
                        .formatted(due);
            case 10 ->
                choose(
                                "(%1$s = 0 OR j.van = %1$s)",
                                "j.van = coalesce(nullif(%s, 0), j.van)",
                                "CASE WHEN %1$s = 0 THEN true ELSE priority = %1$s END")
                        .formatted(random.nextInt(3));
            default ->
                choose(
                        "true",
                        "(j.id = 3 OR due = (SELECT since FROM vans WHERE id = %d))".formatted(random.nextInt(30)));
        };
    }

    private String generatePage(String key) {
        return " ORDER BY %s%s%s LIMIT %d%s"
                .formatted(
                        choose("", generateOrder() + ", ", generateOrder() + ", "),
                        key,
                        choose("", " DESC"),
                        chooseLimit(),
                        choose("", "", " OFFSET 4"));
    }

    private String generateOrder() {
        return generateList(choose(1, 2), () -> chooseColumn() + chooseDirection(), ", ");
    }

    private static String generateList(int length, Supplier<String> elements, String separator) {
        return Stream.generate(elements).limit(length).collect(Collectors.joining(separator));
    }

    private String chooseColumn() {
        return "j." + JOB_COLUMNS.get(random.nextInt(JOB_COLUMNS.size()));
    }

    private String chooseDirection() {
        return choose("", "", " DESC", " DESC", " DESC NULLS LAST", " NULLS FIRST");
    }

    private String chooseState() {
        return choose("'ready'", "'held'", "'done'");
    }

    private int chooseLimit() {
        return choose(0, 1, 1, 3, 5, 20);
    }

    @SafeVarargs
    private <T> T choose(T... options) {
        return options[random.nextInt(options.length)];
    }
}
