package dev.tidemark.commit.protocol;

import dev.tidemark.log.LeaderRead;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import java.util.Map;

/** The call with which gateways get the values of identity columns from the log leader. */
public final class SequenceProtocol {
    /** Returns values above those of every call that ended before this one began. Repeating it only leaves a gap. */
    public static final LeaderRead<Request, Response> ALLOCATE_VALUES =
            LeaderRead.of(Endpoint.of("sequence.allocate-values", Lane.INTERACTIVE, Request.class, Response.class));

    private SequenceProtocol() {}

    /** Asks for a number of consecutive values of each sequence. */
    public record Request(Map<Integer, Integer> countsBySequenceId) {}

    /** The first of the requested values of each sequence. */
    public record Response(Map<Integer, Long> firstValuesBySequenceId) {}
}
