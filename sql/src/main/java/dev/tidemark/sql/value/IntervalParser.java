package dev.tidemark.sql.value;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.tidemark.core.Interval;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses one interval, in PostgreSQL's verbose form, the SQL standard form or the ISO 8601 form with designators. */
final class IntervalParser {
    private static final int MAX_INPUT_LENGTH = 256;
    private static final String NUMBER = "(?<![\\d.])(?:[+-]?\\s*\\d+(?:\\.\\d+)?|\\.\\d+)(?![\\d.-])";
    private static final Pattern TOKEN = Pattern.compile(
            "[\\s,@]*(?:(?<sign>[+-]?)(?:(?<clock>\\d+:\\d+(?::\\d+)?(?:\\.\\d*)?)|(?<years>\\d+)-(?<months>\\d+))|(?<amount>"
                    + NUMBER + ")\\s*(?!ago)(?<unit>[dhmsy](?=\\d)|[a-z]++(?![\\d.+-])|(?![a-z]))|(?<ago>ago$))");
    private static final Pattern ISO_TOKEN = Pattern.compile("(T?)(-?\\d+\\.?\\d*)([YMWDHS])");
    /** The alternative ISO 8601 form, an empty time part, a detached sign before a clock, and a number that ends with its point. */
    private static final Pattern UNSUPPORTED_FORM =
            Pattern.compile("P\\d+-\\d.*|P.*T(\\d+:.*)?|.*[+-] +\\d+:\\d.*|(.* )?\\d+\\. .*");

    private static final int DAYS_PER_WEEK = 7;

    private final String input;
    private final Set<TimeField> seenFields = EnumSet.noneOf(TimeField.class);
    private int months;
    private int days;
    private long micros;

    private IntervalParser(String input) {
        this.input = input;
    }

    static Interval parseText(String input) {
        IntervalParser parser = new IntervalParser(input);
        String text = input.strip();
        if (text.isEmpty() || text.length() > MAX_INPUT_LENGTH) {
            throw parser.createInvalidSyntax();
        }
        if (UNSUPPORTED_FORM.matcher(text).matches()) {
            throw SqlException.createUnsupported("the interval format of " + ValueErrors.quoteInput(input));
        }
        if (Ascii.toLowerCase(text).endsWith("infinity")) {
            throw Intervals.createInfinite();
        }
        try {
            return input.startsWith("P") ? parser.parseIso(input) : parser.parseVerbose(Ascii.toLowerCase(text));
        } catch (ArithmeticException e) {
            throw new SqlException(
                    SqlState.INTERVAL_FIELD_OVERFLOW,
                    "interval field value out of range: " + ValueErrors.quoteInput(input));
        }
    }

    private Interval parseIso(String text) {
        Matcher matcher = ISO_TOKEN.matcher(text);
        boolean isTimePart = false;
        int position = 1;
        do {
            if (!matcher.region(position, text.length()).lookingAt()) {
                throw createInvalidSyntax();
            }
            isTimePart |= !matcher.group(1).isEmpty();
            String unit = matcher.group(3);
            TimeField field = unit.equals("M") && !isTimePart ? TimeField.MONTH : getField(unit);
            if (isTimePart != field.getMicros() > 0) {
                throw createInvalidSyntax();
            }
            // PostgreSQL reads this form through a double, which decides on which side of a whole day a fraction falls.
            addAmount(new BigDecimal(Double.parseDouble(matcher.group(2))), field);
            position = matcher.end();
        } while (position < text.length());
        return new Interval(months, days, micros);
    }

