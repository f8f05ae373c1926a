package dev.tidemark.core;

import org.jspecify.annotations.Nullable;

/**
 * A value of type {@code jsonb}. Its text keeps the scale of numbers, so values that SQL considers equal, such as {@code
 * 1.0} and {@code 1}, are equal only in their {@link #getSortKey sort keys}. Any thread may use it.
 */
public final class Jsonb {

    private final String text;
    private volatile @Nullable Bytes sortKey;

    /** {@code text} must be canonical: valid JSON whose object keys are unique and sorted. */
    public Jsonb(String text) {
        this.text = text;
    }

    public String getText() {
        return text;
    }

    /** Returns bytes that compare as {@code jsonb} values do in PostgreSQL, where an empty top-level array is the least. */
    public Bytes getSortKey() {
        Bytes result = sortKey;
        if (result == null) {
            result = text.equals("[]") ? Bytes.EMPTY : JsonbSortKey.encodeText(text);
            sortKey = result;
        }
        return result;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Jsonb jsonb && text.equals(jsonb.text);
    }

    @Override
    public int hashCode() {
        return text.hashCode();
    }

    @Override
    public String toString() {
        return text;
    }
}
