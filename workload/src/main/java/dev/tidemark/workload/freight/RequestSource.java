package dev.tidemark.workload.freight;

import dev.tidemark.workload.client.RetryingClient;
import java.sql.SQLException;

/** Generates, sends and checks the requests of one session. Confined to that session's thread. */
interface RequestSource {
    /** A generated request. Generation precedes the intended send time, so it is not part of the latency. */
    record Request(RequestKind kind, Action action) {}

    /** Sends a request and checks its response. */
    interface Action {
        void send(RetryingClient client) throws SQLException;
    }

    Request createRequest();
}
