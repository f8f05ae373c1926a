package dev.tidemark.gateway.statement;

import dev.tidemark.dataflow.source.UpdateCursor;

/** The rows of COPY FROM STDIN. */
public interface ClientInput extends UpdateCursor {
    /** Returns whether all data has arrived, so that reading the rows cannot wait for the client. */
    boolean isComplete();
}
