package dev.tidemark.workload.statements;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import com.google.common.math.Quantiles;
import dev.tidemark.workload.client.ClientSession;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.load.SnakeCaseJson;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Runs the statements on one database, one at a time. */
final class StatementTimer implements AutoCloseable {
    private static final Pattern SCANNED_ROWS =
            Pattern.compile("^tidemark_worker_rows_scanned_total (\\S+)$", Pattern.MULTILINE);

    /** A statement stops repeating once it has taken this long in total. */
    private static final long MAX_TOTAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Dialect dialect;
    private final ClientSession session;
    private final Connection connection;
    private final long shipmentCount;
    private final List<URI> metricsUrls;

    /** {@code result} has the sorted rows or the row count. {@code examinedRowCount} is -1 if it is not known. */
    record Measurement(List<String> result, double medianMillis, long examinedRowCount) {}

    private interface Execution {
        List<String> execute() throws SQLException;
    }

    StatementTimer(Database database, long shipmentCount, List<URI> metricsUrls) throws SQLException {
        this.dialect = database.getDialect();
        this.session = database.openSession(Database.BULK_TIMEOUT, List.of("SET TimeZone = 'UTC'"));
        this.connection = session.connectToAnyHost();
        this.shipmentCount = shipmentCount;
        this.metricsUrls = metricsUrls;
    }

    void loadTables() throws SQLException, IOException {
        try (Statement statement = connection.createStatement()) {
            for (String text : StatementTemplate.loadSchema(shipmentCount)) {
                statement.execute(text);
            }
            // PostgreSQL needs its visibility map for index-only scans.
            statement.execute("VACUUM");
        }
    }

    Measurement measureLiterals(StatementTemplate template, int repeatCount) throws SQLException, IOException {
        String text = template.formatWithLiterals(shipmentCount);
        try (Statement statement = connection.createStatement()) {
            return measureExecution(template, repeatCount, () -> readResult(statement, statement.execute(text)));
        }
    }

    Measurement measureParameters(StatementTemplate template, int repeatCount) throws SQLException, IOException {
        try (PreparedStatement statement = connection.prepareStatement(template.formatWithParameters())) {
            List<Object> values = template.listParameters(shipmentCount);
            for (int index = 0; index < values.size(); index++) {
                statement.setObject(
                        index + 1,
                        values.get(index),
                        values.get(index) instanceof String ? Types.OTHER : Types.INTEGER);
            }
            return measureExecution(template, repeatCount, () -> readResult(statement, statement.execute()));
        }
    }

    private Measurement measureExecution(StatementTemplate template, int repeatCount, Execution execution)
            throws SQLException, IOException {
        List<String> result = execution.execute();
        long initialRowCount = sumScannedRows();
        List<Long> durations = new ArrayList<>();
        for (long totalNanos = 0;
                durations.size() < repeatCount && totalNanos < MAX_TOTAL_NANOS;
                totalNanos += durations.getLast()) {
            commitUnrelatedRow();
            long startNanos = System.nanoTime();
            execution.execute();
            durations.add(System.nanoTime() - startNanos);
        }
        long examinedRowCount = dialect == Dialect.POSTGRESQL
                ? explainExaminedRows(template)
                : metricsUrls.isEmpty() ? -1 : (sumScannedRows() - initialRowCount) / durations.size();
        return new Measurement(result, Quantiles.median().compute(durations) / 1e6, examinedRowCount);
    }

    /** A gateway evaluates equal queries at one timestamp only once, which on an idle cluster would hide their cost. */
    private void commitUnrelatedRow() throws SQLException {
        if (dialect == Dialect.TIDEMARK) {
            try (Statement statement = connection.createStatement()) {
                statement.execute("INSERT INTO bench_ticks VALUES (1)");
            }
        }
    }

    private static List<String> readResult(Statement statement, boolean hasRows) throws SQLException {
        if (!hasRows) {
            return List.of(statement.getUpdateCount() + " rows");
        }
        List<String> rows = new ArrayList<>();
        try (ResultSet result = statement.getResultSet()) {
            while (result.next()) {
                StringJoiner row = new StringJoiner("|");
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(String.valueOf(result.getObject(column)));
                }
                rows.add(row.toString());
            }
        }
        Collections.sort(rows);
        return rows;
    }

    private long sumScannedRows() throws IOException {
        long rowCount = 0;
        for (URI url : metricsUrls) {
            String page = Resources.toString(url.toURL(), StandardCharsets.UTF_8);
            rowCount += SCANNED_ROWS
                    .matcher(page)
                    .results()
                    .mapToLong(match -> (long) Double.parseDouble(match.group(1)))
                    .sum();
        }
        return rowCount;
    }

    /** Counts the rows of the plan for literals, which EXPLAIN can show. */
    private long explainExaminedRows(StatementTemplate template) throws SQLException, IOException {
        try (Statement statement = connection.createStatement();
                ResultSet plan = statement.executeQuery(
                        "EXPLAIN (ANALYZE, FORMAT JSON) " + template.formatWithLiterals(shipmentCount))) {
            plan.next();
            return Math.round(countExaminedRows(
                    SnakeCaseJson.MAPPER.readTree(plan.getString(1)).path(0).path("Plan")));
        }
    }

    private static double countExaminedRows(JsonNode node) {
        double rowCount =
                node.has("Relation Name") && node.path("Node Type").asText().endsWith("Scan")
                        ? node.path("Actual Loops").asDouble()
                                * (node.path("Actual Rows").asDouble()
                                        + node.path("Rows Removed by Filter").asDouble())
                        : 0;
        for (JsonNode input : node.path("Plans")) {
            rowCount += countExaminedRows(input);
        }
        return rowCount;
    }

    @Override
    public void close() {
        session.close();
    }
}
