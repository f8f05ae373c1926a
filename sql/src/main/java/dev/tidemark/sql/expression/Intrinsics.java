package dev.tidemark.sql.expression;

import com.google.common.base.Verify;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The calls that are part of the expression language, and not of the function library. Only they read the statement context, so all other functions are pure. */
public final class Intrinsics {
    /** Stands for every setting in the result of {@link Expressions#collectSettings}. */
    public static final String ALL_SETTINGS = "*";

    public static final String RELABEL = "$relabel";
    private static final String LITERAL = "$literal";
    private static final String START_TIME = "$start_time";
    private static final String STATEMENT_TIME = "$statement_time";
    private static final String SEED = "$seed";
    private static final String SETTING = "$setting";
    private static final String REPRESENTATION = "$representation";
    private static final String ROW_ID = "$row_id";
    public static final String TIME_ZONE_SETTING = "timezone";

    /** The time zone in which the statement was prepared, if the session has changed its zone since. No client can set it. */
    public static final String LITERAL_ZONE_SETTING = "$literal_timezone";

    /** Holds the results of {@code currval} and {@code lastval}. No client can set it. */
    public static final String SEQUENCE_VALUES_SETTING = "$sequence_values";

    /** The value of {@code now()}, which is the start of the transaction. */
    public static final Expression NOW = new Expression.Call(START_TIME, List.of(), SqlType.TIMESTAMPTZ);
    /** The value of {@code statement_timestamp()}. Plans get it from {@code Catalog.selectStatementStart}. */
    public static final Expression STATEMENT_START =
            new Expression.Call(STATEMENT_TIME, List.of(), SqlType.TIMESTAMPTZ);
    /** The name of the session's time zone. */
    public static final Expression TIME_ZONE = createSetting(TIME_ZONE_SETTING);

    static final Expression STATEMENT_SEED = new Expression.Call(SEED, List.of(), SqlType.INT8);

    private Intrinsics() {}

    /** Returns the value of the setting {@code name}, or NULL if the context has none. */
    public static Expression createSetting(String name) {
        return createSetting(new Expression.Constant(name, SqlType.TEXT));
    }

    /** Returns the value of the setting whose name is the value of {@code name}, which must read no column. */
    public static Expression createSetting(Expression name) {
        return new Expression.Call(SETTING, List.of(name), SqlType.TEXT);
    }

    /** Returns the hidden key of the row with the bigint {@code ordinal}. Keys with a later {@code statementStart} sort later. */
    public static Expression createRowId(Expression statementStart, Expression ordinal) {
        return new Expression.Call(ROW_ID, List.of(statementStart, STATEMENT_SEED, ordinal), SqlType.BYTEA);
    }

    public static boolean isRowId(Expression.Call call) {
        return call.function().equals(ROW_ID);
    }

    /** Returns {@code operand} as a {@code type} that has the same representation. */
    public static Expression createRelabeling(Expression operand, SqlType type) {
        return operand instanceof Expression.Constant constant
                ? new Expression.Constant(constant.value(), type)
                : new Expression.Call(RELABEL, List.of(operand), type);
    }

    /** Marks {@code value} as a literal, such as {@code 'today'}, that needs the statement context. A definition stores its value. */
    public static Expression createLiteral(Expression value) {
        Expression zone =
                new Expression.Coalesce(List.of(createSetting(LITERAL_ZONE_SETTING), TIME_ZONE), SqlType.TEXT);
        return new Expression.Call(
                LITERAL,
                List.of(Expressions.rewrite(value, node -> node.equals(TIME_ZONE) ? zone : node)),
                value.type());
    }

    public static boolean isLiteral(Expression node) {
        return node instanceof Expression.Call call && call.function().equals(LITERAL);
    }

    /** Returns bytes that are equal only for identical values of {@code operand}, so that they tell {@code 1.0} from {@code 1.00}. */
    public static Expression createRepresentation(Expression operand) {
        return new Expression.Call(REPRESENTATION, List.of(operand), SqlType.BYTEA);
    }

    public static boolean readsContext(Expression node) {
        return node instanceof Expression.Parameter
                || (node instanceof Expression.Call call
                        && switch (call.function()) {
                            case START_TIME, STATEMENT_TIME, SEED, SETTING -> true;
                            default -> false;
                        });
    }

    /** Returns whether {@code node} has another value in each execution of its statement. */
    public static boolean readsTimeOrSeed(Expression node) {
        return node.equals(NOW)
                || node.equals(STATEMENT_START)
                || node.equals(STATEMENT_SEED)
                || node.equals(Entropy.UNSEEDED);
    }

    /** Returns whether {@code expression} reads the time, a random value, {@code currval} or {@code lastval}. */
    public static boolean variesBySubmission(Expression expression) {
        return Expressions.containsNode(
                expression, node -> readsTimeOrSeed(node) || SEQUENCE_VALUES_SETTING.equals(getSettingName(node)));
    }

    static @Nullable String getSettingName(Expression node) {
        if (!(node instanceof Expression.Call call && call.function().equals(SETTING))) {
            return null;
        }
        return call.arguments().getFirst() instanceof Expression.Constant(String name, SqlType _)
                ? name.toLowerCase(Locale.ROOT)
                : ALL_SETTINGS;
    }

    /** Returns null if {@code call} is not an intrinsic. */
    public static @Nullable Evaluator compileCall(Expression.Call call, Evaluator[] arguments) {
        return switch (call.function()) {
            case RELABEL, LITERAL -> arguments[0];
            case START_TIME -> (_, context) -> checkHasTime(context).getTransactionStartMicros();
            case STATEMENT_TIME -> (_, context) -> checkHasTime(context).startMicros();
            case SEED -> (_, context) -> context.seed();
            case SETTING ->
                (row, context) -> arguments[0].evaluate(row, context) instanceof String name
                        ? findSetting(name.toLowerCase(Locale.ROOT), context)
                        : null;
            case Entropy.FUNCTION, Entropy.ASCENDING_FUNCTION -> Entropy.compileCall(call, arguments);
            case DeferredErrors.DEFER_FUNCTION -> DeferredErrors.compileDefer(arguments[0]);
            case DeferredErrors.RAISE_FUNCTION -> DeferredErrors.compileRaise(arguments[0]);
            case RowLockIds.FUNCTION -> RowLockIds.compileCall(arguments);
            case REPRESENTATION ->
                (row, context) ->
                        Bytes.wrap(Row.of(arguments[0].evaluate(row, context)).getEncoded());
            case ROW_ID ->
                (row, context) -> {
                    ByteBuffer key = ByteBuffer.allocate(arguments.length * Long.BYTES);
                    for (Evaluator argument : arguments) {
                        key.putLong((Long) Objects.requireNonNull(argument.evaluate(row, context)));
                    }
                    return Bytes.wrap(key.array());
                };
            default -> null;
        };
    }

    private static StatementContext checkHasTime(StatementContext context) {
        Verify.verify(context != StatementContext.EMPTY, "the current time was evaluated without a statement context");
        return context;
    }

    private static @Nullable String findSetting(String name, StatementContext context) {
        String value = context.settings().get(name);
        Verify.verify(value != null || !name.equals(TIME_ZONE_SETTING), "the statement context has no time zone");
        return value;
    }
}
