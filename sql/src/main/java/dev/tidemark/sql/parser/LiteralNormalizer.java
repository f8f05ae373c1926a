package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces literals by parameters, so that statements that differ only in their literals share a plan. */
public final class LiteralNormalizer {
    private LiteralNormalizer() {}

    /**
     * A statement whose literals became parameters. If it fails to parse or plan, the caller must use the original text.
     *
     * @param parameterTypes the declared types; that of a string literal is unknown, and planning infers it
     * @param parameterTexts the values, in the text format of the inferred types
     */
    public record Normalized(String text, List<SqlType> parameterTypes, List<String> parameterTexts) {}

    /** Returns null unless {@code text} is one SELECT, INSERT, UPDATE or DELETE with replaceable literals and no parameters. */
    public static @Nullable Normalized normalize(String text) {
        return null;
    }
}
