package dev.tidemark.sql.function;

import com.google.common.primitives.Longs;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.value.Floats;
import dev.tidemark.sql.value.ValueErrors;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;

/** Arithmetic and mathematical functions on floats. They use {@link StrictMath}, so that every node computes the same bits. */
final class FloatFunctions {
    private static final int MANTISSA_BITS = 53;

    private FloatFunctions() {}

    static void defineAll(FunctionRegistry registry) {
        defineArithmetic(registry, "(float4,float4):float4", TypeKind.FLOAT4);
        for (String operands : List.of("(float8,float8)", "(float4,float8)", "(float8,float4)")) {
            defineArithmetic(registry, operands + ":float8", TypeKind.FLOAT8);
        }
        for (String unary : List.of("(float4):float4", "(float8):float8")) {
            registry.defineIdentity("+" + unary);
            registry.define("-" + unary, (Double value) -> -value);
            registry.define("abs @" + unary, (Double value) -> Math.abs(value));
        }
        defineUnary(registry, "round", Math::rint);
        defineUnary(registry, "ceil ceiling", Math::ceil);
        defineUnary(registry, "floor", Math::floor);
        defineUnary(registry, "trunc", value -> value < 0 ? Math.ceil(value) : Math.floor(value));
        defineUnary(registry, "sign", value -> value > 0 ? 1 : value < 0 ? -1 : 0);
        defineUnary(registry, "cbrt ||/", StrictMath::cbrt);
        defineUnary(registry, "sqrt |/", value -> {
            MathDomains.checkSquareRoot(value < 0);
            return StrictMath.sqrt(value);
        });
        defineUnary(
                registry,
                "exp",
                value -> Floats.checkResult(StrictMath.exp(value), Double.isInfinite(value), Double.isInfinite(value)));
        defineUnary(registry, "ln", value -> StrictMath.log(checkLogarithm(value)));
        defineUnary(registry, "log log10", value -> StrictMath.log10(checkLogarithm(value)));
        defineUnary(registry, "degrees", value -> value / (Math.PI / 180));
        defineUnary(registry, "radians", value -> value * (Math.PI / 180));
        Map.<String, DoubleUnaryOperator>of(
                        "sin",
                        StrictMath::sin,
                        "cos",
                        StrictMath::cos,
                        "tan",
                        StrictMath::tan,
                        "asin",
                        StrictMath::asin,
                        "acos",
                        StrictMath::acos,
                        "atan",
                        StrictMath::atan)
                .forEach((name, operator) ->
                        defineUnary(registry, name, value -> checkDomain(value, operator.applyAsDouble(value))));
        registry.define("atan2(float8,float8):float8", StrictMath::atan2);
        registry.define("power pow ^(float8,float8):float8", FloatFunctions::raiseToPower);
        registry.defineConstant("pi():float8", Math.PI);
        registry.define(
                "random($entropy):float8",
                (Bytes entropy) -> Math.scalb(
                        (double) (Longs.fromByteArray(entropy.getArray()) >>> (Long.SIZE - MANTISSA_BITS)),
                        -MANTISSA_BITS));
    }

    private static void defineArithmetic(FunctionRegistry registry, String types, TypeKind kind) {
        registry.define(
                "+" + types,
                (Double left, Double right) -> Floats.checkResult(
                        Floats.roundToKind(left + right, kind), left.isInfinite() || right.isInfinite(), true));
        registry.define(
                "-" + types,
                (Double left, Double right) -> Floats.checkResult(
                        Floats.roundToKind(left - right, kind), left.isInfinite() || right.isInfinite(), true));
        registry.define(
                "*" + types,
                (Double left, Double right) -> Floats.checkResult(
                        Floats.roundToKind(left * right, kind),
                        left.isInfinite() || right.isInfinite(),
                        left == 0 || right == 0));
        registry.define("/" + types, (Double left, Double right) -> {
            if (right == 0 && !left.isNaN()) {
                throw ValueErrors.createDivisionByZero();
            }
            return Floats.checkResult(
                    Floats.roundToKind(left / right, kind), left.isInfinite(), left == 0 || right.isInfinite());
        });
    }

    private static void defineUnary(FunctionRegistry registry, String names, DoubleUnaryOperator operator) {
        registry.define(names + "(float8):float8", (Double value) -> operator.applyAsDouble(value));
    }

    private static double checkLogarithm(double value) {
        MathDomains.checkLogarithm(value == 0 ? 0 : Double.compare(value, 0));
        return value;
    }

    private static double checkDomain(double input, double result) {
        if (Double.isNaN(result) && !Double.isNaN(input)) {
            throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range");
        }
        return result;
    }

    private static double raiseToPower(Double base, Double exponent) {
        if (base == 1 || (base == -1 && exponent.isInfinite())) {
            return 1;
        }
        MathDomains.checkPower(
                base == 0 && exponent < 0, base < 0 && !exponent.isNaN() && Math.rint(exponent) != exponent);
        boolean hasInfiniteOperand = base.isInfinite() || exponent.isInfinite();
        return Floats.checkResult(StrictMath.pow(base, exponent), hasInfiniteOperand, hasInfiniteOperand || base == 0);
    }
}
