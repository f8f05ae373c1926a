package dev.tidemark.sql.syntax;

import dev.tidemark.core.codec.Tag;
import java.util.List;

/**
 * One FOR UPDATE or FOR SHARE clause.
 *
 * @param relationNames the relations after OF, or none for all of them
 */
public record LockingClause(Mode mode, WaitPolicy waitPolicy, List<String> relationNames) {
    /** The row lock modes of PostgreSQL, in ascending order of strength. */
    public enum Mode {
        @Tag(1)
        KEY_SHARE,
        @Tag(2)
        SHARE,
        @Tag(3)
        NO_KEY_UPDATE,
        @Tag(4)
        UPDATE;

        /** Returns whether two transactions cannot lock one row in this mode and in {@code other}. */
        public boolean conflictsWith(Mode other) {
            return switch (this) {
                case KEY_SHARE -> other == UPDATE;
                case SHARE -> other == UPDATE || other == NO_KEY_UPDATE;
                case NO_KEY_UPDATE -> other != KEY_SHARE;
                case UPDATE -> true;
            };
        }
    }

    /** The response to a conflicting lock. Of several clauses for one table, the policy that is declared last here applies. */
    public enum WaitPolicy {
        @Tag(1)
        WAIT,
        @Tag(2)
        SKIP_LOCKED,
        @Tag(3)
        NOWAIT
    }
}
