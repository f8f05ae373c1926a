package dev.tidemark.core;

/**
 * A value of type {@code bpchar} without a declared length. It prints with its trailing spaces, and compares as {@code text} does.
 *
 * @param text the value without trailing spaces
 */
public record PaddedText(String text, int spaceCount) {
    /** Returns the value with its trailing spaces. */
    @Override
    public String toString() {
        return text + " ".repeat(spaceCount);
    }
}
