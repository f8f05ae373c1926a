package dev.tidemark.gateway.wire;

import dev.tidemark.core.SqlError;
import org.jspecify.annotations.Nullable;

/** A message from the client, after the start-up packet. */
public sealed interface FrontendMessage {
    record Query(String text) implements FrontendMessage {}

    record Parse(String statementName, String text, int[] parameterOids) implements FrontendMessage {}

    record Bind(
            String portalName,
            String statementName,
            Formats parameterFormats,
            byte[] @Nullable [] parameters,
            Formats resultFormats)
            implements FrontendMessage {}

    record Describe(Target target, String name) implements FrontendMessage {}

    /** A {@code maxRowCount} of 0 or less requests all rows. */
    record Execute(String portalName, int maxRowCount) implements FrontendMessage {}

    record Close(Target target, String name) implements FrontendMessage {}

    record CopyData(byte[] data) implements FrontendMessage {}

    record CopyFail(String reason) implements FrontendMessage {}

    /** A SASLInitialResponse or SASLResponse, which only the state of the exchange tells apart. */
    record AuthenticationResponse(byte[] body) implements FrontendMessage {}

    /**
     * A well-delimited message that is malformed or too large.
     *
     * @param expectsReady whether the client waits for ReadyForQuery without sending Sync
     * @param legibleText the ASCII characters of a Query or Parse that was read, with a semicolon after each field; otherwise empty
     */
    record Invalid(SqlError error, boolean expectsReady, String legibleText) implements FrontendMessage {}

    /** The messages that have no body. */
    enum Signal implements FrontendMessage {
        SYNC,
        FLUSH,
        COPY_DONE,
        TERMINATE
    }

    /** What Describe or Close names. */
    enum Target {
        STATEMENT,
        PORTAL
    }
}
