package dev.tidemark.workload.history;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Compares {@code tidemark.session_outcomes} with the commits that one session received. Confined to one thread. */
final class SessionCommits {
    private final HistoryRun run;
    private final String sessionId;

    /** The acknowledged commits after {@link #listedTimestamp}, each with the serving time at which it was sent. */
    private final NavigableMap<Long, Duration> unlistedCommits = new TreeMap<>();

    private long listedTimestamp;

    SessionCommits(HistoryRun run, String sessionId) {
        this.run = run;
        this.sessionId = sessionId;
    }

    String getSessionId() {
        return sessionId;
    }

    void addCommits(List<Long> timestamps, Duration servingTime) {
        timestamps.forEach(timestamp -> unlistedCommits.put(timestamp, servingTime));
    }

    /** Checks that the session's outcomes have the added commits, and returns the later ones. */
    List<OutcomeLookup> lookUpLaterCommits(HistoryConnection connection) throws SQLException {
        List<OutcomeLookup> outcomes = connection.lookUpSession(sessionId, listedTimestamp);
        List<Long> timestamps = OutcomeLookup.getCommitTimestamps(outcomes);
        long lastAddedTimestamp = unlistedCommits.isEmpty() ? listedTimestamp : unlistedCommits.lastKey();
        unlistedCommits
                .entrySet()
                .removeIf(commit -> run.mayHaveExpired(commit.getValue()) && !timestamps.contains(commit.getKey()));
        List<Long> expected = List.copyOf(unlistedCommits.keySet());
        int earlierCount = Math.min(expected.size(), outcomes.size());
        if (!timestamps.subList(0, earlierCount).equals(expected)) {
            run.violations()
                    .report("outcome", "session %s listed %s, expected %s first", sessionId, timestamps, expected);
        }
        unlistedCommits.clear();
        listedTimestamp = Math.max(lastAddedTimestamp, timestamps.isEmpty() ? 0 : timestamps.getLast());
        return outcomes.subList(earlierCount, outcomes.size());
    }
}
