package dev.tidemark.sql.binder;

import dev.tidemark.sql.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of bound expressions that later copies of their text stand for. Each subquery and each volatile call is bound to values of its
 * own, so such copies are not equal. As in PostgreSQL, a sort, partition or group key that repeats an expression is that expression.
 */
final class RepeatedKeys {
    private final DeferredColumns deferred;
    private final List<Expression> shapes = new ArrayList<>();
    private final List<Expression> originals = new ArrayList<>();

    RepeatedKeys(DeferredColumns deferred) {
        this.deferred = deferred;
    }

    /** Returns the member that {@code expression} repeats, or else adds and returns {@code expression}. */
    Expression intern(Expression expression) {
        if (!deferred.hasOwnValues(expression)) {
            return expression;
        }
        Expression shape = deferred.computeShape(expression);
        if (!shapes.contains(shape)) {
            shapes.add(shape);
            originals.add(expression);
        }
        return originals.get(shapes.indexOf(shape));
    }

    /** Returns the member that {@code expression} repeats, or null. */
    @Nullable
    Expression findOriginal(Expression expression) {
        int index = shapes.isEmpty() ? -1 : shapes.indexOf(deferred.computeShape(expression));
        return index < 0 ? null : originals.get(index);
    }

    /** Adds the select list {@code outputs}. Only the first that repeats a member is replaced by it, so the others keep their own values. */
    List<Expression> internOutputs(List<Expression> outputs) {
        List<Expression> interned = new ArrayList<>();
        for (Expression output : outputs) {
            Expression original = intern(output);
            interned.add(original == output || interned.contains(original) ? output : original);
        }
        return interned;
    }
}
