package dev.tidemark.systemtests.feed;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.feed.StrictConsumer.Schema;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;

/**
 * Commits random transactions with DDL, cascades and unique keys. Each written row has a <em>stamp</em>: a serial number, and the {@link Version} that
 * its statement has seen.
 */
final class RandomWriter {
    static final Schema RATES = new Schema("rates", List.of("id", "stamp"), List.of());
    static final Schema TICKS = new Schema("ticks", List.of("id"), List.of());
    static final List<Schema> SCHEMAS = List.of(
            new Schema(
                    "orders",
                    List.of("id", "code", "label", "stamp"),
                    List.of(
                            row -> row.get("code"),
                            row -> row.get("label") instanceof String label && !label.equals("x")
                                    ? label.toLowerCase(Locale.ROOT)
                                    : null)),
            new Schema("events", List.of("id", "order_id", "code", "stamp"), List.of(row -> row.get("code"))),
            new Schema("stops", List.of("code", "stamp"), List.of()),
            new Schema("scratch", List.of("id", "stamp"), List.of()),
            RATES,
            TICKS);

    private static final int KEY_COUNT = 6;
    private static final List<String> TABLE_NAMES = List.of("orders", "events", "stops", "rates");

    private final Connection connection;
    private final Random random;
    private final List<String> statements = new ArrayList<>();
    private Map<String, Version> versionsByName = new HashMap<>();
    private List<String> eventStamps = new ArrayList<>();
    private int serialNumber;

    /** What DDL has changed of a table. The column {@code amount} is numeric or an integer, and changes by a rewrite. */
    private record Version(String name, boolean hasExtraColumn, boolean isNumeric) {}

    /**
     * One committed transaction.
     *
     * @param eventStamps those of the insertions that consumers must receive, even if the transaction deletes the rows again
     */
    record Commit(List<String> statements, Map<String, List<List<String>>> rowsByName, List<String> eventStamps) {}

    /** Creates the tables. The publication {@code everything} has all operations, and {@code reloads} has those of {@code rates} without updates. */
    RandomWriter(Connection connection, long seed) throws SQLException {
        this.connection = connection;
        random = new Random(seed);
        TABLE_NAMES.forEach(name -> versionsByName.put(name, new Version(name, false, false)));
        executeAll(
                connection,
                "CREATE TABLE orders (id int PRIMARY KEY, code int UNIQUE, label text, stamp text, amount int)",
                "CREATE UNIQUE INDEX ON orders (lower(label)) WHERE label <> 'x'",
                "CREATE TABLE events (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE,"
                        + " code int UNIQUE, stamp text, amount int)",
                "CREATE TABLE stops (code int NOT NULL UNIQUE, stamp text, amount int)",
                "CREATE TABLE rates (id int PRIMARY KEY, stamp text, amount int)",
                "CREATE TABLE ticks (id int PRIMARY KEY)",
                "CREATE TABLE unpublished (id int)",
                "CREATE PUBLICATION everything FOR TABLE orders, events, stops, rates, ticks",
                "CREATE PUBLICATION reloads FOR TABLE rates, ticks WITH (publish = 'insert, delete, truncate')");
    }

    /** Returns the part of a stamp that a row of {@code table} must have. */
    static String formatVersion(FeedMessage.Description table) {
        int numericOid = 1700;
        return new Version(
                        table.name().substring("public.".length()),
                        table.columns().stream()
                                .anyMatch(column -> column.name().equals("extra")),
                        table.columns().stream().anyMatch(column -> column.typeOid() == numericOid))
                .toString();
    }

