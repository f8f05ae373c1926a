package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The place of an expression in its statement, which decides what it may contain.
 *
 * @param name the name in error messages
 * @param deferred null if subqueries are not allowed
 * @param rowIdentity the columns that tell rows apart for volatile calls: none if there is one row, and null if {@link DeferredColumns} must derive them
 * @param windows null if window functions are not allowed
 */
record Clause(
        String name,
        @Nullable DeferredColumns deferred,
        boolean allowsSetFunctions,
        @Nullable List<Expression> rowIdentity,
        @Nullable Windows windows) {
    Clause(
            String name,
            @Nullable DeferredColumns deferred,
            boolean allowsSetFunctions,
            @Nullable List<Expression> rowIdentity) {
        this(name, deferred, allowsSetFunctions, rowIdentity, null);
    }

    /** Returns a clause that allows subqueries, but no set-returning functions. */
    static Clause createRowClause(String name, DeferredColumns deferred) {
        return new Clause(name, deferred, false, null);
    }

    static Clause createScalarClause(String name) {
        return new Clause(name, null, false, List.of());
    }

    /** Each result may be attached at another stage of the query, such as before or after its grouping. */
    List<Expression> createRowIdentity() {
        return rowIdentity != null ? rowIdentity : List.of(requireDeferred().addRowIdentity());
    }

    /** See {@link DeferredColumns#createErrorDeferral}. */
    UnaryOperator<Expression> createErrorDeferral(Expression unconditional) {
        return deferred == null ? UnaryOperator.identity() : deferred.createErrorDeferral(unconditional);
    }

    Windows requireWindows() {
        if (windows == null) {
            throw new SqlException(
                    SqlState.WINDOWING_ERROR, "window functions are not allowed in this position of " + name);
        }
        return windows;
    }

    DeferredColumns requireDeferred() {
        if (deferred == null) {
            throw SqlException.createUnsupported("a subquery in " + name);
        }
        return deferred;
    }
}
