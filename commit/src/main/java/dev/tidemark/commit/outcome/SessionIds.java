package dev.tidemark.commit.outcome;

import com.google.common.primitives.Longs;
import java.util.OptionalLong;

/** The id of a client's session ends with the timestamp at which it started, which tells whether its outcomes can have expired. */
public final class SessionIds {
    /** No gateway issues a longer id. It bounds the bytes of the fences in the cluster state. */
    public static final int MAX_ID_LENGTH = 64;

    private static final char SEPARATOR = '.';
    private static final String POOLED_PREFIX = "pooled-";

    private SessionIds() {}

    /** {@code startTimestamp} must be that of a committed log entry. */
    public static String createId(String uniqueName, long startTimestamp) {
        return uniqueName + SEPARATOR + Long.toString(startTimestamp, Character.MAX_RADIX);
    }

    /** Returns the id that replaces {@code sessionId} if a pooler shares the session among its clients. */
    public static String markPooled(String sessionId) {
        return POOLED_PREFIX + sessionId;
    }

    public static boolean isPooled(String sessionId) {
        return sessionId.startsWith(POOLED_PREFIX);
    }

    public static boolean isIssuedBy(String sessionId, int nodeId) {
        return sessionId.startsWith(nodeId + "-", isPooled(sessionId) ? POOLED_PREFIX.length() : 0);
    }

    /** Returns nothing for the sessions of the system itself and of releases up to 0.2.0. */
    public static OptionalLong parseStartTimestamp(String sessionId) {
        int separatorIndex = sessionId.lastIndexOf(SEPARATOR);
        Long timestamp = separatorIndex < 0
                ? null
                : Longs.tryParse(sessionId.substring(separatorIndex + 1), Character.MAX_RADIX);
        return timestamp == null ? OptionalLong.empty() : OptionalLong.of(timestamp);
    }
}
