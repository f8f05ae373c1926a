package dev.tidemark.gateway.session;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.tidemark.gateway.settings.RequestScope;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.gateway.wire.FrontendMessage;
import dev.tidemark.sql.syntax.ParsedStatement;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells the {@link RequestScope} when an error keeps an assignment of the request id from running, because the client may
 * already have sent the writes that the id was meant to name. It examines messages, since such a statement may never be parsed.
 * In doubt it reports one, which costs the client a RESET. For the session's thread only.
 */
final class FailedAssignments {
    private static final Pattern LITERAL_OR_COMMENT = compilePattern("('[^']*+')|--[^\\n]*+|/\\*.*?(?:\\*/|\\z)");
    private static final Pattern SET = compilePattern("^\\s*+set\\b|\\bset_config\\b");
    private static final Pattern SESSION_SCOPE = compilePattern("^\\s*+set\\s++(?!local\\b)|,\\s*+false\\s*+\\)");
    private static final Pattern SETTING_NAME = compilePattern("\\btidemark\\W++request_id\\b");
    private static final Pattern EXECUTE = compilePattern("\\s*+execute\\s*+(?:\"([^\"]++)|(\\w++))");
    private static final Pattern BLOCK_START = compilePattern("\\s*+(begin|start)\\b");
    private static final Pattern BLOCK_END =
            compilePattern("\\s*+(commit|end|rollback|abort)\\b(?!.*\\b(to|and\\s++chain)\\b)");

    private final RequestScope scope;
    private final StatementStore store;
    private final BooleanSupplier isInBlock;
    private String currentText = "";
    private FrontendMessage.@Nullable Bind currentBind;
    private List<ParsedStatement> restOfQuery = List.of();

    /** Whether the next statement of the failed pipeline was meant to run inside a block. */
    private boolean isInSkippedBlock;

    private boolean hasSkippedBlockAssignment;

    FailedAssignments(RequestScope scope, StatementStore store, BooleanSupplier isInBlock) {
        this.isInBlock = isInBlock;
        this.scope = scope;
        this.store = store;
    }

    private static Pattern compilePattern(String regex) {
        return Pattern.compile(regex, Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
    }

    /** Records the statement that the current message prepares, binds or executes. */
    void setCurrentText(String text) {
        currentText = text;
    }

    void setCurrentBind(FrontendMessage.Bind bind) {
        currentBind = bind;
    }

    /** Records the statements of a simple Query that have not run, starting with the one that is about to be planned. */
    void setRestOfQuery(List<ParsedStatement> statements) {
        currentText = "";
        restOfQuery = statements;
    }

    /** Call it when a statement has run. */
    void clearStatement() {
        currentText = "";
        currentBind = null;
        restOfQuery = List.of();
    }

    /** The rest of a skipped block may follow in the next pipeline. */
    void endPipeline() {
        if (hasSkippedBlockAssignment) {
            scope.loseBlockId(false);
        }
        isInSkippedBlock = false;
        hasSkippedBlockAssignment = false;
        clearStatement();
    }

    /** Call it when the current message has failed. */
    void failCurrentStatement() {
        if (currentBind != null) {
            skipParameters(currentBind);
        }
        skipText(currentText);
        restOfQuery.forEach(statement -> skipText(statement.text()));
    }

    /** Call it for each message that an error makes the session skip. */
    void skipMessage(FrontendMessage message) {
        if (message instanceof FrontendMessage.Parse parse) {
            skipText(parse.text());
        } else if (message instanceof FrontendMessage.Query(String text)) {
            skipText(text);
        } else if (message instanceof FrontendMessage.Invalid invalid) {
            skipText(invalid.legibleText());
        } else if (message instanceof FrontendMessage.Bind bind) {
            // The stored unnamed statement may precede a skipped Parse.
            skipText(bind.statementName().isEmpty() ? "" : findPreparedText(bind.statementName()));
            skipParameters(bind);
        }
    }

    private void skipText(String text) {
        for (String statement : splitStatements(text)) {
            String executed = findExecutedText(statement) + statement;
            if (BLOCK_START.matcher(statement).lookingAt()) {
                isInSkippedBlock = true;
            } else if (BLOCK_END.matcher(statement).lookingAt()) {
                isInSkippedBlock = false;
                hasSkippedBlockAssignment = false;
            } else if (isAssignment(executed)) {
                skipAssignment(SESSION_SCOPE.matcher(executed).find());
            }
        }
    }

    /** A session's id may outlive its block, and name a later write. */
    private void skipAssignment(boolean hasSessionScope) {
        if (isInBlock.getAsBoolean() && hasSessionScope) {
            scope.loseSessionIdInBlock();
        } else if (isInBlock.getAsBoolean()) {
            scope.loseBlockId(true);
        } else if (isInSkippedBlock && !hasSessionScope) {
            hasSkippedBlockAssignment = true;
        } else {
            scope.openRequest();
        }
    }

    /** The name of the setting may be a parameter of {@code set_config}. */
    private void skipParameters(FrontendMessage.Bind bind) {
        String name = Setting.REQUEST_ID.getKey();
        if (Arrays.stream(bind.parameters())
                .anyMatch(value -> value != null
                        && value.length == name.length()
                        && new String(value, US_ASCII).equalsIgnoreCase(name))) {
            skipAssignment(false);
        }
    }

    /** Returns the parts of {@code text} between its semicolons, including those inside literals. */
    static List<String> splitStatements(String text) {
        return Splitter.on(';').splitToList(removeComments(text));
    }

    /** Returns the text of the statement that has failed, and those of the rest of its simple Query. */
    List<String> listUnfinishedTexts() {
        return restOfQuery.isEmpty() ? List.of(currentText) : Lists.transform(restOfQuery, ParsedStatement::text);
    }

    private static String removeComments(String text) {
        return LITERAL_OR_COMMENT.matcher(text).replaceAll("$1 ");
    }

    private static boolean isAssignment(String text) {
        return SETTING_NAME.matcher(text).find() && SET.matcher(text).find();
    }

    /** Returns the text that {@code statement} runs if it is an EXECUTE, or an empty string. */
    private String findExecutedText(String statement) {
        Matcher execute = EXECUTE.matcher(statement);
        if (!execute.lookingAt()) {
            return "";
        }
        String name = Objects.requireNonNullElseGet(
                execute.group(1), () -> execute.group(2).toLowerCase(Locale.ROOT));
        return removeComments(findPreparedText(name)) + " ";
    }

    private String findPreparedText(String name) {
        return store.findStatement(name) instanceof PreparedStatement statement ? statement.getVisibleText() : "";
    }
}
