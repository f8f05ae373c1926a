package dev.tidemark.sql.expression;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The 16 pseudorandom bytes from which one volatile call computes its value. They are a function of the statement's seed and of these
 * components, so every evaluation for one row yields the same value.
 *
 * @param rowNumber if present, the last 8 bytes ascend with this bigint and then with {@code callSite}, among equal values of {@code rowIdentity}
 * @param rowIdentity expressions of any types that, together with {@code rowNumber}, differ between rows
 */
public record Entropy(int callSite, @Nullable Expression rowNumber, List<Expression> rowIdentity) {
    static final String FUNCTION = "$entropy";
    static final String ASCENDING_FUNCTION = "$ascending_entropy";

    /** The argument of a volatile function that has no call site yet, and cannot be evaluated. */
    public static final Expression UNSEEDED = new Expression.Call(FUNCTION, List.of(), SqlType.BYTEA);

    /** With the seed alone, two of four billion statements would be likely to draw the same values. */
    private static final Expression STATEMENT_KEY =
            new Expression.Tuple(List.of(Intrinsics.STATEMENT_SEED, Intrinsics.NOW), SqlType.RECORD);

    private static final int CALL_SITE_INDEX = 1;
    private static final int ROW_NUMBER_INDEX = 2;
    private static final int CALL_SITES_PER_ROW = 256;
    private static final int RANDOM_SUFFIX_BITS = 24;

    /** Returns the entropy that {@code node} is, or null if it is another expression or is not seeded. */
    public static @Nullable Entropy match(Expression node) {
        if (!(node instanceof Expression.Call(String function, List<Expression> arguments, SqlType _))
                || !(function.equals(FUNCTION) || function.equals(ASCENDING_FUNCTION))
                || arguments.isEmpty()
                || !(arguments.getFirst() instanceof Expression.Tuple(List<Expression> inputs, SqlType _))
                || !(inputs.get(CALL_SITE_INDEX) instanceof Expression.Constant(Long callSite, SqlType _))) {
            return null;
        }
        boolean isAscending = function.equals(ASCENDING_FUNCTION);
        return new Entropy(
                callSite.intValue(),
                isAscending ? inputs.get(ROW_NUMBER_INDEX) : null,
                inputs.subList(isAscending ? ROW_NUMBER_INDEX + 1 : ROW_NUMBER_INDEX, inputs.size()));
    }

    /** Replaces each seeded entropy in {@code expression}. */
    public static Expression mapAll(Expression expression, UnaryOperator<Entropy> mapper) {
        return Expressions.rewrite(
                expression,
                node -> match(node) instanceof Entropy entropy
                        ? mapper.apply(entropy).toExpression()
                        : node);
    }

    public Expression toExpression() {
        List<Expression> inputs =
                new ArrayList<>(List.of(STATEMENT_KEY, new Expression.Constant((long) callSite, SqlType.INT4)));
        if (rowNumber != null) {
            inputs.add(rowNumber);
        }
        inputs.addAll(rowIdentity);
        return new Expression.Call(
                rowNumber == null ? FUNCTION : ASCENDING_FUNCTION,
                List.of(new Expression.Tuple(inputs, SqlType.RECORD)),
                SqlType.BYTEA);
    }

    static Evaluator compileCall(Expression.Call call, Evaluator[] arguments) {
        if (arguments.length == 0) {
            throw SqlException.createUnsupported("a volatile function in this position");
        }
        boolean isAscending = call.function().equals(ASCENDING_FUNCTION);
        return (row, context) -> {
            Row inputs = (Row) Objects.requireNonNull(arguments[0].evaluate(row, context));
            return Bytes.wrap(isAscending ? computeAscendingBytes(inputs) : hashInputs(inputs));
        };
    }

    /** Hashes the key, because a group key may be evaluated for any of its equal values. */
    private static byte[] hashInputs(Row inputs) {
        return Arrays.copyOf(
                Hashing.sha256()
                        .hashBytes(KeyCodec.encodeRow(inputs).getArray())
                        .asBytes(),
                2 * Long.BYTES);
    }

    /** Adds the rank of the call to a random origin. Ranks that could coincide get different origins. */
    private static byte[] computeAscendingBytes(Row inputs) {
        long callSite = inputs.getLong(CALL_SITE_INDEX);
        long rowNumber = inputs.getLong(ROW_NUMBER_INDEX);
        @Nullable Object[] originInputs = inputs.getValues().clone();
        originInputs[CALL_SITE_INDEX] = rowNumber == 0 ? -1 : callSite / CALL_SITES_PER_ROW;
        originInputs[ROW_NUMBER_INDEX] = 0L;
        long origin = Longs.fromByteArray(hashInputs(Row.of(originInputs))) >>> 1;
        ByteBuffer bytes = ByteBuffer.wrap(hashInputs(inputs));
        long suffix = bytes.getLong(Long.BYTES) >>> (Long.SIZE - RANDOM_SUFFIX_BITS + 2) << 2;
        long rank = rowNumber * CALL_SITES_PER_ROW + callSite;
        return bytes.putLong(Long.BYTES, origin + (rank << RANDOM_SUFFIX_BITS) + suffix)
                .array();
    }
}
