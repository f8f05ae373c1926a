package dev.tidemark.gateway.pipeline;

import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.SqlError;
import dev.tidemark.gateway.settings.SessionSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects the {@link UndoneWrite#UNORDERED} and {@link UndoneWrite#EARLIER_BLOCK} writes for the next outcome of a session's request id. For the session's thread only. */
final class UnorderedWrites {
    private final SessionSettings settings;
    private final List<UndoneWrite> writes = new ArrayList<>(0);
    private TransactionId.@Nullable Request id;
    private long assignmentNumber;

    UnorderedWrites(SessionSettings settings) {
        this.settings = settings;
    }

    void addWriteOfUndoneBlock(UndoneWrite write) {
        addWrite(write.withIndex(UndoneWrite.EARLIER_BLOCK));
    }

    private void addWrite(UndoneWrite write) {
        discardWritesOfOtherId();
        if (id != null && writes.size() < OutcomeSignature.MAX_UNDONE_WRITE_COUNT) {
            writes.add(write);
        }
    }

    void addFailedWrite(long digest, SqlError error) {
        addWrite(new UndoneWrite(UndoneWrite.UNORDERED, digest, 0, error.state(), error.constraintName()));
    }

    List<UndoneWrite> listWrites() {
        if (!writes.isEmpty()) {
            discardWritesOfOtherId();
        }
        return List.copyOf(writes);
    }

    void discardWrites() {
        writes.clear();
    }

    private void discardWritesOfOtherId() {
        if (!Objects.equals(id, settings.peekRequestId())) {
            id = settings.peekRequestId();
            discardWrites();
        } else if (assignmentNumber != settings.getRequestIdAssignmentNumber()) {
            // The client has set the id for a new attempt, and a resubmission need not repeat the earlier ones.
            writes.replaceAll(write -> write.withIndex(UndoneWrite.UNORDERED));
        }
        assignmentNumber = settings.getRequestIdAssignmentNumber();
    }
}
