package dev.tidemark.gateway.transaction;

import dev.tidemark.gateway.transaction.LedgerModel.Operation;
import java.util.List;

/**
 * A statement, Flush or Sync of a simulated client.
 *
 * @param operation the text, the parameters and the meaning
 * @param argument the name of a savepoint or of a created table, a request id, or the data of a COPY
 */
record Command(Kind kind, Operation operation, String argument) {
    static final Command FLUSH = create(Kind.FLUSH, "Flush", "");
    static final Command SYNC = create(Kind.SYNC, "Sync", "");
    static final Command BEGIN = create(Kind.BEGIN, "BEGIN", "");
    static final Command COMMIT = create(Kind.COMMIT, "COMMIT", "");
    static final Command COMMIT_AND_CHAIN = create(Kind.COMMIT, "COMMIT AND CHAIN", "");
    static final Command ROLLBACK = create(Kind.ROLLBACK, "ROLLBACK", "");
    static final Command ROLLBACK_AND_CHAIN = create(Kind.ROLLBACK, "ROLLBACK AND CHAIN", "");
    static final Command RESET_ID = create(Kind.RESET_ID, "RESET tidemark.request_id", "");

    enum Kind {
        QUERY,
        BLIND_WRITE,
        READ_DEPENDENT_WRITE,
        DDL,
        BEGIN,
        COMMIT,
        ROLLBACK,
        SAVEPOINT,
        RELEASE,
        ROLLBACK_TO,
        SET_ID,
        RESET_ID,
        LOOK_UP,
        FLUSH,
        SYNC
    }

    /** Creates a command that neither reads nor changes rows. */
    static Command create(Kind kind, String sql, String argument) {
        return new Command(kind, new Operation(sql, List.of(), false, _ -> List.of()), argument);
    }

    static Command createRollbackTo(String savepointName) {
        return create(Kind.ROLLBACK_TO, "ROLLBACK TO " + savepointName, savepointName);
    }

    boolean isWrite() {
        return kind == Kind.BLIND_WRITE || kind == Kind.READ_DEPENDENT_WRITE || kind == Kind.DDL;
    }

    boolean isCopy() {
        return operation.sql().startsWith("COPY");
    }

    boolean isChained() {
        return operation.sql().endsWith("AND CHAIN");
    }

    boolean returnsRows() {
        return kind == Kind.QUERY || operation.sql().contains(" RETURNING ");
    }

    /** Returns the text with literals in place of the parameters. */
    String formatLiterally() {
        String text = operation.sql();
        for (int index = 0; index < operation.parameters().size(); index++) {
            text = text.replace(
                    "$" + (index + 1), operation.parameters().get(index).toString());
        }
        return text;
    }

    @Override
    public String toString() {
        return formatLiterally() + (isCopy() ? " " + argument.lines().toList() : "");
    }
}
