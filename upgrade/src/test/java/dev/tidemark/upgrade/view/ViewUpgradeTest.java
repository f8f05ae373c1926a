package dev.tidemark.upgrade.view;

import static dev.tidemark.upgrade.view.ViewUpgradeFixture.TABLES;
import static dev.tidemark.upgrade.view.ViewUpgradeFixture.assertRebindingKeepsPlans;
import static dev.tidemark.upgrade.view.ViewUpgradeFixture.assertUpgradeKeepsPlans;
import static dev.tidemark.upgrade.view.ViewUpgradeFixture.createViews;
import static dev.tidemark.upgrade.view.ViewUpgradeFixture.explainViews;
import static dev.tidemark.upgrade.view.ViewUpgradeFixture.findView;
import static dev.tidemark.upgrade.view.ViewUpgradeFixture.listStorageIds;
import static dev.tidemark.upgrade.view.ViewUpgradeFixture.markOutdated;
import static dev.tidemark.upgrade.view.ViewUpgradeFixture.requireReplanning;
import static dev.tidemark.upgrade.view.ViewUpgradeFixture.upgrade;
import static dev.tidemark.upgrade.view.ViewUpgradeFixture.upgradeFromRelease3;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.ddl.PlanTerms;
import dev.tidemark.sql.statement.PlannerFixture;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The upgrade gives a view the plan of its text as that was meant, whatever DDL has happened since, and new storage. */
class ViewUpgradeTest {

    private static final String EXCHANGE_OF_NAMES =
            "ALTER TABLE items RENAME price TO x; ALTER TABLE items RENAME cost TO price; ALTER TABLE items RENAME x TO cost";

    private static final List<String> DEFINITIONS = List.of(
            "SELECT * FROM items",
            "SELECT price - cost AS margin, cost AS price FROM items WHERE price > 1 AND cost > 2",
            "SELECT region, sum(price), max(cost) FROM items i JOIN owners o ON o.id = owner_id GROUP BY 1",
            "SELECT items.id, rank FROM items LEFT JOIN owners USING (id) WHERE items.cost < owners.region",
            "SELECT id FROM owners o WHERE EXISTS (SELECT FROM items WHERE owner_id = o.id AND price > rank)",
            "SELECT id, row_number() OVER (PARTITION BY cost ORDER BY price) FROM items ORDER BY owner_id LIMIT 3",
            "SELECT owner_id, count(*) FILTER (WHERE cost > 0) AS a, count(*) FILTER (WHERE price > 0) AS b FROM items GROUP BY 1",
            "SELECT (SELECT count(*) FROM items WHERE cost > 0) AS a, (SELECT count(*) FROM items WHERE price > 0) AS b",
            "SELECT id FROM owners o WHERE EXISTS (SELECT FROM items WHERE cost = o.id) AND NOT EXISTS (SELECT FROM items WHERE price = o.id)");

    static Stream<String> listDefinitions() {
        return DEFINITIONS.stream();
    }

    @ParameterizedTest
    @MethodSource("listDefinitions")
    void keepsTheMeaningOfATextAfterRandomRenames(String definition) {
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed);
            PlannerFixture fixture = createViews(definition);
            List<String> changes = drawChanges(random);
            changes.forEach(fixture::applyDdl);

