package dev.tidemark.commit.format;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import java.util.List;

/**
 * The timestamps between the end of the log that survived an override and its continuation, both exclusive. Clients may have seen other rows at them.
 *
 * @param overrideTerm the term of the continuation's first entry. A node or archive that did not answer its leader may have lost entries beyond this range.
 */
public record LostRange(long afterTimestamp, long beforeTimestamp, long overrideTerm) {
    /** Returns the term of the last of {@code ranges}, or 0. */
    public static long getLastTerm(List<LostRange> ranges) {
        return ranges.isEmpty() ? 0 : ranges.getLast().overrideTerm();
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
