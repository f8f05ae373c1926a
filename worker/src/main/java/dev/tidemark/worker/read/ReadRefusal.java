package dev.tidemark.worker.read;

import dev.tidemark.commit.protocol.WorkerProtocol;

/** Ends a request with a response that sends the caller to another replica. */
final class ReadRefusal extends RuntimeException {
    private final transient WorkerProtocol.ReadResponse response;

    ReadRefusal(WorkerProtocol.ReadResponse response) {
        super(null, null, false, false);
        this.response = response;
    }

    static ReadRefusal createUnavailable(String reason) {
        return new ReadRefusal(new WorkerProtocol.Unavailable(reason));
    }

    WorkerProtocol.ReadResponse getResponse() {
        return response;
    }
}
