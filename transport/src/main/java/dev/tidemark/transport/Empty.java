package dev.tidemark.transport;

/** The request or response of a call that needs none. */
public record Empty() {
    public static final Empty INSTANCE = new Empty();
}
