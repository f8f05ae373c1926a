package dev.tidemark.workload.client;

import java.sql.SQLException;
import java.util.Objects;

/** What an error implies about the transaction that received it. */
public enum ErrorClass {
    /** Not applied, and the same request can succeed later. */
    RETRYABLE,
    /** Possibly applied; only a look-up can tell. */
    UNKNOWN_OUTCOME,
    /** Not applied, and a retry would fail in the same way. */
    PERMANENT;

    /** Classifies an error by its SQLSTATE. A broken connection (class 08, 57P01, 57P02) is an unknown outcome. */
    public static ErrorClass classifyError(SQLException error) {
        String sqlState = Objects.toString(error.getSQLState(), "");
        return switch (sqlState) {
            case "40001", "40P01", "57P03" -> RETRYABLE;
            case "40003", "57P01", "57P02" -> UNKNOWN_OUTCOME;
            default -> sqlState.startsWith("53") ? RETRYABLE : sqlState.startsWith("08") ? UNKNOWN_OUTCOME : PERMANENT;
        };
    }

    /** Formats the SQLSTATE and the message of an error. */
    public static String describeError(SQLException error) {
        return error.getSQLState() + " " + error.getMessage();
    }
}
