package dev.tidemark.workload.benchmark;

import dev.tidemark.workload.client.Sql;
import java.util.List;

/** A request that sessions repeat in a closed loop. */
enum Microbenchmark {
    UPDATE_UNIFORM("Point UPDATE, uniform keys", Effect.INCREMENT, 1, 1, Parameter.UNIFORM_KEY),
    UPDATE_ZIPF("Point UPDATE, Zipf", Effect.INCREMENT, 1, 1, Parameter.ZIPF_KEY),
    UPDATE_HOT("One hot row", Effect.INCREMENT, 1, 1, Parameter.HOT_KEY),
    BLIND_PIPELINE("Blind pipelines of 35 INSERTs", Effect.INSERT, 35, 1, Parameter.SEQUENCE, Parameter.DEPOT),
    ATOMIC_BATCH("Atomic batches of 35 UPDATEs", Effect.INCREMENT, 35, 1, Parameter.UNIFORM_KEY),
    /** 50 transactions on Tidemark, but one on PostgreSQL. */
    SPLIT_PIPELINE("Default-mode pipelines of 50 UPDATEs", Effect.INCREMENT, 50, 1, Parameter.UNIFORM_KEY),
    INGEST("Ingest with a maintained aggregate", Effect.INSERT, 1, 1000, Parameter.SEQUENCE, Parameter.DEPOT),
    /** A COPY and an UPDATE of the session's offset, in one transaction. The keys of the sessions are interleaved. */
    COPY_2000("COPY of 2,000 rows with its offset", Effect.CONSUME, 1, 2_000),
    COPY_10000("COPY of 10,000 rows with its offset", Effect.CONSUME, 1, 10_000),
    COPY_50000("COPY of 50,000 rows with its offset", Effect.CONSUME, 1, 50_000),
    POINT_READ("Point reads", Effect.NONE, 1, 1, Parameter.UNIFORM_KEY);

    final String title;
    final Effect effect;
    final int statementCount;
    final int rowsPerStatement;

    /** The parameters of each row. */
    final List<Parameter> parameters;

    /** What each affected row does to the tables. */
    enum Effect {
        INCREMENT,
        INSERT,
        CONSUME,
        NONE
    }

    Microbenchmark(String title, Effect effect, int statementCount, int rowsPerStatement, Parameter... parameters) {
        this.title = title;
        this.effect = effect;
        this.statementCount = statementCount;
        this.rowsPerStatement = rowsPerStatement;
        this.parameters = List.of(parameters);
    }

    String getStatementText(String counterTable) {
        return switch (effect) {
            case INCREMENT -> "UPDATE " + counterTable + " SET total = total + 1 WHERE id = ?";
            case INSERT -> "INSERT INTO micro_events VALUES " + Sql.repeatRow("(?, ?, 'scanned')", rowsPerStatement);
            case CONSUME -> "UPDATE micro_events_offsets SET next_offset = ? WHERE consumer = ? AND next_offset = ?";
            case NONE -> "SELECT total, label FROM " + counterTable + " WHERE id = ?";
        };
    }

    boolean insertsEvents() {
        return effect == Effect.INSERT || effect == Effect.CONSUME;
    }

    /** Throughput counts rows for ingest, and requests otherwise. */
    String getUnit() {
        return rowsPerStatement > 1 ? "rows/s" : "per s";
    }
}
