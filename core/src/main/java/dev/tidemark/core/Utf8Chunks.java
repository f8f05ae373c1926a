package dev.tidemark.core;

import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** Encodes a long text in chunks. {@link String#getBytes} would allocate up to four times the size of its result. */
final class Utf8Chunks {
    static final int MAX_UNSPLIT_LENGTH = 64 << 10;

    private Utf8Chunks() {}

    /** Passes chunks to {@code consumer} whose concatenation is the UTF-8 encoding of {@code text}. */
    static void encodeText(String text, Consumer<byte[]> consumer) {
        int start = 0;
        while (start < text.length()) {
            int end = Math.min(text.length(), start + MAX_UNSPLIT_LENGTH);
            if (end < text.length() && Character.isHighSurrogate(text.charAt(end - 1))) {
                end--;
            }
            consumer.accept(text.substring(start, end).getBytes(StandardCharsets.UTF_8));
            start = end;
        }
    }

    static int countBytes(String text) {
        int[] byteCount = {0};
        encodeText(text, chunk -> byteCount[0] = Math.addExact(byteCount[0], chunk.length));
        return byteCount[0];
    }
}
