package dev.tidemark.workload.history;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Sql;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A cancel request or a {@code statement_timeout} that follows a statement after {@code delayMillis}. A comment in its text says which. */
record Interruption(boolean isCancelRequest, int delayMillis) {
    /** The errors that leave no effect and that COMMIT does not validate, so that the replay omits their statements. */
    static final Set<String> SQL_STATES = Set.of("57014", "53000", "53100", "57P03", "40001");

    private static final Pattern COMMENT = Pattern.compile(" /\\* (cancel|timeout) after (\\d+) ms \\*/");

    static @Nullable Interruption parseComment(Sql statement) {
        Matcher matcher = COMMENT.matcher(statement.text());
        return matcher.find()
                ? new Interruption(matcher.group(1).equals("cancel"), Integer.parseInt(matcher.group(2)))
                : null;
    }

    static boolean hasTimeout(Sql statement) {
        return parseComment(statement) instanceof Interruption interruption && !interruption.isCancelRequest();
    }

    static boolean isInterrupted(ClientResult result) {
        return SQL_STATES.contains(Statements.getEnding(result));
    }

    Sql appendComment(Sql statement) {
        return new Sql(
                statement.text() + " /* " + (isCancelRequest ? "cancel" : "timeout") + " after " + delayMillis
                        + " ms */",
                statement.parameters());
    }
}