    Commit commitTransaction() throws SQLException {
        statements.clear();
        eventStamps = new ArrayList<>();
        boolean hasDdl = random.nextInt(3) == 0;
        executeAll(connection, "BEGIN", "INSERT INTO ticks VALUES (" + ++serialNumber + ")");
        if (random.nextInt(6) == 0) {
            executeStatement("INSERT INTO unpublished SELECT generate_series(1, 9000)");
        }
        for (int count = 1 + random.nextInt(8); count > 0; count--) {
            runStep(hasDdl && random.nextInt(3) == 0);
        }
        executeAll(connection, "COMMIT");
        Map<String, List<List<String>>> rowsByName = new HashMap<>();
        for (Schema schema : SCHEMAS) {
            if (versionsByName.get(schema.name()) instanceof Version version) {
                rowsByName.put(
                        schema.name(),
                        listRows(
                                connection,
                                "SELECT " + String.join(", ", schema.columnNames()) + " FROM " + version.name()));
            }
        }
        return new Commit(List.copyOf(statements), rowsByName, eventStamps);
    }

    void dropObjects() throws SQLException {
        executeAll(connection, "DROP PUBLICATION everything, reloads", "DROP TABLE ticks, unpublished");
        for (Version version : versionsByName.values()) {
            executeAll(connection, "DROP TABLE " + version.name() + " CASCADE");
        }
    }

    /** A step that violates a constraint is rolled back, and so are some others. */
    private void runStep(boolean isDdl) throws SQLException {
        Map<String, Version> earlierVersions = new HashMap<>(versionsByName);
        List<String> earlierStamps = new ArrayList<>(eventStamps);
        boolean isUndone = random.nextInt(12) == 0;
        executeAll(connection, "SAVEPOINT step");
        try {
            if (isDdl) {
                runDdl();
            } else {
                runWrite();
            }
        } catch (SQLException e) {
            assertThat(e.getSQLState()).as("%s after %s", e, statements).isIn("23503", "23505");
            isUndone = true;
        }
        if (isUndone) {
            executeStatement("ROLLBACK TO step");
            versionsByName = earlierVersions;
            eventStamps = earlierStamps;
        }
    }

    private void runWrite() throws SQLException {
        String keyed = random.nextBoolean() ? "orders" : "events";
        String unique = random.nextInt(3) == 0 ? "stops" : keyed;
        int key = drawKey();
        switch (random.nextInt(16)) {
            case 0, 1 ->
                writeTable(
                        "orders",
                        "INSERT INTO # (id, code, label, stamp) VALUES (%d, %d, '%s', $)"
                                .formatted(key, drawKey(), drawLabel()));
            case 2, 3 ->
                insertEvent(
                        "events",
                        "INSERT INTO # (id, order_id, code, stamp) VALUES (%d, %d, %d, $)"
                                .formatted(key, drawKey(), drawKey()));
            case 4 ->
                writeTable(
                        "stops",
                        "INSERT INTO # (code, stamp) VALUES (%d, $), (%d, $) ON CONFLICT DO NOTHING"
                                .formatted(key, drawKey()));
            case 5 -> writeTable(unique, "DELETE FROM # WHERE code = " + key);
            case 6, 7 ->
                writeTable(unique, "UPDATE # SET code = %d, stamp = $ WHERE code = %d".formatted(key, drawKey()));
            case 8 ->
                writeTable(
                        unique,
                        "UPDATE # SET code = (code + %d) %% %d, stamp = $".formatted(1 + random.nextInt(3), KEY_COUNT));
            case 9 -> writeTable(keyed, "UPDATE # SET id = (id + 1) %% %d, stamp = $".formatted(KEY_COUNT));
            case 10 -> writeTable("orders", "UPDATE # SET label = translate(label, 'abcABC', 'BCAbca'), stamp = $");
            case 11 ->
                insertEvent(
                        "events",
                        "WITH event AS (INSERT INTO # (id, order_id, code, stamp) VALUES (%d, %d, %d, $)) DELETE FROM %s WHERE id = %2$d"
                                .formatted(
                                        drawKey(),
                                        key,
                                        drawKey(),
                                        getVersion("orders").name()));
            case 12 -> {
                int code = drawKey();
                writeTable(unique, "UPDATE # SET code = -1 WHERE code = " + code);
                insertEvent(
                        "events",
                        "INSERT INTO # (id, code, stamp) VALUES (%d, %d, $)".formatted(key + KEY_COUNT * 2, code));
                writeTable("events", "DELETE FROM # WHERE id >= " + KEY_COUNT * 2);
                writeTable(unique, "UPDATE # SET code = %d WHERE code = -1".formatted(code));
            }
            case 13 ->
                writeTable("rates", random.nextInt(4) == 0 ? "TRUNCATE #" : "DELETE FROM # WHERE id % 2 = " + key % 2);
            case 14 -> writeTable("rates", "UPDATE # SET amount = " + key);
            default -> {
                writeTable("rates", "DELETE FROM # WHERE id = " + key);
                insertEvent("rates", "INSERT INTO # (id, stamp) VALUES (%d, $)".formatted(key));
            }
        }
    }

