package dev.tidemark.sql.syntax;

/**
 * One statement. It is immutable, so sessions may share it.
 *
 * @param text the text of this statement alone, without its semicolon
 * @param commandTag the tag without a row count, such as {@code SELECT}, {@code INSERT 0} or {@code CREATE TABLE}
 * @param parameterCount the highest {@code $n} in the text
 */
public record ParsedStatement(
        String text, StatementNode node, StatementKind kind, String commandTag, int parameterCount) {}
