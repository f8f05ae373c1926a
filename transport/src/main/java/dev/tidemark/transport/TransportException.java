package dev.tidemark.transport;

/** A call that ended without a response: a timeout, a lost connection, overload or a failed handler. */
public final class TransportException extends RuntimeException {
    private final boolean possiblyDelivered;

    public TransportException(String message, boolean possiblyDelivered) {
        super(message, null, false, false);
        this.possiblyDelivered = possiblyDelivered;
    }

    /** Returns false only if the handler certainly did not receive the request. */
    public boolean isPossiblyDelivered() {
        return possiblyDelivered;
    }
}
