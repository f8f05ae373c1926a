package dev.tidemark.commit.format;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The timestamps between the end of the log that survived an override and its continuation, both exclusive. Clients may have seen other rows at them.
 *
 * @param overrideTerm the term of the continuation's first entry. A node or archive that did not answer its leader may have lost entries beyond this range.
 */
public record LostRange(long afterTimestamp, long beforeTimestamp, long overrideTerm) {
    /** Returns a range that includes this one and {@code earlier}, unless that ends before the history, which starts at {@code since}. */
    public LostRange extendTo(@Nullable LostRange earlier, long since) {
        return earlier == null || earlier.beforeTimestamp <= since
                ? this
                : new LostRange(
                        Math.min(afterTimestamp, earlier.afterTimestamp),
                        Math.max(beforeTimestamp, earlier.beforeTimestamp),
                        overrideTerm);
    }

    /** Throws 72000 if {@code timestamp} is in this range. */
    public void checkExcludes(long timestamp) {
        if (timestamp > afterTimestamp && timestamp < beforeTimestamp) {
            throw SqlError.of(
                            SqlState.SNAPSHOT_TOO_OLD,
                            "the history at timestamp " + timestamp + " was lost in a force-rejoin")
                    .withDetail("The surviving log ended at timestamp " + afterTimestamp + ".")
                    .withHint("Start a subscription again with a snapshot.")
                    .toException();
        }
    }
}
