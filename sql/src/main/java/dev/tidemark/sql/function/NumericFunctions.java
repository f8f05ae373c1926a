package dev.tidemark.sql.function;

import ch.obermuhlner.math.big.BigDecimalMath;
import dev.tidemark.sql.value.Numerics;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Arithmetic and mathematical functions on {@code numeric}, with PostgreSQL's result scales. */
final class NumericFunctions {
    private static final int GUARD_DIGITS = 50;
    /** The largest decimal exponent of a result of {@code exp}, {@code log} or an inexact {@code power}, which bounds their running time. */
    private static final int MAX_INEXACT_EXPONENT = 2606;

    private static final int MIN_INEXACT_EXPONENT = -1002;
    private static final int ESTIMATE_DIGITS = 8;
    private static final int MAX_INTEGER_POWER = 999_999_999;
    private static final double LN_10 = StrictMath.log(10);

    private NumericFunctions() {}

    static void defineAll(FunctionRegistry registry) {
        defineBinary(registry, "+", (left, right) -> Numerics.normalize(left.add(right)));
        defineBinary(registry, "-", (left, right) -> Numerics.normalize(left.subtract(right)));
        defineBinary(registry, "*", (left, right) -> Numerics.normalize(left.multiply(right)));
        defineBinary(registry, "/", Numerics::divide);
        defineBinary(registry, "div", NumericFunctions::divideToInteger);
        defineBinary(
                registry,
                "% mod",
                (left, right) -> left.subtract(divideToInteger(left, right).multiply(right)));
        defineBinary(registry, "power pow ^", NumericFunctions::raiseToPower);
        defineBinary(registry, "log", NumericFunctions::computeLogarithm);
        defineUnary(registry, "+", value -> value);
        defineUnary(registry, "-", BigDecimal::negate);
        defineUnary(registry, "abs @", BigDecimal::abs);
        defineUnary(registry, "sign", value -> BigDecimal.valueOf(value.signum()));
        defineUnary(registry, "ceil ceiling", value -> value.setScale(0, RoundingMode.CEILING));
        defineUnary(registry, "floor", value -> value.setScale(0, RoundingMode.FLOOR));
        defineUnary(registry, "trim_scale", value -> Numerics.normalize(value.stripTrailingZeros()));
        defineUnary(registry, "sqrt", NumericFunctions::computeSquareRoot);
        defineUnary(registry, "exp", NumericFunctions::computeExponential);
        defineUnary(registry, "ln", NumericFunctions::computeNaturalLogarithm);
        defineUnary(registry, "log log10", value -> computeLogarithm(BigDecimal.TEN, value));
        registry.define("to_char(numeric,text):text", NumberTemplates::formatNumber);
        Map.of("float4", 6, "float8", 15)
                .forEach((type, digitCount) -> registry.define(
                        "to_char(" + type + ",text):text",
                        (Double value, String template) -> NumberTemplates.formatFloat(value, template, digitCount)));
        for (String type : List.of("int4", "int8")) {
            registry.define(
                    "to_char(" + type + ",text):text",
                    (Long value, String template) -> NumberTemplates.formatNumber(BigDecimal.valueOf(value), template));
        }
        registry.define("scale(numeric):int4", (BigDecimal value) -> (long) value.scale());
        Map.of("round", RoundingMode.HALF_UP, "trunc", RoundingMode.DOWN).forEach((name, mode) -> {
            defineUnary(registry, name, value -> value.setScale(0, mode));
            registry.define(
                    name + "(numeric,int4):numeric",
                    (BigDecimal value, Long scale) -> Numerics.round(value, scale, mode));
        });
    }

    private static void defineUnary(FunctionRegistry registry, String names, UnaryOperator<BigDecimal> operator) {
        registry.define(names + "(numeric):numeric", (BigDecimal value) -> operator.apply(value));
    }

    private static void defineBinary(FunctionRegistry registry, String names, BinaryOperator<BigDecimal> operator) {
        registry.define(
                names + "(numeric,numeric):numeric",
                (BigDecimal left, BigDecimal right) -> operator.apply(left, right));
    }

    private static BigDecimal divideToInteger(BigDecimal dividend, BigDecimal divisor) {
        return Numerics.normalize(dividend.divide(Numerics.checkDivisor(divisor), 0, RoundingMode.DOWN));
    }

    private static BigDecimal computeSquareRoot(BigDecimal value) {
        MathDomains.checkSquareRoot(value.signum() < 0);
        int exponent = 2 * Numerics.getWeight(value) + 1;
        return computeRounded(
                exponent,
                Numerics.selectScale(exponent, value, value),
                context -> value.sqrt(new MathContext(context.getPrecision(), RoundingMode.DOWN)));
    }

    private static BigDecimal computeExponential(BigDecimal value) {
        return computePower(
                value.doubleValue() / LN_10,
                value,
                value,
                context -> BigDecimalMath.exp(value.round(context), context));
    }

    private static BigDecimal computeNaturalLogarithm(BigDecimal value) {
        int exponent = estimateLogarithmExponent(value);
        return computeRounded(
                exponent,
                Numerics.selectScale(exponent, value, value),
                context -> approximateLogarithm(value, context));
    }

