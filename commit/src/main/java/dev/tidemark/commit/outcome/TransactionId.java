package dev.tidemark.commit.outcome;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The name of a write transaction, which its client can know before sending it.
 *
 * <p>Consecutive transactions of one commit request share the outcome row of the first, and are its <em>followers</em>.
 */
public sealed interface TransactionId {
    /**
     * An id that the client chose. It may have been used before, so it is probed like a unique key. One of the form {@code
     * timed:millis:text} is <em>timed</em> and expires; any other is <em>permanent</em>.
     *
     * <p>A pipeline numbers its transactions {@code text}, {@code text/2}, {@code text/3} and so on. Only the first of each
     * block of 64 numbers has followers, so that a look-up has to read at most two rows.
     */
    @Tag(0x8DD4325F)
    record Request(String text) implements TransactionId {
        private static final int BLOCK_SIZE = 64;
        private static final String TIMED_PREFIX = "timed:";
        private static final int MAX_TIME_DIGITS = 15;

        /** Returns the id that a client wrote as {@code text}. Throws 22023 if it has the prefix of a timed id but not its form. */
        public static Request parse(String text) {
            Request id = new Request(text);
            if (text.startsWith(TIMED_PREFIX) && id.isPermanent()) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "request id \"" + text + "\" must have the form " + TIMED_PREFIX
                                + "<Unix time in milliseconds>:<unique text>");
            }
            return id;
        }

        @Override
        public OptionalLong parseTimeMicros() {
            if (!text.startsWith(TIMED_PREFIX)) {
                return OptionalLong.empty();
            }
            int endIndex = text.indexOf(':', TIMED_PREFIX.length());
            Long millis =
                    endIndex < 0 || endIndex == text.length() - 1 || endIndex > TIMED_PREFIX.length() + MAX_TIME_DIGITS
                            ? null
                            : Longs.tryParse(text.substring(TIMED_PREFIX.length(), endIndex));
            // The key of an outcome holds the time as a number, so that must have one spelling.
            return millis == null || text.charAt(TIMED_PREFIX.length()) < '1'
                    ? OptionalLong.empty()
                    : OptionalLong.of(millis * 1_000);
        }

        @Override
        public boolean isPermanent() {
            return parseTimeMicros().isEmpty();
        }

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

        /** Returns the id of the transaction before this one in its pipeline, or null if this id has no number. */
        public @Nullable Request findPredecessor() {
            Numbered numbered = parseNumber();
            return numbered.number() == 1 ? null : createNumbered(numbered.text(), numbered.number() - 1);
        }

        /** Returns the only id whose follower this one can be, or an equal id if there is none. */
        public Request getBlockStart() {
            Numbered numbered = parseNumber();
            return createNumbered(numbered.text(), numbered.number() - (numbered.number() - 1) % BLOCK_SIZE);
        }

        /** The prefix of a timed id becomes a negative sequence, which saves an outcome 29 bytes. */
        private Row createKeyColumns() {
            OptionalLong timeMicros = parseTimeMicros();
            return timeMicros.isEmpty()
                    ? Row.of(text, 0L)
                    : Row.of(
                            text.substring(text.indexOf(':', TIMED_PREFIX.length()) + 1),
                            -timeMicros.getAsLong() / 1_000);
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
    @Tag(0x5C2254C8)
    record Session(String sessionId, long sequence) implements TransactionId {
        @Override
        public TransactionId findFollower(int distance) {
            return new Session(sessionId, sequence + distance);
        }
    }

    /** Returns the id that may be at the index {@code distance}, at least 1, in the outcome row of this id, if any may. */
    @Nullable
    TransactionId findFollower(int distance);

    /** Returns the time of a timed id, or nothing for any other. */
    default OptionalLong parseTimeMicros() {
        return OptionalLong.empty();
    }

    /** Returns whether the outcome is retained until an administrator purges it. */
    default boolean isPermanent() {
        return false;
    }

    /** Returns the table that decides whether this id has an outcome. */
    default TableDefinition getOutcomeTable() {
        return isPermanent() ? SystemTables.PERMANENT_OUTCOMES : SystemTables.EXPIRING_OUTCOMES;
    }

    /** Returns the primary key columns of this id's row in an outcome table. */
    default Row getKeyColumns() {
        return switch (this) {
            case Request request -> request.createKeyColumns();
            case Session session -> Row.of(session.sessionId(), session.sequence());
        };
    }

    /** Returns the id whose {@link #getKeyColumns} lead {@code row}. */
    static TransactionId fromKeyColumns(Row row) {
        String name = (String) Objects.requireNonNull(row.get(0));
        long sequence = row.getLong(1);
        if (sequence > 0) {
            return new Session(name, sequence);
        }
        return new Request(sequence == 0 ? name : Request.TIMED_PREFIX + -sequence + ":" + name);
    }

    default Bytes encodeKey() {
        return KeyCodec.encodeRow(getKeyColumns());
    }
}
