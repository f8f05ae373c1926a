package dev.tidemark.commit.change;

/** Ends an evaluation that must stay small, when a statement reads or writes too much or needs something that is not at hand. */
public final class TooLargeException extends RuntimeException {
    public TooLargeException() {
        super(null, null, false, false);
    }
}
