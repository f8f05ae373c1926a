package dev.tidemark.worker;

import dev.tidemark.log.OverrideTerms;
import java.util.HashMap;
import java.util.Map;

/**
 * The last timestamp of each log replica, as the controller has reported it. After an override, a log passes the timestamps of the lost
 * entries without having them, so the reports apply only to a partition that has applied a later entry. Any thread may use it.
 */
final class LogTimestamps {
    private Map<Integer, Long> timestampsByNodeId = Map.of();
    private long lastTerm;
    /** The leader's first timestamp since the last override or the start of this worker. It may be the end of a surviving log. */
    private long firstTimestamp = Long.MAX_VALUE;
    /** The leader's next higher timestamp, which follows all lost entries. */
    private long secondTimestamp = Long.MAX_VALUE;

    /** Records a report from the leader of {@code term}, whose log ends at {@code leaderTimestamp}. */
    synchronized void recordReport(long term, long leaderTimestamp, Map<Integer, Long> reportedTimestamps) {
        if (timestampsByNodeId.isEmpty() || OverrideTerms.spansOverride(lastTerm, term)) {
            timestampsByNodeId = Map.of();
            firstTimestamp = leaderTimestamp;
            secondTimestamp = Long.MAX_VALUE;
        } else if (leaderTimestamp > firstTimestamp) {
            secondTimestamp = Math.min(secondTimestamp, leaderTimestamp);
        }
        lastTerm = term;
        Map<Integer, Long> timestamps = new HashMap<>(reportedTimestamps);
        // A new leader reports 0 for a replica that has sent it no heartbeat.
        timestamps.replaceAll((nodeId, timestamp) -> Math.max(timestamp, timestampsByNodeId.getOrDefault(nodeId, 0L)));
        timestampsByNodeId = timestamps;
    }

    /** Returns the timestamps by node id, or none if a partition at {@code appliedTimestamp} may hold lost entries. */
    synchronized Map<Integer, Long> getTimestampsFor(long appliedTimestamp) {
        return appliedTimestamp >= secondTimestamp ? timestampsByNodeId : Map.of();
    }
}
