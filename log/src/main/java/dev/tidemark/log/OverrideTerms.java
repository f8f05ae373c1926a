package dev.tidemark.log;

/** The terms that follow an operator's override of the rejoin gate, after which the log may lack entries that it had committed. */
public final class OverrideTerms {
    /** Keeps the terms after an override apart from those that an absent replica may have used. */
    public static final long GAP = 1 << 20;

    private OverrideTerms() {}

    /** Returns whether an override lies between the two terms. */
    public static boolean spansOverride(long earlierTerm, long laterTerm) {
        return laterTerm / GAP > earlierTerm / GAP;
    }
}
