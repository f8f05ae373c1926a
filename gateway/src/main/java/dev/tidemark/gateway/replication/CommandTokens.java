package dev.tidemark.gateway.replication;

import com.google.common.base.Ascii;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The tokens of a replication command, whose grammar is not that of SQL. Not thread-safe. */
final class CommandTokens {
    private static final Pattern TOKEN =
            Pattern.compile("\\G\\s*+(\"(?:[^\"]++|\"\")*+\"|'(?:[^']++|'')*+'|[\\w$/\\P{ASCII}]++|\\S)");

    private final Matcher matcher;
    private String token = "";
    private boolean isFinished;

    CommandTokens(String text) {
        matcher = TOKEN.matcher(text);
        takeToken();
    }

    /** Consumes the next token if it is the keyword or punctuation {@code expected}. */
    boolean acceptToken(String expected) {
        boolean matches = token.equalsIgnoreCase(expected);
        if (matches) {
            takeToken();
        }
        return matches;
    }

    void expectToken(String expected) {
        if (!acceptToken(expected)) {
            throw createSyntaxError();
        }
    }

    void expectEnd() {
        acceptToken(";");
        expectToken("");
    }

    /** Returns the next token as it is, or an empty string at the end. */
    String takeToken() {
        String taken = token;
        token = !isFinished && matcher.find() ? matcher.group(1) : "";
        isFinished = token.isEmpty();
        return taken;
    }

    String takeIdentifier() {
        if (isQuoted('"')) {
            return takeQuoted();
        }
        if (token.isEmpty() || !(Character.isLetterOrDigit(token.charAt(0)) || token.charAt(0) == '_')) {
            throw createSyntaxError();
        }
        return Ascii.toLowerCase(takeToken());
    }

    /** Returns the options in parentheses, if there are any. One without a value is {@code true}. */
    Map<String, String> takeOptions() {
        Map<String, String> options = new LinkedHashMap<>();
        if (acceptToken("(")) {
            do {
                String name = takeIdentifier();
                String value = token.equals(",") || token.equals(")")
                        ? "true"
                        : isQuoted('\'') ? takeQuoted() : takeIdentifier();
                if (options.put(name, value) != null) {
                    throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
                }
            } while (acceptToken(","));
            expectToken(")");
        }
        return options;
    }

    private boolean isQuoted(char quote) {
        return token.length() > 1 && token.charAt(0) == quote;
    }

    private String takeQuoted() {
        String quoted = takeToken();
        String quote = quoted.substring(0, 1);
        return quoted.substring(1, quoted.length() - 1).replace(quote + quote, quote);
    }

    private SqlException createSyntaxError() {
        return new SqlException(
                SqlState.SYNTAX_ERROR,
                token.isEmpty() ? "syntax error at end of input" : "syntax error at or near \"" + token + "\"");
    }
}
