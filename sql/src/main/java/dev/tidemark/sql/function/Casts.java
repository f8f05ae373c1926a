package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import dev.tidemark.core.PaddedText;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.function.CastRules.Converter;
import dev.tidemark.sql.function.CastRules.Rule;
import dev.tidemark.sql.value.DateTimes;
import dev.tidemark.sql.value.Texts;
import dev.tidemark.sql.value.TimeZones;
import dev.tidemark.sql.value.TypeModifiers;
import dev.tidemark.sql.value.ValueFormats;
import dev.tidemark.sql.value.ValueMeter;
import dev.tidemark.sql.value.ZoneAbbreviations;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Builds and compiles casts. A cast is a call whose source and target are the types of its first argument and its result.
 * It has the session's time zone as a second argument if it involves a {@code timestamptz}; otherwise it runs in UTC.
 */
public final class Casts {
    /** Truncates strings that are too long. */
    private static final String EXPLICIT_CAST = "cast";
    /** Refuses strings that are too long. */
    private static final String ASSIGNMENT_CAST = "assignment_cast";

    /** Yields a {@link PaddedText}. The other casts drop trailing spaces, also in stored plans whose target has no length. */
    private static final String PADDING_CAST = "padding_cast";

    /** Converts a date for a comparison. One after all timestamps yields {@link DateTimes#END_MICROS} instead of an error. */
    private static final String COMPARISON_CAST = "comparison_cast";

    private static final Converter STRIP_PADDING =
            (value, _) -> value instanceof PaddedText padded ? padded.text() : value;

    private static final Map<String, Integer> RELATIVE_DAYS = Map.of("yesterday", -1, "today", 0, "tomorrow", 1);

    private static final int RESERVATION_STEP_BYTES = 1 << 20;

    private Casts() {}

    public static boolean isCast(Expression.Call call) {
        return call.function().equals(EXPLICIT_CAST)
                || isImplicitCast(call)
                || call.function().equals(PADDING_CAST);
    }

    /** Returns whether {@code call} is a cast that resolution or an assignment inserted. */
    public static boolean isImplicitCast(Expression.Call call) {
        return call.function().equals(ASSIGNMENT_CAST) || call.function().equals(COMPARISON_CAST);
    }

    /** Returns {@code operand} of a comparison with an implicit cast of dates that cannot overflow. */
    static Expression toComparisonCast(Expression operand) {
        return operand instanceof Expression.Call call
                        && isImplicitCast(call)
                        && call.arguments().getFirst().type().kind() == TypeKind.DATE
                ? new Expression.Call(COMPARISON_CAST, call.arguments(), call.type())
                : operand;
    }

    /** Undoes {@link #toComparisonCast}, so that {@code node} can be compared with a plan of release 0.3.0 or earlier. */
    public static Expression toAssignmentCast(Expression node) {
        return node instanceof Expression.Call call && call.function().equals(COMPARISON_CAST)
                ? new Expression.Call(ASSIGNMENT_CAST, call.arguments(), call.type())
                : node;
    }

    /** Returns {@code expression} without the outer casts that an assignment added. */
    public static Expression stripImplicitCasts(Expression expression) {
        Expression stripped = Expressions.stripRelabeling(expression);
        return stripped instanceof Expression.Call call && isImplicitCast(call)
                ? stripImplicitCasts(call.arguments().getFirst())
                : stripped;
    }

    /** Converts the typed {@code value} to {@code target}. A constant that this changes is kept, so that {@link #stripImplicitCasts} restores it. */
    public static Expression createStoredAssignment(Expression value, SqlType target) {
        Expression cast = createCast(value, target, CastContext.ASSIGNMENT);
        return value instanceof Expression.Constant original
                        && cast instanceof Expression.Constant converted
                        && !Objects.equals(original.value(), converted.value())
                ? createCall(value, target, CastContext.ASSIGNMENT)
                : cast;
    }

    public static boolean isAllowed(SqlType source, SqlType target, CastContext context) {
        Rule rule = findRule(source, target);
        return rule != null && rule.context().compareTo(context) <= 0;
    }

    /** Returns whether the values or elements of {@code type} are {@link PaddedText}s. */
    static boolean hasOwnPadding(SqlType type) {
        return type.kind() == TypeKind.BPCHAR && type.precision() < 0;
    }