    private void runDdl() throws SQLException {
        String name = TABLE_NAMES.get(random.nextInt(TABLE_NAMES.size()));
        Version old = getVersion(name);
        switch (random.nextInt(7)) {
            case 0 ->
                alterTable(
                        name,
                        "RENAME TO " + name + "_" + ++serialNumber,
                        new Version(name + "_" + serialNumber, old.hasExtraColumn(), old.isNumeric()));
            case 1 ->
                alterTable(
                        name,
                        old.hasExtraColumn() ? "DROP extra" : "ADD extra int DEFAULT 7",
                        new Version(old.name(), !old.hasExtraColumn(), old.isNumeric()));
            case 2, 3 ->
                alterTable(
                        name,
                        "ALTER amount TYPE " + (old.isNumeric() ? "int" : "numeric") + " USING amount + 0",
                        new Version(old.name(), old.hasExtraColumn(), !old.isNumeric()));
            case 4 -> alterTable(name, "REPLICA IDENTITY " + (random.nextBoolean() ? "FULL" : "DEFAULT"), old);
            case 5 -> {
                // No consumer may receive the first row, or the deletion that it cannot apply.
                writeTable("events", "ALTER PUBLICATION everything DROP TABLE #");
                writeTable("events", "INSERT INTO # (id, stamp) VALUES (-1, 'unpublished')");
                writeTable("events", "DELETE FROM # WHERE id = -1");
                writeTable("events", "ALTER PUBLICATION everything ADD TABLE #");
            }
            default -> {
                versionsByName.put("scratch", new Version("scratch", false, false));
                executeStatement("CREATE TABLE scratch (id int PRIMARY KEY, stamp text)");
                executeStatement("ALTER PUBLICATION everything ADD TABLE scratch");
                insertEvent("scratch", "INSERT INTO # VALUES (1, $)");
                executeStatement("DELETE FROM scratch");
                executeStatement("DROP TABLE scratch");
                versionsByName.remove("scratch");
            }
        }
    }

    private void alterTable(String name, String action, Version changed) throws SQLException {
        writeTable(name, "ALTER TABLE # " + action);
        versionsByName.put(name, changed);
    }

    private void insertEvent(String name, String template) throws SQLException {
        eventStamps.add(writeTable(name, template));
    }

    /** Executes {@code template} with the table's name for {@code #} and a new stamp for {@code $}, and returns that stamp. */
    private String writeTable(String name, String template) throws SQLException {
        String stamp = ++serialNumber + " " + getVersion(name);
        executeStatement(template.replace("#", getVersion(name).name()).replace("$", "'" + stamp + "'"));
        return stamp;
    }

    private void executeStatement(String sql) throws SQLException {
        statements.add(sql);
        executeAll(connection, sql);
    }

    private Version getVersion(String name) {
        return Objects.requireNonNull(versionsByName.get(name));
    }

    private int drawKey() {
        return random.nextInt(KEY_COUNT);
    }

    private char drawLabel() {
        return "abcABCxx".charAt(random.nextInt(8));
    }
}
