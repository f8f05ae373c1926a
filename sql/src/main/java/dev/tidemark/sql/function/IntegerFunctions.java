package dev.tidemark.sql.function;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.value.Integers;
import dev.tidemark.sql.value.ValueErrors;
import java.math.BigInteger;
import java.util.List;
import java.util.function.LongBinaryOperator;

/** Arithmetic and bit operations on the integer types. Overflow is an error. */
final class IntegerFunctions {
    private IntegerFunctions() {}

    static void defineAll(FunctionRegistry registry) {
        for (TypeKind kind : List.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8)) {
            defineForKind(registry, kind);
        }
        registry.define("to_hex(int4):text", (Long value) -> Integer.toHexString(value.intValue()));
        registry.define("to_hex(int8):text", (Long value) -> Long.toHexString(value));
        for (TypeKind kind : List.of(TypeKind.INT4, TypeKind.INT8)) {
            String type = kind.getCatalogName();
            defineChecked(
                    registry,
                    "gcd",
                    kind,
                    (left, right) -> BigInteger.valueOf(left)
                            .gcd(BigInteger.valueOf(right))
                            .longValueExact());
            defineChecked(
                    registry,
                    "lcm",
                    kind,
                    (left, right) -> left == 0 || right == 0
                            ? 0
                            : Math.absExact(Math.multiplyExact(
                                    left / LongMath.gcd(Math.absExact(left), Math.absExact(right)), right)));
            registry.define("random(%1$s,%1$s,$entropy):%1$s".formatted(type), IntegerFunctions::drawInteger);
        }
    }

    private static void defineForKind(FunctionRegistry registry, TypeKind kind) {
        String type = kind.getCatalogName();
        defineChecked(registry, "+", kind, Math::addExact);
        defineChecked(registry, "-", kind, Math::subtractExact);
        defineChecked(registry, "*", kind, Math::multiplyExact);
        defineChecked(registry, "/", kind, (left, right) -> Math.divideExact(left, checkDivisor(right)));
        defineChecked(registry, "% mod", kind, (left, right) -> left % checkDivisor(right));
        defineChecked(registry, "&", kind, (left, right) -> left & right);
        defineChecked(registry, "|", kind, (left, right) -> left | right);
        defineChecked(registry, "#", kind, (left, right) -> left ^ right);
        String unary = "(" + type + "):" + type;
        registry.defineIdentity("+" + unary);
        registry.define("-" + unary, (Long value) -> negateInteger(value, kind));
        registry.define("abs @" + unary, (Long value) -> value < 0 ? negateInteger(value, kind) : value);
        registry.define("~" + unary, (Long value) -> ~value);
        String shift = "(" + type + ",int4):" + type;
        int distanceMask = kind == TypeKind.INT8 ? Long.SIZE - 1 : Integer.SIZE - 1;
        int unusedBitCount = Long.SIZE - kind.getSizeBytes() * Byte.SIZE;
        registry.define(
                "<<" + shift,
                (Long value, Long distance) -> value << (distance & distanceMask) << unusedBitCount >> unusedBitCount);
        registry.define(">>" + shift, (Long value, Long distance) -> value >> (distance & distanceMask));
    }

    /** {@code operator} reports the overflow of a long by an {@link ArithmeticException}. */
    private static void defineChecked(
            FunctionRegistry registry, String names, TypeKind kind, LongBinaryOperator operator) {
        registry.defineCompiler(names + "(%1$s,%1$s):%1$s".formatted(kind.getCatalogName()), (_, arguments) -> {
            Evaluator first = arguments[0];
            Evaluator second = arguments[1];
            return (row, context) -> {
                Long left = (Long) first.evaluate(row, context);
                Long right = (Long) second.evaluate(row, context);
                try {
                    return left == null || right == null
                            ? null
                            : Integers.checkRange(operator.applyAsLong(left, right), kind);
                } catch (ArithmeticException e) {
                    throw ValueErrors.createOutOfRange(kind);
                }
            };
        });
    }

    private static long negateInteger(long value, TypeKind kind) {
        if (value == Long.MIN_VALUE) {
            throw ValueErrors.createOutOfRange(kind);
        }
        return Integers.checkRange(-value, kind);
    }

    private static long checkDivisor(long divisor) {
        if (divisor == 0) {
            throw ValueErrors.createDivisionByZero();
        }
        return divisor;
    }

    private static long drawInteger(Long minimum, Long maximum, Bytes entropy) {
        if (minimum > maximum) {
            throw ValueErrors.createInvalidArgument("lower bound must be less than or equal to upper bound");
        }
        long bits = Longs.fromByteArray(entropy.getArray());
        long valueCount = maximum - minimum + 1;
        return valueCount == 0 ? bits : minimum + Math.unsignedMultiplyHigh(bits, valueCount);
    }
}