    /** Returns the element type of an array or an {@code int2vector}. */
    static SqlType getElementType(SqlType arrayType) {
        return arrayType.isArray() ? arrayType.toElementType() : SqlType.INT2;
    }

    /** Returns the cast of {@code operand}, which {@link #isAllowed} must permit. An invalid literal fails here. */
    static Expression createCast(Expression operand, SqlType target, CastContext context) {
        SqlType source = operand.type();
        if (source.equals(target)) {
            return operand;
        }
        if (operand instanceof Expression.Constant constant
                && (constant.value() == null || source.equals(SqlType.UNKNOWN))) {
            if (!(constant.value() instanceof String text)) {
                return new Expression.Constant(null, target);
            }
            Expression value = parseLiteral(text, target.withoutModifiers());
            return createCast(
                    value instanceof Expression.Constant ? value : Intrinsics.createLiteral(value), target, context);
        }
        if (target.precision() < 0
                && !hasOwnPadding(source)
                && !hasOwnPadding(target)
                && Objects.requireNonNull(findRule(source, target)).converter() == CastRules.IDENTITY) {
            return Intrinsics.createRelabeling(operand, target);
        }
        Expression call = createCall(operand, target, context);
        return operand instanceof Expression.Constant
                        && ConstantFolder.foldConstants(call) instanceof Expression.Constant folded
                ? folded
                : call;
    }

    private static Expression createCall(Expression operand, SqlType target, CastContext context) {
        boolean needsZone = (operand.type().kind() == TypeKind.TIMESTAMPTZ) != (target.kind() == TypeKind.TIMESTAMPTZ);
        String function = context == CastContext.EXPLICIT ? EXPLICIT_CAST : ASSIGNMENT_CAST;
        return new Expression.Call(
                hasOwnPadding(target) ? PADDING_CAST : function,
                needsZone ? List.of(operand, Intrinsics.TIME_ZONE) : List.of(operand),
                target);
    }

    /** Parses a literal now, unless it depends on the statement's time or time zone, because plans are cached. */
    private static Expression parseLiteral(String text, SqlType type) {
        if (TypeCategory.getCategory(type) == TypeCategory.DATE_TIME) {
            String keyword = Ascii.toLowerCase(text.strip());
            if (keyword.equals("now")) {
                return createCast(Intrinsics.NOW, type, CastContext.EXPLICIT);
            }
            Integer dayCount = RELATIVE_DAYS.get(keyword);
            if (dayCount != null && type.kind() != TypeKind.TIME) {
                Expression today = createCast(Intrinsics.NOW, SqlType.DATE, CastContext.EXPLICIT);
                return createCast(
                        Functions.BUILT_IN.resolveOperator(
                                "+", today, new Expression.Constant((long) dayCount, SqlType.INT4)),
                        type,
                        CastContext.EXPLICIT);
            }
        }
        if (type.kind() == TypeKind.TIMESTAMPTZ
                && (ZoneAbbreviations.mayDependOnSession(text)
                        || !ValueFormats.parseText(text, type, ZoneOffset.UTC)
                                .equals(ValueFormats.parseText(text, type, ZoneOffset.ofHours(1))))) {
            return createCall(new Expression.Constant(text, SqlType.TEXT), type, CastContext.EXPLICIT);
        }
        return new Expression.Constant(ValueFormats.parseText(text, type, ZoneOffset.UTC), type);
    }

    static Evaluator compileCast(Expression.Call call, Evaluator[] arguments) {
        SqlType target = call.type();
        SqlType elementType = target.toElementType();
        Converter converter = call.function().equals(COMPARISON_CAST)
                ? adaptToType(createSaturatingConverter(elementType), target)
                : createConverter(
                        call.arguments().getFirst().type(),
                        target,
                        call.function().equals(PADDING_CAST));
        boolean truncates = call.function().equals(EXPLICIT_CAST);
        Converter limiter =
                adaptToType((value, _) -> TypeModifiers.applyModifiers(value, elementType, truncates), target);
        return (row, context) -> {
            Object value = arguments[0].evaluate(row, context);
            if (value == null) {
                return null;
            }
            ZoneId zone = arguments.length > 1 && arguments[1].evaluate(row, context) instanceof String name
                    ? TimeZones.getZone(name)
                    : ZoneOffset.UTC;
            Object converted = converter.convertValue(value, zone);
            return converted == null || target.precision() < 0 ? converted : limiter.convertValue(converted, zone);
        };
    }

