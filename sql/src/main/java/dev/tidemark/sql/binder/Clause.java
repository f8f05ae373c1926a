package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * The place of an expression in its statement, which decides what it may contain.
 *
 * @param name the name in error messages
 * @param deferred null if subqueries are not allowed
 * @param grouping null if aggregates are not allowed
 * @param perRow whether the expression is evaluated for many rows, so that a volatile call needs a row number
 */
record Clause(
        String name,
        @Nullable DeferredColumns deferred,
        @Nullable Grouping grouping,
        boolean allowsSetFunctions,
        boolean perRow) {
    /** Returns a clause that allows subqueries, but neither aggregates nor set-returning functions. */
    static Clause createRowClause(String name, DeferredColumns deferred) {
        return new Clause(name, deferred, null, false, true);
    }

    static Clause createScalarClause(String name) {
        return new Clause(name, null, null, false, false);
    }

    DeferredColumns requireDeferred() {
        if (deferred == null) {
            throw SqlException.createUnsupported("a subquery in " + name);
        }
        return deferred;
    }
}
