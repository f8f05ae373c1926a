package dev.tidemark.gateway.session;

import com.google.common.base.Splitter;
import dev.tidemark.core.Row;
import dev.tidemark.gateway.settings.RequestScope;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.sql.syntax.ParsedStatement;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens a request when an error outside a block keeps an assignment of the request id from running, because the client may
 * already have sent the writes that the id was meant to name. It examines text, since such a statement may never be parsed.
 * For the session's thread only.
 */
final class FailedAssignments {
    private static final Pattern ASSIGNMENT = Pattern.compile(
            "\\bset(_config\\W++|\\s++((local|session)\\s++)?\"?)tidemark\\W++request_id\\b", Pattern.CASE_INSENSITIVE);
    private static final Pattern BEGIN = Pattern.compile("\\s*+(begin|start)\\b", Pattern.CASE_INSENSITIVE);

    private final RequestScope scope;
    private String currentText = "";
    private @Nullable Portal currentPortal;
    private List<ParsedStatement> restOfQuery = List.of();

    /** Whether the rest of the failed pipeline was meant to run inside a block. */
    private boolean hasSkippedBegin;

    FailedAssignments(RequestScope scope) {
        this.scope = scope;
    }

    /** Records the statement that the current message prepares or binds. */
    void setCurrentText(String text) {
        currentText = text;
    }

    /** Records the statements of a simple Query that have not run, starting with the one that is about to be planned. */
    void setRestOfQuery(List<ParsedStatement> statements) {
        currentText = "";
        restOfQuery = statements;
    }

    void setCurrentPortal(Portal portal) {
        currentText = portal.getStatement().getVisibleText();
        currentPortal = portal;
    }

    /** Call it when a statement has run, and at the end of a pipeline. */
    void clearStatement() {
        currentText = "";
        currentPortal = null;
        restOfQuery = List.of();
        hasSkippedBegin = false;
    }

    void failCurrentStatement() {
        if (currentPortal != null && isAssignmentByParameter(currentPortal)) {
            scope.openRequest();
        }
        skipText(currentText);
        restOfQuery.forEach(statement -> skipText(statement.text()));
    }

    /** {@code text} has several statements if it is a Query with a syntax error. */
    void skipText(String text) {
        for (String statement : Splitter.on(';').split(text)) {
            hasSkippedBegin |= BEGIN.matcher(statement).lookingAt();
            if (!hasSkippedBegin && ASSIGNMENT.matcher(statement).find()) {
                scope.openRequest();
            }
        }
    }

    private static boolean isAssignmentByParameter(Portal portal) {
        Row parameters = portal.getParameters();
        return !portal.getPlan().settingChanges().isEmpty()
                && IntStream.range(0, parameters.getWidth())
                        .anyMatch(index -> parameters.get(index) instanceof String name
                                && name.equalsIgnoreCase(Setting.REQUEST_ID.getKey()));
    }
}