    private static Converter createConverter(SqlType source, SqlType target, boolean keepsPadding) {
        if (keepsPadding && source.kind() == TypeKind.BPCHAR && source.isArray() == target.isArray()) {
            SqlType elementType = source.toElementType();
            return adaptToType(
                    (value, zone) -> Texts.splitPadding(ValueFormats.formatText(value, elementType, zone)), source);
        }
        Converter converter = Objects.requireNonNull(findRule(source, target)).converter();
        if (source.kind() == TypeKind.BPCHAR
                && (!source.isArray() || target.isArray())
                && CastRules.findRule(TypeKind.BPCHAR, target.kind()) == null) {
            // The target parses the text format, which has the padding.
            SqlType elementType = source.toElementType();
            converter = adaptToType((value, zone) -> ValueFormats.formatText(value, elementType, zone), source)
                    .andThen(converter);
        } else if (hasOwnPadding(source) && (!source.isArray() || target.isArray())) {
            converter = adaptToType(STRIP_PADDING, source).andThen(converter);
        }
        return hasOwnPadding(target) && !keepsPadding
                ? converter.andThen(adaptToType(STRIP_PADDING, target))
                : converter;
    }

    private static Converter createSaturatingConverter(SqlType timestampType) {
        Converter converter = createConverter(SqlType.DATE, timestampType, false);
        long endDay = DateTimes.toDate(DateTimes.END_MICROS);
        return (value, zone) -> {
            long day = (Long) value;
            if (day < endDay || DateTimes.isInfinite(day)) {
                return converter.convertValue(value, zone);
            }
            // East of UTC, endDay starts before END_MICROS.
            long offsetSeconds =
                    day == endDay ? Math.max(0, DateTimes.getOffsetSeconds(DateTimes.END_MICROS, zone)) : 0;
            return DateTimes.END_MICROS - offsetSeconds * DateTimes.MICROS_PER_SECOND;
        };
    }

    private static Converter adaptToType(Converter scalarConverter, SqlType type) {
        return type.isArray() ? mapElements(scalarConverter) : scalarConverter;
    }

    private static @Nullable Rule findRule(SqlType source, SqlType target) {
        TypeCategory sourceCategory = TypeCategory.getCategory(source);
        if (target.isArray() && sourceCategory == TypeCategory.ARRAY) {
            Rule rule = findRule(getElementType(source), target.toElementType());
            return rule == null || rule.converter() == CastRules.IDENTITY
                    ? rule
                    : new Rule(rule.context(), mapElements(rule.converter()));
        }
        Rule rule = source.isArray() || target.isArray() || source.getUserTypeId() != target.getUserTypeId()
                ? null
                : CastRules.findRule(source.kind(), target.kind());
        if (rule != null) {
            return rule;
        }
        SqlType plainTarget = target.withoutModifiers();
        if (sourceCategory == TypeCategory.UNKNOWN || sourceCategory == TypeCategory.STRING) {
            return new Rule(
                    sourceCategory == TypeCategory.UNKNOWN ? CastContext.IMPLICIT : CastContext.EXPLICIT,
                    (value, zone) -> ValueFormats.castText((String) value, plainTarget, zone));
        }
        if (TypeCategory.getCategory(target) == TypeCategory.STRING) {
            return new Rule(
                    CastContext.ASSIGNMENT,
                    (value, zone) ->
                            ValueFormats.castText(ValueFormats.formatText(value, source, zone), plainTarget, zone));
        }
        return null;
    }

    private static Converter mapElements(Converter converter) {
        return (array, zone) -> {
            @Nullable Object[] elements = ((Row) array).getValues();
            @Nullable Object[] results = new Object[elements.length];
            long sizeBytes = 0;
            for (int index = 0; index < elements.length; index++) {
                Object element = elements[index];
                results[index] = element == null ? null : converter.convertValue(element, zone);
                long previousBytes = sizeBytes;
                sizeBytes += Row.estimateValueBytes(results[index]);
                if (sizeBytes / RESERVATION_STEP_BYTES > previousBytes / RESERVATION_STEP_BYTES) {
                    ValueMeter.reserveBytes(sizeBytes);
                }
            }
            return Row.of(results);
        };
    }
}