    private static BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
        int exponent = -estimateLogarithmExponent(base) + estimateLogarithmExponent(value);
        if (exponent > MAX_INEXACT_EXPONENT) {
            throw Numerics.createOverflow();
        }
        return computeRounded(
                exponent,
                Numerics.selectScale(exponent, base, value),
                context -> approximateLogarithm(value, context)
                        .divide(Numerics.checkDivisor(approximateLogarithm(base, context)), context));
    }

    private static BigDecimal raiseToPower(BigDecimal base, BigDecimal exponent) {
        boolean isInteger = exponent.stripTrailingZeros().scale() <= 0;
        MathDomains.checkPower(base.signum() == 0 && exponent.signum() < 0, base.signum() < 0 && !isInteger);
        if (base.signum() == 0) {
            return (exponent.signum() == 0 ? BigDecimal.ONE : BigDecimal.ZERO)
                    .setScale(isInteger ? Numerics.selectScale(0, base, exponent) : Numerics.MIN_SIGNIFICANT_DIGITS);
        }
        double resultExponent = estimateLog10(base.abs()) * exponent.doubleValue();
        if (isInteger
                && Math.abs(exponent.doubleValue()) <= MAX_INTEGER_POWER
                && resultExponent > MIN_INEXACT_EXPONENT
                && resultExponent < Numerics.MAX_INTEGER_DIGITS) {
            return computeRounded(
                    (int) resultExponent,
                    Numerics.selectScale((int) resultExponent, base, exponent),
                    context -> base.round(new MathContext(context.getPrecision() + GUARD_DIGITS))
                            .pow(exponent.intValue(), context));
        }
        // The scale follows from this coarse estimate in PostgreSQL, which matters when the result is close to a power
        // of ten.
        int estimateScale = Math.max(0, ESTIMATE_DIGITS - estimateLogarithmExponent(base.abs()));
        BigDecimal logarithm =
                approximateLogarithm(base.abs(), MathContext.DECIMAL64).setScale(estimateScale, RoundingMode.HALF_UP);
        BigDecimal magnitude = computePower(
                logarithm
                                .multiply(exponent)
                                .setScale(estimateScale, RoundingMode.HALF_UP)
                                .doubleValue()
                        / LN_10,
                base,
                exponent,
                context -> BigDecimalMath.exp(
                        approximateLogarithm(base.abs(), context).multiply(exponent, context), context));
        return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? magnitude.negate() : magnitude;
    }

    private static BigDecimal computePower(
            double resultExponent, BigDecimal left, BigDecimal right, Function<MathContext, BigDecimal> computation) {
        if (resultExponent > MAX_INEXACT_EXPONENT) {
            throw Numerics.createOverflow();
        }
        int exponent = (int) Math.max(resultExponent, MIN_INEXACT_EXPONENT);
        return computeRounded(
                exponent,
                Numerics.selectScale(exponent, left, right),
                exponent == MIN_INEXACT_EXPONENT ? _ -> BigDecimal.ZERO : computation);
    }

    /** Runs {@code computation} with enough digits for a result of about the decimal {@code exponent}, and rounds it to {@code scale}. */
    private static BigDecimal computeRounded(int exponent, int scale, Function<MathContext, BigDecimal> computation) {
        return Numerics.round(
                computation.apply(new MathContext(Math.max(0, exponent + scale) + GUARD_DIGITS)),
                scale,
                RoundingMode.HALF_UP);
    }

    /** The library takes minutes for a large exponent or a long mantissa, so it gets a short value near 1. */
    private static BigDecimal approximateLogarithm(BigDecimal value, MathContext context) {
        int exponent = Numerics.getExponent(value.multiply(BigDecimal.TWO));
        BigDecimal distance =
                value.scaleByPowerOfTen(-exponent).subtract(BigDecimal.ONE).round(context);
        // ln(1 + x) differs from x by less than x squared.
        boolean isLinear = distance.signum() == 0 || Numerics.getExponent(distance) < -context.getPrecision();
        BigDecimal logarithm = isLinear ? distance : BigDecimalMath.log(BigDecimal.ONE.add(distance), context);
        return exponent == 0
                ? logarithm
                : logarithm.add(computeLogarithmOfTen(context).multiply(BigDecimal.valueOf(exponent)), context);
    }

    /** The constant that big-math 2.3.2 stores for ln(10) is wrong after 1,072 digits. */
    private static BigDecimal computeLogarithmOfTen(MathContext context) {
        return BigDecimalMath.log(new BigDecimal("2.5"), context)
                .add(BigDecimalMath.log(BigDecimal.valueOf(4), context));
    }

    /** Returns the decimal exponent of the natural logarithm of {@code value}, as PostgreSQL estimates it. */
    private static int estimateLogarithmExponent(BigDecimal value) {
        MathDomains.checkLogarithm(value.signum());
        BigDecimal distance = value.subtract(BigDecimal.ONE);
        return Math.abs(distance.doubleValue()) <= 0.1
                ? Numerics.getExponent(distance)
                : (int) StrictMath.log10(Math.abs(estimateLog10(value) * LN_10));
    }

    private static double estimateLog10(BigDecimal value) {
        BigDecimal distance = value.subtract(BigDecimal.ONE);
        if (Numerics.getExponent(distance) < -1) {
            return StrictMath.log1p(distance.doubleValue()) / LN_10;
        }
        int exponent = Numerics.getExponent(value);
        return exponent + StrictMath.log10(value.scaleByPowerOfTen(-exponent).doubleValue());
    }
}
