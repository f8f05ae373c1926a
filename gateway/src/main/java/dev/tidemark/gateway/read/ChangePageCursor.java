package dev.tidemark.gateway.read;

import dev.tidemark.commit.protocol.ChangePage;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.ByteReader;
import org.jspecify.annotations.Nullable;

/** The changes of one partition, in the order of the change feed. One thread at a time uses it. */
public final class ChangePageCursor implements AutoCloseable {
    private final WorkerCall call;
    private ByteReader page = new ByteReader(new byte[0]);
    private ChangePage.@Nullable KeyChange head;
    private boolean isFinished;

    ChangePageCursor(WorkerCall call) {
        this.call = call;
    }

    /** Returns the next change without consuming it, or null after the last. */
    public ChangePage.@Nullable KeyChange peekChange() {
        while (head == null && !isFinished) {
            if (page.hasRemaining()) {
                head = ChangePage.readChange(page);
            } else if (readPage() instanceof ChangePage next) {
                page = new ByteReader(next.changes().getArray());
            } else {
                isFinished = true;
            }
        }
        return head;
    }

    /** Consumes and returns the next change if it has {@code timestamp}, and otherwise returns null. */
    public ChangePage.@Nullable KeyChange pollChange(long timestamp) {
        ChangePage.KeyChange change = peekChange();
        if (change == null || change.timestamp() != timestamp) {
            return null;
        }
        head = null;
        return change;
    }

    /** Consumes and returns the next whole page, or null after the last. */
    public @Nullable ChangePage readPage() {
        return call.next() instanceof WorkerProtocol.Rows response ? ChangePage.fromResponse(response) : null;
    }

    @Override
    public void close() {
        call.close();
    }
}
