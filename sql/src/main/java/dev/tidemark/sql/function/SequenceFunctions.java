package dev.tidemark.sql.function;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.value.Texts;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** {@code nextval} and {@code setval}, which are {@link SessionFunctions}, and what replaces {@code nextval} in a plan. */
public final class SequenceFunctions {
    private static final String NEXT_VALUE = "nextval(regclass)";
    private static final String COMPUTE_VALUE = "$sequence_value(int8,bytea)";
    private static final Codec<SequenceDefinition> CODEC = Codec.of(SequenceDefinition.class);

    private SequenceFunctions() {}

    static void defineAll(FunctionRegistry registry) {
        registry.define(
                NEXT_VALUE + ":int8",
                (Row relation) -> SessionFunctions.HANDLER.get().takeNextValue(relation));
        registry.defineWithOptional(
                "setval(regclass,int8%s):int8",
                List.of("bool"), arguments -> {
                    long value = arguments.getValue(1);
                    SessionFunctions.HANDLER
                            .get()
                            .setValue(arguments.getValue(0), value, arguments.getOrDefault(2, true));
                    return value;
                });
        registry.defineCompiler(COMPUTE_VALUE + ":int8", (call, arguments) -> {
            SequenceDefinition sequence = CODEC.decode(((Bytes) Objects.requireNonNull(
                            ((Expression.Constant) call.arguments().get(1)).value()))
                    .getArray());
            return (row, context) -> arguments[0].evaluate(row, context) instanceof Long count
                    ? (Object) sequence.computeValue(count)
                    : null;
        });
    }

    public static boolean isSetValue(Expression node) {
        return node instanceof Expression.Call call && call.function().startsWith("setval(");
    }

    /** Returns the {@code regclass} value of {@code node} if that is a call of {@code nextval} with a constant, and otherwise null. */
    public static @Nullable Row findSequence(Expression node) {
        return node instanceof Expression.Call call
                        && call.function().equals(NEXT_VALUE)
                        && call.arguments().getFirst() instanceof Expression.Constant constant
                ? (Row) constant.value()
                : null;
    }

    /** Returns the call of {@code nextval} that a default stores. */
    public static Expression createCall(SequenceDefinition sequence) {
        Row relation = Row.of((long) sequence.id(), Texts.quoteIdentifier(sequence.getName()));
        return new Expression.Call(
                NEXT_VALUE, List.of(new Expression.Constant(relation, SqlType.of(TypeKind.REGCLASS))), SqlType.INT8);
    }

    /** Returns the value of {@code sequence} for {@code count}. It has no part that DDL changes without changing the values. */
    public static Expression createValue(SequenceDefinition sequence, Expression count) {
        SequenceDefinition mapping = new SequenceDefinition(
                sequence.id(), sequence.name(), SqlType.INT8, sequence.range(), 0, 0, sequence.counter(), null);
        return new Expression.Call(
                COMPUTE_VALUE,
                List.of(count, new Expression.Constant(Bytes.wrap(CODEC.encode(mapping)), SqlType.BYTEA)),
                SqlType.INT8);
    }
}
