package dev.tidemark.gateway.session;

import dev.tidemark.gateway.wire.FrontendMessage;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Tells whether an error has kept a later transaction of its pipeline from running. It examines texts, since a skipped statement is never
 * parsed. In doubt it reports one, which costs the client a look-up. For the session's thread only.
 */
final class SkippedStatements {
    private static final Pattern TRANSACTION_END = Pattern.compile(
            "\\s*+(commit|end|rollback|abort)\\b(?!.*\\bto\\b)", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    private final StatementStore store;
    private boolean hasSeenEnd;

    /** The number of statements from the failed one on, and from the first COMMIT or ROLLBACK among them on. */
    private long statementCount;

    private long countFromEnd;

    SkippedStatements(StatementStore store) {
        this.store = store;
    }

    /** {@code texts} are those of the statement that has failed, and of the rest of its simple Query. */
    void failStatements(List<String> texts) {
        hasSeenEnd = false;
        statementCount = 0;
        countFromEnd = 0;
        texts.forEach(this::addStatements);
        statementCount = Math.max(statementCount, 1);
    }

    void skipMessage(FrontendMessage message) {
        switch (message) {
            case FrontendMessage.Parse parse -> examineText(parse.text());
            case FrontendMessage.Bind bind
            when !bind.statementName().isEmpty()
                    && store.findStatement(bind.statementName()) instanceof PreparedStatement statement ->
                examineText(statement.getVisibleText());
            case FrontendMessage.Execute _ -> countStatement();
            case FrontendMessage.Query(String text) -> addStatements(text);
            case FrontendMessage.Invalid invalid when invalid.expectsReady() -> addStatements(invalid.legibleText());
            default -> {}
        }
    }

    /** @param isInBlock whether all statements up to the next COMMIT or ROLLBACK belong to the transaction that has failed */
    boolean hasLaterTransaction(boolean isInBlock) {
        return (isInBlock ? countFromEnd : statementCount) > 1;
    }

    private void addStatements(String text) {
        for (String statement : FailedAssignments.splitStatements(text)) {
            if (!statement.isBlank()) {
                hasSeenEnd |= TRANSACTION_END.matcher(statement).lookingAt();
                countStatement();
            }
        }
    }

    private void examineText(String text) {
        hasSeenEnd |= TRANSACTION_END
                .matcher(FailedAssignments.splitStatements(text).getFirst())
                .lookingAt();
    }

    private void countStatement() {
        statementCount++;
        countFromEnd += hasSeenEnd ? 1 : 0;
    }
}
