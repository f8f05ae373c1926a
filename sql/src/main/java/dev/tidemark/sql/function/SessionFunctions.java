package dev.tidemark.sql.function;

import dev.tidemark.core.Row;
import dev.tidemark.sql.expression.Expression;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The functions with an effect on their session. No plan contains them, because a plan may evaluate an expression any number of times, on any
 * node. They are accepted in the select list of a statement's outermost query, which the session evaluates once for each row.
 */
public final class SessionFunctions {
    /** Bound while a session evaluates such a select list. */
    public static final ScopedValue<Handler> HANDLER = ScopedValue.newInstance();

    private static final String VOID = "";
    private static final Pattern NAME = Pattern.compile(
            "pg_(try_)?advisory_|(nextval|setval|pg_(cancel|terminate)_backend|pg_stat_statements_reset)\\(");

    private static final Pattern VARYING_NAME = Pattern.compile("pg_try_advisory_|nextval\\(");

    private SessionFunctions() {}

    /** The session of the statement. */
    public interface Handler {
        /** Returns false if the lock is not available and the call may not wait. */
        boolean acquireLock(LockKey key, boolean endsWithTransaction, boolean mayWait);

        /** Returns false if the session does not hold the lock. */
        boolean releaseLock(LockKey key);

        void releaseAllLocks();

        /** Returns false if the user has no access to a session with {@code processId}. */
        boolean interruptSession(int processId, boolean terminates);

        void resetStatementStatistics();

        /** {@code relation} is a {@code regclass} value. */
        long takeNextValue(Row relation);

        /** Returns the current values in the format of {@link LastValues}. */
        String formatLastValues();

        /** The next value is {@code value}, or if that {@code isUsed} its successor. */
        void setValue(Row relation, long value, boolean isUsed);
    }

    /** An advisory lock, whose {@code key} consists of two integers if {@code isPair}. */
    public record LockKey(long key, boolean isPair, boolean isShared) {}

    public static boolean isCall(Expression node) {
        return node instanceof Expression.Call call
                && NAME.matcher(call.function()).lookingAt();
    }

    /** Returns whether {@code node} is a call whose result depends on the other sessions. */
    public static boolean hasVaryingResult(Expression node) {
        return node instanceof Expression.Call call
                && VARYING_NAME.matcher(call.function()).lookingAt();
    }

    static void defineAll(FunctionRegistry registry) {
        for (boolean isShared : List.of(false, true)) {
            String suffix = isShared ? "_shared" : "";
            for (boolean endsWithTransaction : List.of(false, true)) {
                String name = "advisory_" + (endsWithTransaction ? "xact_lock" : "lock") + suffix;
                defineLockFunction(registry, "pg_" + name, "void", isShared, key -> {
                    var _ = HANDLER.get().acquireLock(key, endsWithTransaction, true);
                    return VOID;
                });
                defineLockFunction(
                        registry,
                        "pg_try_" + name,
                        "bool",
                        isShared,
                        key -> HANDLER.get().acquireLock(key, endsWithTransaction, false));
            }
            defineLockFunction(
                    registry,
                    "pg_advisory_unlock" + suffix,
                    "bool",
                    isShared,
                    key -> HANDLER.get().releaseLock(key));
        }
        registry.define(
                "pg_cancel_backend(int4):bool",
                (Long processId) -> HANDLER.get().interruptSession(processId.intValue(), false));
        registry.define(
                "pg_terminate_backend(int4):bool",
                (Long processId) -> HANDLER.get().interruptSession(processId.intValue(), true));
        registry.defineVariadic("pg_stat_statements_reset():void", _ -> {
            HANDLER.get().resetStatementStatistics();
            return VOID;
        });
        registry.defineVariadic("pg_advisory_unlock_all():void", _ -> {
            HANDLER.get().releaseAllLocks();
            return VOID;
        });
    }

    private static void defineLockFunction(
            FunctionRegistry registry,
            String name,
            String resultType,
            boolean isShared,
            Function<LockKey, Object> body) {
        registry.define(name + "(int8):" + resultType, (Long key) -> body.apply(new LockKey(key, false, isShared)));
        registry.define(
                name + "(int4,int4):" + resultType,
                (Long high, Long low) -> body.apply(
                        new LockKey(high << Integer.SIZE | Integer.toUnsignedLong(low.intValue()), true, isShared)));
    }
}
