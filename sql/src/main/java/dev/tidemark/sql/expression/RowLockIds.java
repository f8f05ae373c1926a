package dev.tidemark.sql.expression;

import com.google.common.hash.Hashing;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Identifies the lock of a row by a 64-bit hash of its table and primary key. */
public final class RowLockIds {
    /** Stands for the row that an outer join did not find. */
    public static final long NONE = 0;

    static final String FUNCTION = "$row_lock_id";

    private RowLockIds() {}

    public static long computeId(int tableId, Bytes primaryKey) {
        long highHalf = Hashing.murmur3_32_fixed(tableId)
                .hashBytes(primaryKey.getArray())
                .asInt();
        return highHalf << Integer.SIZE | Integer.toUnsignedLong(primaryKey.hashCode());
    }

    /** Returns the {@link Bytes#hashCode} of the primary key. */
    public static int getKeyHash(long lockId) {
        return (int) lockId;
    }

    /** Returns a hash of the primary key that is independent of {@link #getKeyHash}. */
    public static int getSecondKeyHash(long lockId) {
        return (int) (lockId >> Integer.SIZE);
    }

    /** Returns the lock id of the row of {@code tableId} whose primary key has the values of {@code keyColumns}. */
    public static Expression createCall(int tableId, List<? extends Expression> keyColumns) {
        List<Expression> arguments = new ArrayList<>(keyColumns);
        arguments.addFirst(new Expression.Constant((long) tableId, SqlType.INT4));
        return new Expression.Call(FUNCTION, List.copyOf(arguments), SqlType.INT8);
    }

    public static boolean isCall(Expression.Call call) {
        return call.function().equals(FUNCTION);
    }

    static Evaluator compileCall(Evaluator[] arguments) {
        return (row, context) -> {
            @Nullable Object[] key = new Object[arguments.length - 1];
            Arrays.setAll(key, index -> arguments[index + 1].evaluate(row, context));
            int tableId = Math.toIntExact((Long) Objects.requireNonNull(arguments[0].evaluate(row, context)));
            return computeId(tableId, KeyCodec.encodeRow(Row.of(key)));
        };
    }
}
