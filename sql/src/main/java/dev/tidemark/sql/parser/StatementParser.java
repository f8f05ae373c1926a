package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlException;
import dev.tidemark.sql.syntax.ParsedStatement;
import java.util.List;

/** Parses SQL text. Any thread may call it. */
public final class StatementParser {
    private StatementParser() {}

    /** Returns the statements of {@code text}, without the empty ones. An error in any of them fails the whole text. */
    public static List<ParsedStatement> parse(String text) {
        throw SqlException.createUnsupported("parsing");
    }
}
