package dev.tidemark.core;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A value of type {@code jsonb}. Its text keeps the scale of numbers, so values that SQL considers equal, such as {@code
 * 1.0} and {@code 1}, are equal only in their {@link #getSortKey sort keys}. Any thread may use it.
 */
public final class Jsonb {

    private final String text;
    private volatile @Nullable Bytes sortKey;
    private volatile int @Nullable [] memberOffsets;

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

    public boolean isObject() {
        return text.startsWith("{");
    }

    /**
     * Returns the member of an object whose key is {@code quotedKey} in canonical text, or null. The first call locates all
     * members, so further ones read no other member's value.
     */
    public @Nullable Jsonb findMember(String quotedKey) {
        int[] offsets = memberOffsets;
        if (offsets == null) {
            offsets = locateMembers();
            memberOffsets = offsets;
        }
        for (int index = 0; index + 1 < offsets.length; index++) {
            int keyOffset = offsets[index] + (text.charAt(offsets[index] + 1) == ' ' ? 2 : 1);
            if (text.startsWith(quotedKey, keyOffset)) {
                return new Jsonb(text.substring(
                                text.indexOf(':', keyOffset + quotedKey.length()) + 1, offsets[index + 1])
                        .strip());
            }
        }
        return null;
    }

    /** Returns the offsets of the braces of the outermost object, and of the commas between its members. */
    private int[] locateMembers() {
        IntStream.Builder offsets = IntStream.builder().add(0);
        int depth = 0;
        for (int offset = 1; offset < text.length() - 1; offset++) {
            switch (text.charAt(offset)) {
                case '{', '[' -> depth++;
                case '}', ']' -> depth--;
                case '"' -> offset = findClosingQuote(offset);
                case ',' -> {
                    if (depth == 0) {
                        offsets.add(offset);
                    }
                }
                default -> {}
            }
        }
        return offsets.add(text.length() - 1).build().toArray();
    }

    private int findClosingQuote(int openingOffset) {
        int offset = openingOffset + 1;
        while (text.charAt(offset) != '"') {
            offset += text.charAt(offset) == '\\' ? 2 : 1;
        }
        return offset;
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
