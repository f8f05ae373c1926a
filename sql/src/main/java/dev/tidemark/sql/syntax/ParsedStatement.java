package dev.tidemark.sql.syntax;

import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;

/**
 * One statement. It is immutable, so sessions may share it.
 *
 * @param text the text of this statement alone, without its semicolon
 * @param commandTag the tag without a row count, such as {@code SELECT}, {@code INSERT 0} or {@code CREATE TABLE}
 * @param parameterCount the highest {@code $n} in the text
 */
public record ParsedStatement(
        String text, StatementNode node, StatementKind kind, String commandTag, int parameterCount) {
    /**
     * The declared type of a parameter that stands for a string literal. It is inferred like an unknown type, but separately for each comparison,
     * so that planning fails where the literal would have several types.
     */
    public static final SqlType STRING_LITERAL_TYPE = new SqlType(TypeKind.UNKNOWN, 0, 0, false);
}
