package dev.tidemark.gateway.monitor;

import com.google.common.hash.Hashing;
import dev.tidemark.core.Row;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.Progress;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.catalog.SystemObject;
import java.util.List;
import java.util.function.Function;

/** The sessions and running statements of all gateways. Only administrators see or interrupt those of other users. */
final class SessionRelations {
    private static final double NANOS_PER_MILLI = 1e6;

    private final SessionDirectory directory;

    SessionRelations(SessionDirectory directory) {
        this.directory = directory;
    }

    void defineRelations(SystemRelations relations) {
        relations.defineTable(
                "sessions",
                "session_id text, node_id int4, pid int4, user_name text, application_name text, client_address text,"
                        + " connected_at timestamptz, state text, last_statement text, last_statement_at timestamptz",
                request -> listSessions(request, false, SessionRelations::formatSession));
        relations.defineTable(
                "statements",
                "session_id text, node_id int4, user_name text, started_at timestamptz, phase text, attempts int4,"
                        + " rows_scanned int8, updates_caught_up int8, reservations int4, staged_chunks int8, statement text",
                request -> listSessions(request, true, SessionRelations::formatStatement));
        relations.defineObject(new SystemObject.View(
                "pg_catalog",
                "pg_stat_activity",
                "SELECT 'tidemark'::text AS datname, pid, user_name AS usename, application_name, connected_at AS backend_start,"
                        + " replace(state, '_', ' ') AS state, last_statement AS query, last_statement_at AS query_start"
                        + " FROM tidemark.sessions"));
        defineStatistics(relations);
        defineInterrupt(relations, "cancel_statement", false);
        defineInterrupt(relations, "terminate_session", true);
        relations.defineRelation(
                new SystemObject.Table(
                        "pg_catalog", "pg_settings", ResultColumn.parseColumns("name text, setting text")),
                request -> request.settings().listRows());
    }

    private void defineStatistics(SystemRelations relations) {
        relations.defineTable(
                "statement_statistics",
                "node_id int4, user_name text, queryid int8, query text, calls int8, total_exec_time float8, min_exec_time float8,"
                        + " max_exec_time float8, rows int8, rows_scanned int8, conflicts int8, updates_caught_up int8",
                this::listTotals);
        relations.defineObject(new SystemObject.View("pg_catalog", "pg_stat_statements", """
                SELECT r.oid AS userid, (SELECT oid FROM pg_catalog.pg_database) AS dbid, true AS toplevel, queryid, query,
                       sum(calls)::int8 AS calls, sum(total_exec_time) AS total_exec_time, min(min_exec_time) AS min_exec_time,
                       max(max_exec_time) AS max_exec_time, sum(total_exec_time) / sum(calls)::float8 AS mean_exec_time,
                       sum(rows)::int8 AS rows, sum(rows_scanned)::int8 AS rows_scanned, sum(conflicts)::int8 AS conflicts,
                       sum(updates_caught_up)::int8 AS updates_caught_up
                FROM tidemark.statement_statistics s LEFT JOIN pg_catalog.pg_roles r ON r.rolname = s.user_name
                GROUP BY r.oid, s.user_name, queryid, query"""));
    }

    /** The statements of a dropped user do not pass to a new one of the same name. */
    private List<Row> listTotals(SystemRelations.Request request) {
        String userName = request.getVisibleUser();
        return directory
                .gatherStatistics(new SessionDirectory.StatisticsRequest(userName, false), request.getCancellation())
                .stream()
                .filter(totals -> userName == null
                        || totals.userId() == request.activity().getLogin().userId())
                .map(SessionRelations::formatTotals)
                .toList();
    }

    private void defineInterrupt(SystemRelations relations, String name, boolean terminate) {
        relations.defineFunction(
                name,
                "interrupted bool",
                request -> List.of(Row.of(directory.interruptSession(
                        new SessionDirectory.Interrupt.ById(
                                request.getTextArgument(), request.getVisibleUser(), terminate),
                        request.getCancellation()))));
    }

    private List<Row> listSessions(
            SystemRelations.Request request, boolean activeOnly, Function<SessionReport, Row> formatter) {
        return directory
                .listSessions(
                        new SessionDirectory.ListRequest(request.getVisibleUser(), activeOnly),
                        request.getCancellation())
                .stream()
                .map(formatter)
                .toList();
    }

    private static Row formatSession(SessionReport session) {
        return Row.of(
                session.sessionId(),
                (long) session.nodeId(),
                (long) session.processId(),
                session.userName(),
                session.applicationName(),
                session.clientAddress(),
                session.startMicros(),
                session.phase().isIdle() ? SystemRelations.formatConstant(session.phase()) : "active",
                session.statementText(),
                session.statementStartMicros() == 0 ? null : session.statementStartMicros());
    }

    private static Row formatTotals(StatementStatistics.Totals totals) {
        return Row.of(
                (long) totals.nodeId(),
                totals.userName(),
                Hashing.murmur3_128().hashUnencodedChars(totals.text()).asLong(),
                totals.text(),
                totals.callCount(),
                totals.totalNanos() / NANOS_PER_MILLI,
                totals.minNanos() / NANOS_PER_MILLI,
                totals.maxNanos() / NANOS_PER_MILLI,
                totals.rowCount(),
                totals.scannedRowCount(),
                totals.conflictCount(),
                totals.caughtUpUpdateCount());
    }

    private static Row formatStatement(SessionReport session) {
        Progress progress = session.progress();
        CommitReport.Statistics work = progress == null ? CommitReport.Statistics.NONE : progress.statistics();
        Enum<?> phase =
                progress == null || progress.phase() == Progress.Phase.IDLE ? session.phase() : progress.phase();
        return Row.of(
                session.sessionId(),
                (long) session.nodeId(),
                session.userName(),
                session.statementStartMicros() == 0 ? null : session.statementStartMicros(),
                SystemRelations.formatConstant(phase),
                (long) work.attemptCount(),
                work.scannedRowCount(),
                work.caughtUpUpdateCount(),
                (long) work.reservationCount(),
                work.stagedChunkCount(),
                session.statementText());
    }
}