            assertUpgradeKeepsPlans(fixture, changes.toString());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM items WHERE sold_at BETWEEN '2027-01-01' AND '2027-07-01'",
                "SELECT date_trunc('day', sold_at), sold_at AT TIME ZONE 'Asia/Tokyo' FROM items WHERE id > 0",
                "SELECT id FROM items WHERE sold_at > 'now'",
                "SELECT id FROM items WHERE sold_at > 'yesterday'",
                "SELECT id FROM owners WHERE region = current_setting('app.region')::int AND rank = current_setting('app.rank')::int"
            })
    void keepsTheContextOfTheCreation(String definition) {
        assertUpgradeKeepsPlans(createViews(definition), definition);
    }

    @ParameterizedTest
    @ValueSource(strings = {"items", "owners"})
    void tellsTwoRenamedTablesApart(String firstTable) {
        PlannerFixture fixture = createViews("SELECT (SELECT count(*) FROM %s) AS a, (SELECT count(*) FROM %s) AS b"
                .formatted(firstTable, firstTable.equals("items") ? "owners" : "items"));
        fixture.applyDdl("ALTER TABLE items RENAME TO old_items; ALTER TABLE owners RENAME TO old_owners");

        assertUpgradeKeepsPlans(fixture, firstTable);
    }

    /** Each text still binds after the renames, but with another meaning. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT price FROM items WHERE owner_id NOT IN (SELECT id FROM owners) | owners RENAME id TO number
            SELECT price FROM items WHERE EXISTS (SELECT FROM owners WHERE region = cost) | owners RENAME rank TO cost
            SELECT price, region FROM items NATURAL JOIN owners | owners RENAME id TO number
            SELECT price, region FROM items NATURAL JOIN owners | owners RENAME id TO number, items RENAME id TO code
            SELECT price, region FROM items NATURAL JOIN owners | owners RENAME rank TO cost
            SELECT to_jsonb(q) ->> 'rank' AS a FROM (SELECT * FROM owners) q | owners RENAME rank TO grade
            SELECT row_to_json(o)::text AS a FROM (TABLE owners) o | owners RENAME rank TO grade, owners RENAME region TO area
            SELECT to_jsonb(o) AS a FROM (TABLE owners) o | owners RENAME rank TO grade, owners RENAME region TO rank
            SELECT to_jsonb(o) AS a FROM (TABLE owners) o | owners RENAME rank TO x, owners RENAME region TO rank, owners RENAME x TO region
            SELECT concat(price, cost, owner_id) AS a FROM items | items RENAME price TO x, items RENAME cost TO price, items RENAME owner_id TO cost, items RENAME x TO owner_id
            SELECT (SELECT array_agg(price ORDER BY id DESC) FROM items WHERE owner_id = o.id) AS a FROM owners o | items RENAME id TO code
            SELECT i.* FROM owners o, LATERAL (SELECT * FROM items WHERE owner_id = o.id AND id > 1) i | items RENAME id TO code
            SELECT id FROM items cost WHERE cost IS NULL | items RENAME cost TO expense
            """)
    void keepsTheMeaningOfATextThatStillBinds(String definition, String renames) {
        PlannerFixture fixture = createViews(definition);
        Stream.of(renames.split(", ")).forEach(rename -> fixture.applyDdl("ALTER TABLE " + rename));

        assertUpgradeKeepsPlans(fixture, renames);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.origin, b.target", "a.*, b.target, a.origin AS copy"})
    void tellsTwoRenamedTablesWithManyColumnsApart(String outputs) {
        String columns = IntStream.range(0, 50)
                .mapToObj(index -> ", unused" + index + " int")
                .collect(Collectors.joining());
        PlannerFixture fixture = createViews(
                "CREATE TABLE stops (id int PRIMARY KEY, target int%1$s); CREATE TABLE trips (id int PRIMARY KEY, origin int%1$s);"
                        .formatted(columns),
                "SELECT " + outputs + " FROM trips a JOIN stops b ON a.id = b.id");
        fixture.applyDdl("ALTER TABLE trips RENAME TO old_trips; ALTER TABLE stops RENAME TO old_stops");

        assertUpgradeKeepsPlans(fixture, outputs);
    }

    /** The first names that bind make the cast read a date, which needs no time zone. */
    @ParameterizedTest
    @ValueSource(strings = {"due TO due_on, scanned TO scanned_at", "due TO due_on, scanned TO due"})
    void keepsTheTimeZoneWhateverNamesAreTriedFirst(String renames) {
        PlannerFixture fixture = createViews(
                "CREATE TABLE scans (id int PRIMARY KEY, due date, scanned timestamptz);",
                "SELECT scanned::date AS scan_day, count(due) FROM scans GROUP BY 1");
        Stream.of(renames.split(", ")).forEach(rename -> fixture.applyDdl("ALTER TABLE scans RENAME " + rename));

        assertUpgradeKeepsPlans(fixture, renames);
    }

    /** Release 0.2.0 stored the plan of such a text without its ORDER BY. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT price - cost AS margin FROM items",
                "SELECT price FROM items WHERE sold_at > '2027-01-01 12:00'",
                "SELECT x.id, y.owner_id FROM items x JOIN items y ON x.price = y.cost"
            })
    void addsASortAfterNamesWereExchanged(String definition) {
        PlannerFixture fixture = createViews(definition).applyDdl(EXCHANGE_OF_NAMES);

        upgrade(fixture, text -> text.replace(definition, definition + " ORDER BY 1"));

        PlannerFixture expected = createViews(definition + " ORDER BY 1").applyDdl(EXCHANGE_OF_NAMES);
        assertThat(fixture.explainStatement("TABLE plain")).isEqualTo(expected.explainStatement("TABLE plain"));
    }

    /** The stored plan has {@code abs} where the text has {@code -}, as if a fix had replaced a function. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT abs(price) AS a, abs(cost) AS b FROM items",
                "SELECT abs(price) / abs(cost) AS a FROM items",
                "SELECT id FROM items WHERE abs(price) > 1 AND abs(cost) > 2",
                "SELECT abs(x.id), y.id FROM items x JOIN items y ON x.price = y.cost",
                "SELECT abs(id), price, cost, row_number() OVER (ORDER BY id) FROM items",
                "SELECT abs(owner_id), count(*) FILTER (WHERE cost > 0) AS a, count(*) FILTER (WHERE price > 0) AS b FROM items GROUP BY owner_id",
                "SELECT abs(id) FROM owners o WHERE EXISTS (SELECT FROM items WHERE cost = o.id) AND NOT EXISTS (SELECT FROM items WHERE price = o.id)"
            })
    void keepsTheColumnsOfAChangedFunctionAfterRandomRenames(String definition) {
        UnaryOperator<String> fix = text -> text.replace("abs(", "-(");
        for (int seed = 0; seed < 20; seed++) {
            List<String> changes = seed == 0 ? List.of(EXCHANGE_OF_NAMES) : drawChanges(new Random(seed));
            PlannerFixture fixture = createViews(definition);
            PlannerFixture expected = createViews(fix.apply(definition));
            changes.forEach(fixture::applyDdl);
            changes.forEach(expected::applyDdl);

            upgrade(fixture, text -> requireReplanning(fix.apply(text)));

            for (String name : List.of("plain", "stored")) {
                assertThat(findView(fixture, name).planningError())
                        .as("%s", changes)
                        .isNull();
                assertThat(new PlanTerms(findView(fixture, name))
                                .countSubplanDifferences(new PlanTerms(findView(expected, name))))
                        .as("%s after %s", name, changes)
                        .isZero();
            }
        }
    }

    /** The changed constant keeps any reading from yielding the stored plan. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT %s, EXISTS (SELECT FROM u WHERE u.a = t.a) AS p, EXISTS (SELECT FROM u WHERE u.b = t.b) AS q FROM t",
                "SELECT %s FROM t WHERE EXISTS (SELECT FROM u WHERE u.a = t.b) AND NOT EXISTS (SELECT FROM u WHERE u.b = t.a)",
                "SELECT %s, u.id FROM t LEFT JOIN u ON u.a = t.a AND u.b < t.b",
                "SELECT %s FROM t WHERE (a = 3 AND b > 4) OR (b = 3 AND c > 4)"
            })
    void keepsConditionsAfterExchangesInTwoTablesAndAReplacedIndex(String definition) {
        String tables =
                "CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int); CREATE TABLE u (id int PRIMARY KEY, a int, b int);";
        String exchange =
                "ALTER TABLE %1$s RENAME a TO x; ALTER TABLE %1$s RENAME b TO a; ALTER TABLE %1$s RENAME x TO b;";
        for (String renames : List.of("", exchange.formatted("t") + exchange.formatted("u"))) {
            String view = "CREATE VIEW plain AS " + definition + ";";
            PlannerFixture fixture = new PlannerFixture()
                    .applyDdl(tables + "CREATE INDEX first_index ON t (a);" + view.formatted("'true'::text AS flag")
                            + "DROP INDEX first_index; CREATE INDEX ON t (b);" + renames);
            PlannerFixture expected = new PlannerFixture()
                    .applyDdl(tables + "CREATE INDEX ON t (b);" + view.formatted("'t'::text AS flag") + renames);

            upgrade(fixture, text -> text.replace("'true'", "true::name"));

            assertThat(fixture.explainStatement("TABLE plain"))
                    .as(renames)
                    .isEqualTo(expected.explainStatement("TABLE plain"));
        }
    }

    /** The text names no key, and the changed constant keeps any reading from yielding the stored plan. */
    @ParameterizedTest
    @ValueSource(strings = {"price TO x, cost TO price, x TO cost", "cost TO expense"})
    void keepsTheKeysOfANaturalJoinThatAFixChanges(String renames) {
        String tables = TABLES + "CREATE TABLE offers (price int, cost int, offer_id int PRIMARY KEY);";
        String definition = "SELECT *, %s AS flag FROM items NATURAL LEFT JOIN offers";
        PlannerFixture fixture = createViews(tables, definition.formatted("'true'::text"));
        PlannerFixture expected = createViews(tables, definition.formatted("'t'::text"));
        for (String rename : renames.split(", ")) {
            fixture.applyDdl("ALTER TABLE items RENAME " + rename);
            expected.applyDdl("ALTER TABLE items RENAME " + rename);
        }

        upgrade(fixture, text -> text.replace("'true'", "true::name"));

        assertThat(explainViews(fixture)).isEqualTo(explainViews(expected));
    }

    /** Release 0.3.0 took {@code label} for the output column. No input column has that name, and only {@code note} could have had it. */
    @ParameterizedTest
    @ValueSource(strings = {"", " LIMIT 3"})
    void sortsByNoUnreadColumnInPlaceOfTheStoredOne(String limit) {
        PlannerFixture fixture = createViews(
                "CREATE TABLE loads (id int PRIMARY KEY, note text, name text);",
                "SELECT name AS label FROM loads ORDER BY label" + limit);

        upgradeFromRelease3(fixture, text -> text.replace("BY label", "BY label COLLATE \"C\""));

        assertThat(findView(fixture, "plain").planningError()).contains("cannot be inferred");
    }

    /** The volatile call makes the subquery group by the outer column, which the stored plan does only if the tables exchange their names. */
    @Test
    void takesNoChangedGroupKeyOfASubqueryForARename() {
        String tables =
                "CREATE TABLE parcels (id int PRIMARY KEY, hub int); CREATE TABLE bays (id int PRIMARY KEY, hub int);";
        String definition = "SELECT count(DISTINCT (SELECT max(%s) FROM bays b WHERE b.hub = p.hub)) FROM parcels p";
        PlannerFixture fixture =
                new PlannerFixture().applyDdl(tables + "CREATE VIEW plain AS " + definition.formatted("0.5::float8"));
        PlannerFixture expected =
                new PlannerFixture().applyDdl(tables + "CREATE VIEW plain AS " + definition.formatted("random()"));

        upgrade(fixture, _ -> definition.formatted("random()"));

        assertThat(fixture.explainStatement("TABLE plain")).isEqualTo(expected.explainStatement("TABLE plain"));
    }

    @Test
    void sortsByNoOtherColumnIfTheTimeZoneOfASortKeyIsUnknown() {
        String definition = "SELECT id FROM scans";
        PlannerFixture fixture =
                createViews("CREATE TABLE scans (id int PRIMARY KEY, due date, scanned timestamptz);", definition);

        upgrade(fixture, text -> text.replace(definition, definition + " ORDER BY scanned > '2027-01-01 12:00'"));

        assertThat(findView(fixture, "plain").planningError()).contains("cannot be inferred");
    }

    /** Nothing stored tells which column had the name {@code cost}. A fix also changes the plans with a flag. */
    @ParameterizedTest
    @ValueSource(strings = {"price", "*", "price, 'true'::text AS flag", "id, 'true'::text AS flag"})
    void refusesASortByAColumnThatTheSelectListDoesNotName(String selectList) {
        String definition = "SELECT " + selectList + " FROM items";
        PlannerFixture fixture = createViews(definition).applyDdl(EXCHANGE_OF_NAMES);

        upgrade(
                fixture,
                text -> text.replace(definition, definition + " ORDER BY cost").replace("'true'", "true::name"));

        assertThat(findView(fixture, "plain").planningError()).contains("cannot be inferred");
    }

    @Test
    void addsASortByAColumnOfTheSelectList() {
        String definition = "SELECT id, price FROM items";
        PlannerFixture fixture = createViews(definition).applyDdl(EXCHANGE_OF_NAMES);
        PlannerFixture expected = createViews(definition + " ORDER BY price").applyDdl(EXCHANGE_OF_NAMES);

        upgrade(fixture, text -> text.replace(definition, definition + " ORDER BY price"));

        assertThat(fixture.explainStatement("TABLE plain")).isEqualTo(expected.explainStatement("TABLE plain"));
    }

    /** A plan of 0.2.0 can read columns that its text does not name. Taking one of them for {@code id} would explain that. */
    @Test
    void assumesNoRenameThatTheStoredPlanDoesNotConfirm() {
        PlannerFixture fixture = createViews("SELECT id FROM items WHERE cost > 0 AND price > 0");

        upgrade(fixture, text -> requireReplanning(text.replace(" AND price > 0", "")));

        assertThat(findView(fixture, "stored").planningError()).contains("cannot be inferred");
    }

    /** None of these could be inferred from a stored plan. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT id FROM owners WHERE region = 2 * current_setting('app.region')::int | ALTER TABLE owners RENAME TO x; ALTER TABLE items RENAME TO owners
            SELECT id FROM items WHERE sold_at::date > 'today'::date - 7 | ALTER TABLE items DROP cost
            SELECT a, c FROM items AS i (a, b, c) | ALTER TABLE items DROP price; ALTER TABLE items ADD price int
            SELECT (SELECT count(*) FROM items WHERE rank > 1) FROM owners | ALTER TABLE items RENAME cost TO rank
            """)
    void plansAViewAgainFromItsCreation(String definition, String changes) {
        assertRebindingKeepsPlans(createViews(definition).applyDdl(changes), changes);
    }

    @Test
    void storesOnlyTheSettingsThatAViewReads() {
        PlannerFixture fixture = createViews("SELECT current_setting('app.rank'), timestamptz '2027-01-01' FROM items");

        assertThat(findView(fixture, "plain").creation().settings()).isEqualTo(Map.of("timezone", "America/New_York"));
        assertThat(findView(fixture, "stored").creation().settings())
                .isEqualTo(Map.of("app.rank", "3", "timezone", "America/New_York"));
    }

    /** No fix affects these views, and their texts no longer say what they mean. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT id FROM items WHERE cost = 1 OR price = 5 | CREATE INDEX ON items (cost); CREATE INDEX ON items (price); ALTER TABLE items RENAME cost TO expense
            SELECT id FROM items WHERE sold_at::date > 'today'::date - 7 | ALTER TABLE items DROP cost
            SELECT id FROM owners WHERE region = 2 * current_setting('app.region')::int | ALTER TABLE owners DROP rank
            """)
    void keepsAPlanThatNoFixAffects(String definition, String changes) {
        assertUpgradeKeepsPlans(createViews(definition).applyDdl(changes), changes, UnaryOperator.identity());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a, c FROM items AS i (a, b, c)",
                "SELECT a, c FROM (SELECT * FROM items) AS i (a, b, c)",
                "SELECT id, cost FROM (SELECT id, price, cost FROM items) AS i"
            })
    void keepsPositionsAfterADroppedColumn(String definition) {
        PlannerFixture fixture = createViews(definition);
        List<String> expected = explainViews(fixture);
        fixture.setCatalog(markOutdated(fixture.getCatalog(), UnaryOperator.identity()));
        fixture.applyDdl("ALTER TABLE items DROP price");

        for (UnaryOperator<String> textChange :
                List.<UnaryOperator<String>>of(UnaryOperator.identity(), ViewUpgradeFixture::requireReplanning)) {
            PlannerFixture upgraded = fixture.copy();
            upgrade(upgraded, textChange);
            assertThat(explainViews(upgraded)).isEqualTo(expected);
        }
    }

    @Test
    void replacesAStoredPlanThatDiffersFromTheText() {
        PlannerFixture fixture = createViews("SELECT price + 1 AS total FROM items WHERE cost > 0");
        String correctText = "SELECT price + 2 AS total FROM items WHERE cost > 0";

        upgrade(fixture, text -> text.contains("price") ? requireReplanning(correctText) : text);

        PlannerFixture expected = createViews(correctText);
        for (String name : List.of("plain", "stored", "dependent")) {
            assertThat(findView(fixture, name).planningError()).isNull();
            assertThat(new PlanTerms(findView(fixture, name)).countDifferences(new PlanTerms(findView(expected, name))))
                    .isZero();
        }
    }

    /** The first expression has the plan that release 0.3.0 stored for the second, and the third has the expected plan. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            price::char(3); price::char(3); price::char(3)
            'X'; regexp_replace('abcd', 'a.*?(bcd|b)', 'X'); 'Xcd'
            'aaaa'; (REGEXP_MATCH(chr(97) || 'aaab', 'b*(a+?a*)(a*)'))[1]; 'a'
            substring(id::text, '.') || 'aa'; substring(id::text, '.') || substring(lower('AA') FROM 'b*(a+?a*)(a*)'); substring(id::text, '.') || 'a'
            substring(id::text, '.') || '11'; substring(id::text, '.') || substring(11::text FROM '2*(1+?1*)(1*)'); substring(id::text, '.') || '1'
            'true'; true::name::text; 't'
            'true'; CAST(true AS name)::text; 't'
            id * -2147483648::bigint || '😀'::char(2); id * -(2147483648) || '😀'::char(2); id * -2147483648::bigint || '😀'::char(2)
            """)
    void plansAnAffectedViewOfRelease3Again(String storedExpression, String textExpression, String expectedExpression) {
        String suffix = " AS a FROM items WHERE cost > 0";
        PlannerFixture fixture = createViews("SELECT " + storedExpression + suffix);

        upgradeFromRelease3(fixture, text -> text.replace(storedExpression, textExpression));

        assertThat(explainViews(fixture)).isEqualTo(explainViews(createViews("SELECT " + expectedExpression + suffix)));
    }

    /** Its setting cannot be inferred, so planning it again would refuse it. */
    @Test
    void keepsAPlanOfRelease3ThatMatchesPatternsAgainstColumns() {
        PlannerFixture fixture = createViews("""
                SELECT regexp_replace(id::text, '1+?', '') AS name, substring(rank::text FROM 1 FOR 2), substring(rank::text, '.') AS a
                FROM owners WHERE region = 2 * current_setting('app.region')::int""");
        List<String> expected = explainViews(fixture);

        upgradeFromRelease3(fixture, UnaryOperator.identity());

        assertThat(explainViews(fixture)).isEqualTo(expected);
    }

    @Test
    void addsCastsThatKeepTheTypesOfNegatedLiterals() {
        PlannerFixture fixture = createViews("TABLE items");

        upgradeFromRelease3(
                fixture, _ -> "SELECT '😀-(2147483648)', -((2147483648)), -(9223372036854775808), -(1), (-2147483648)");

        assertThat(findView(fixture, "plain").queryText())
                .isEqualTo(
                        "SELECT '😀-(2147483648)', -((2147483648::bigint)), -(9223372036854775808::numeric), -(1), (-2147483648)");
    }

    @Test
    void replacesAllStorage() {
        PlannerFixture fixture = createViews(DEFINITIONS.get(2)).applyDdl("""
                CREATE MATERIALIZED VIEW totals AS SELECT owner_id, cost, sum(price) FROM items GROUP BY 1, 2;
                CREATE INDEX ON totals (cost)""");
        Catalog outdated = markOutdated(fixture.getCatalog(), UnaryOperator.identity());
        fixture.setCatalog(outdated);

        upgrade(fixture, UnaryOperator.identity());

        assertThat(listStorageIds(fixture.getCatalog()))
                .hasSameSizeAs(listStorageIds(outdated))
                .hasSizeGreaterThan(2)
                .doesNotContainAnyElementsOf(listStorageIds(outdated));
        assertThat(fixture.describeError("TABLE stored")).isEqualTo("no error");
    }

    @Test
    void viewThatCannotBePlannedFailsOnlyItsOwnReads() {
        PlannerFixture fixture = createViews("SELECT abs(price) FROM items WHERE cost > 0")
                .applyDdl("CREATE INDEX ON stored (abs); CREATE VIEW unaffected AS TABLE owners");

        upgrade(
                fixture,
                text -> text.contains("abs(") ? requireReplanning(text.replace("abs(", "removed_function(")) : text);

        for (String name : List.of("plain", "stored", "dependent")) {
            assertThat(fixture.describeError("SELECT count(*) FROM " + name))
                    .contains("0A000 view \"" + name + "\"", "must be dropped and created again", "removed_function");
        }
        assertThat(listStorageIds(fixture.getCatalog())).isEmpty();
        assertThat(fixture.describeError("""
                        TABLE unaffected; ALTER TABLE items DROP COLUMN sold_at; DROP MATERIALIZED VIEW stored CASCADE;
                        CREATE OR REPLACE VIEW plain AS SELECT abs(price) FROM items; TABLE plain""")).isEqualTo("no error");
    }

    @Test
    void refusesAViewWhoseSettingCannotBeInferred() {
        PlannerFixture fixture =
                createViews("SELECT id FROM owners WHERE region = 2 * current_setting('app.region')::int");

        upgrade(fixture, ViewUpgradeFixture::requireReplanning);

        assertThat(fixture.describeError("TABLE stored")).contains("cannot be inferred");
        assertThat(fixture.describeError("TABLE plain")).isEqualTo("no error");
    }

    /** Draws renames, an exchange of names or a replaced table, and then columns that could capture a name or join a star. */
    private static List<String> drawChanges(Random random) {
        List<String> columns = new ArrayList<>(List.of("price", "cost", "owner_id"));
        Collections.shuffle(columns, random);
        String rename = "ALTER TABLE items RENAME %s TO %s";
        String first = columns.get(0);
        String second = columns.get(1);
        List<String> changes = new ArrayList<>(
                switch (random.nextInt(5)) {
                    case 0 -> List.of(rename.formatted(first, "margin"));
                    case 1 -> List.of(rename.formatted(first, "renamed_1"), rename.formatted(second, "renamed_2"));
                    case 2 -> List.of(rename.formatted(first, "replaced"), rename.formatted(second, first));
                    case 3 -> List.of(rename.formatted(first, "replaced"), "ALTER TABLE items ADD " + first + " int");
                    default ->
                        List.of(
                                rename.formatted(first, "exchanged"),
                                rename.formatted(second, first),
                                rename.formatted("exchanged", second));
                });
        if (random.nextBoolean()) {
            changes.add("ALTER TABLE items ADD rank int, ADD region int");
        }
        if (random.nextBoolean()) {
            changes.add("ALTER TABLE items RENAME TO old_items");
            changes.add("CREATE TABLE items (id int PRIMARY KEY, price int, cost int, owner_id int)");
        }
        return changes;
    }
}