    private Interval parseVerbose(String text) {
        Matcher matcher = TOKEN.matcher(text).useTransparentBounds(true);
        for (int position = 0; position < text.length(); position = matcher.end()) {
            if (!matcher.region(position, text.length()).lookingAt()) {
                throw createInvalidSyntax();
            }
            if (matcher.group("ago") != null) {
                if (position == 0) {
                    throw createInvalidSyntax();
                }
                return Intervals.negate(new Interval(months, days, micros));
            } else if (matcher.group("clock") != null) {
                addClock(matcher.group("sign"), matcher.group("clock"));
            } else if (matcher.group("years") != null) {
                addAmount(new BigDecimal(matcher.group("sign") + matcher.group("years")), TimeField.YEAR);
                addAmount(
                        checkBelow(
                                new BigDecimal(matcher.group("sign") + matcher.group("months")),
                                Intervals.MONTHS_PER_YEAR),
                        TimeField.MONTH);
            } else {
                BigDecimal amount = new BigDecimal(CharMatcher.whitespace().removeFrom(matcher.group("amount")));
                String unit = matcher.group("unit");
                addAmount(amount, unit.isEmpty() ? getImpliedField(text.substring(matcher.end())) : getField(unit));
            }
        }
        return new Interval(months, days, micros);
    }

    /** A number without a unit counts seconds at the end of the input, and days before a clock or a number of hours. */
    private TimeField getImpliedField(String remainder) {
        if (remainder.isEmpty()) {
            return TimeField.SECOND;
        }
        if (!remainder.matches("[+-]?\\d+(:|\\s*h).*")) {
            throw createInvalidSyntax();
        }
        return TimeField.DAY;
    }

    /** Adds {@code h:m}, {@code h:m:s[.f]} or {@code m:s.f}. */
    private void addClock(String sign, String clock) {
        List<String> parts = new ArrayList<>(Splitter.on(':').splitToList(clock));
        if (parts.size() == 2) {
            parts.add(clock.contains(".") ? 0 : 2, "0");
        }
        addAmount(new BigDecimal(sign + parts.get(0)), TimeField.HOUR);
        addAmount(checkBelow(new BigDecimal(sign + parts.get(1)), 60), TimeField.MINUTE);
        addAmount(
                checkBelow(new BigDecimal(sign + parts.get(2)), 61).setScale(6, RoundingMode.HALF_EVEN),
                TimeField.SECOND);
    }

    private static BigDecimal checkBelow(BigDecimal amount, int bound) {
        if (amount.abs().compareTo(BigDecimal.valueOf(bound)) >= 0) {
            throw new ArithmeticException();
        }
        return amount;
    }

    private void addAmount(BigDecimal amount, TimeField field) {
        if (!seenFields.add(field)) {
            throw createInvalidSyntax();
        }
        switch (field) {
            case MICROSECONDS, MILLISECONDS, SECOND, MINUTE, HOUR -> addMicros(amount, field.getMicros());
            case DAY -> addDays(amount, 1);
            case WEEK -> addDays(amount, DAYS_PER_WEEK);
            case MONTH -> {
                months = Math.addExact(months, amount.toBigInteger().intValueExact());
                addDays(amount.remainder(BigDecimal.ONE), Intervals.DAYS_PER_MONTH);
            }
            case YEAR, DECADE, CENTURY, MILLENNIUM ->
                months = Math.addExact(
                        months,
                        amount.multiply(BigDecimal.valueOf(field.getMonths()))
                                .setScale(0, RoundingMode.HALF_EVEN)
                                .intValueExact());
            default -> throw createInvalidSyntax();
        }
    }

    private void addDays(BigDecimal amount, int daysPerUnit) {
        BigDecimal dayCount = amount.multiply(BigDecimal.valueOf(daysPerUnit));
        days = Math.addExact(days, dayCount.toBigInteger().intValueExact());
        addMicros(dayCount.remainder(BigDecimal.ONE), Interval.MICROS_PER_DAY);
    }

    private void addMicros(BigDecimal amount, long microsPerUnit) {
        micros = Math.addExact(
                micros,
                amount.multiply(BigDecimal.valueOf(microsPerUnit))
                        .setScale(0, RoundingMode.HALF_DOWN)
                        .longValueExact());
    }

    private TimeField getField(String unit) {
        TimeField field = TimeField.findField(unit);
        if (field == null) {
            throw createInvalidSyntax();
        }
        return field;
    }

    private SqlException createInvalidSyntax() {
        return ValueErrors.createInvalidSyntax(TypeKind.INTERVAL, input);
    }
}
