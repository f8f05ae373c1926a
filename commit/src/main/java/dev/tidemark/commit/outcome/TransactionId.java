package dev.tidemark.commit.outcome;

import com.google.common.primitives.Ints;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.KeyCodec;
import org.jspecify.annotations.Nullable;

/**
 * The name of a write transaction, which its client can know before sending it.
 *
 * <p>Consecutive transactions of one commit request share the outcome row of the first, and are its <em>followers</em>.
 */
public sealed interface TransactionId {
    /**
     * An id that the client chose. It may have been used before, so it is probed like a unique key.
     *
     * <p>A pipeline numbers its transactions {@code text}, {@code text/2}, {@code text/3} and so on. Only the first of each
     * block of 64 numbers has followers, so that a look-up has to read at most two rows.
     */
    record Request(String text) implements TransactionId {
        private static final int BLOCK_SIZE = 64;

        /** Returns the id of the {@code number}-th transaction, counted from 1, of the pipeline that is named {@code text}. */
        public static Request createNumbered(String text, int number) {
            return new Request(number == 1 ? text : text + "/" + number);
        }

        @Override
        public @Nullable TransactionId findFollower(int distance) {
            Numbered numbered = parseNumber();
            if (numbered.number() % BLOCK_SIZE != 1 || distance >= BLOCK_SIZE) {
                return null;
            }
            // The last block overflows.
            int number = numbered.number() + distance;
            return number > 0 ? createNumbered(numbered.text(), number) : null;
        }

        /** Returns the only id whose follower this one can be, or an equal id if there is none. */
        public Request getBlockStart() {
            Numbered numbered = parseNumber();
            return createNumbered(numbered.text(), numbered.number() - (numbered.number() - 1) % BLOCK_SIZE);
        }

        private Numbered parseNumber() {
            int separatorIndex = text.lastIndexOf('/');
            String suffix = separatorIndex < 0 ? "" : text.substring(separatorIndex + 1);
            Integer number = suffix.startsWith("0") ? null : Ints.tryParse(suffix);
            return number == null || number < 2
                    ? new Numbered(text, 1)
                    : new Numbered(text.substring(0, separatorIndex), number);
        }

        private record Numbered(String text, int number) {}
    }

    /** The {@code sequence}-th transaction of a session, counted from 1. Each is submitted by one call only. */
    record Session(String sessionId, long sequence) implements TransactionId {
        @Override
        public TransactionId findFollower(int distance) {
            return new Session(sessionId, sequence + distance);
        }
    }

    /** Returns the id that may be at the index {@code distance}, at least 1, in the outcome row of this id, if any may. */
    @Nullable
    TransactionId findFollower(int distance);

    /** Returns the primary key columns of this id's row in {@link SystemTables#OUTCOMES}. */
    default Row getKeyColumns() {
        return switch (this) {
            case Request request -> Row.of(request.text(), 0L);
            case Session session -> Row.of(session.sessionId(), session.sequence());
        };
    }

    default Bytes encodeKey() {
        return KeyCodec.encodeRow(getKeyColumns());
    }
}
