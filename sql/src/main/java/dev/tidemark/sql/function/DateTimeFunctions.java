package dev.tidemark.sql.function;

import static dev.tidemark.core.Interval.MICROS_PER_DAY;

import com.google.common.math.LongMath;
import dev.tidemark.core.Interval;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.value.DateTimes;
import dev.tidemark.sql.value.Intervals;
import dev.tidemark.sql.value.TimeZones;
import dev.tidemark.sql.value.ValueErrors;
import dev.tidemark.sql.value.ValueFormats;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;

/** The operators and functions on dates, times and intervals. */
final class DateTimeFunctions {
    private DateTimeFunctions() {}

    static void defineAll(FunctionRegistry registry) {
        defineIntervalArithmetic(registry);
        defineDateArithmetic(registry);
        defineTimestampFunctions(registry, "timestamp", "");
        defineTimestampFunctions(registry, "timestamptz", ",$zone");
        defineExtraction(registry);
        defineConstructors(registry);
        // The first versions, which ignore the session's own abbreviations, serve older stored definitions.
        for (String hidden : List.of("", ",#2,$zone")) {
            registry.defineVariadic(
                    "timezone(text,timestamptz" + hidden + "):timestamp",
                    arguments -> DateTimes.toLocal(arguments.getLong(1), getNamedZone(arguments, 0)));
            registry.defineVariadic(
                    "timezone(text,timestamp" + hidden + "):timestamptz",
                    arguments -> DateTimes.toInstant(arguments.getLong(1), getNamedZone(arguments, 0)));
            registry.defineVariadic(
                    "date_trunc(text,timestamptz,text" + hidden + "):timestamptz",
                    arguments -> TimeFields.truncateTimestamp(
                            arguments.getText(0), arguments.getLong(1), getNamedZone(arguments, 2)));
        }
        registry.define("date_trunc(text,interval):interval", TimeFields::truncateInterval);
        registry.define("isfinite(date):bool", (Long day) -> !DateTimes.isInfinite(day));
        registry.define("age(timestamptz,$now,$zone):interval", (Long instant, Long now, String zoneName) -> {
            ZoneId zone = TimeZones.getZone(zoneName);
            return computeAgeAtMidnight(DateTimes.toLocal(instant, zone), now, zone);
        });
        registry.define(
                "age(timestamp,$now,$zone):interval",
                (Long local, Long now, String zoneName) ->
                        computeAgeAtMidnight(local, now, TimeZones.getZone(zoneName)));
    }

    private static Interval computeAgeAtMidnight(long local, long now, ZoneId zone) {
        return Intervals.computeAge(DateTimes.toTimestamp(DateTimes.toDate(DateTimes.toLocal(now, zone)), 0), local);
    }

    /** Returns the zone that the argument at {@code nameIndex} names for the timestamp at index 1. */
    private static ZoneId getNamedZone(Arguments arguments, int nameIndex) {
        long timestamp = arguments.getLong(1);
        return DateTimes.isInfinite(timestamp)
                ? ZoneOffset.UTC
                : TimeZones.getNamedZone(arguments.getText(nameIndex), timestamp, arguments.getZone());
    }

    private static void defineIntervalArithmetic(FunctionRegistry registry) {
        registry.define("+(interval,interval):interval", Intervals::add);
        registry.define(
                "-(interval,interval):interval",
                (Interval left, Interval right) -> Intervals.add(left, Intervals.negate(right)));
        registry.define("-(interval):interval", Intervals::negate);
        registry.define("*(interval,float8):interval", Intervals::multiply);
        registry.define(
                "*(float8,interval):interval",
                (Double factor, Interval interval) -> Intervals.multiply(interval, factor));
        registry.define("/(interval,float8):interval", Intervals::divide);
        registry.define("justify_hours(interval):interval", Intervals::justifyHours);
        registry.define("justify_days(interval):interval", Intervals::justifyDays);
        registry.define("justify_interval(interval):interval", Intervals::justifyInterval);
    }

    private static void defineDateArithmetic(FunctionRegistry registry) {
        registry.define("+(date,int4):date", DateTimeFunctions::addDays);
        registry.define("+(int4,date):date", (Long count, Long day) -> addDays(day, count));
        registry.define("-(date,int4):date", (Long day, Long count) -> addDays(day, -count));
        registry.define("-(date,date):int4", (Long end, Long start) -> {
            if (DateTimes.isInfinite(end) || DateTimes.isInfinite(start)) {
                throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates");
            }
            return end - start;
        });
        registry.define("+(date,time):timestamp", DateTimes::toTimestamp);
        registry.define("+(time,date):timestamp", (Long time, Long day) -> DateTimes.toTimestamp(day, time));
        registry.define("-(time,time):interval", (Long end, Long start) -> new Interval(0, 0, end - start));
        defineIntervalAddition(
                registry,
                "date",
                "):timestamp",
                (day, interval, zone) -> DateTimes.addInterval(DateTimes.toTimestamp(day, 0), interval, zone));
        defineIntervalAddition(registry, "time", "):time", (time, interval, _) -> addToTime(time, interval));
    }

    static long addToTime(long time, Interval interval) {
        return DateTimes.toTime(time + interval.micros() % MICROS_PER_DAY);
    }

    /** {@code declarationSuffix} follows the two operands in each declaration. */
    private static void defineIntervalAddition(
            FunctionRegistry registry,
            String type,
            String declarationSuffix,
            FunctionRegistry.Ternary<Long, Interval, ZoneId> addition) {
        registry.defineVariadic(
                "+(" + type + ",interval" + declarationSuffix,
                arguments -> addition.apply(arguments.getValue(0), arguments.getValue(1), arguments.getZone()));
        registry.defineVariadic(
                "+(interval," + type + declarationSuffix,
                arguments -> addition.apply(arguments.getValue(1), arguments.getValue(0), arguments.getZone()));
        registry.defineVariadic(
                "-(" + type + ",interval" + declarationSuffix,
                arguments -> addition.apply(
                        arguments.getValue(0), Intervals.negate(arguments.getValue(1)), arguments.getZone()));
    }

    /** A {@code timestamp} has no {@code zoneParameter}, so the shared bodies treat it as an instant in UTC. */
    private static void defineTimestampFunctions(FunctionRegistry registry, String type, String zoneParameter) {
        defineIntervalAddition(registry, type, zoneParameter + "):" + type, DateTimes::addInterval);
        registry.define("-(%1$s,%1$s):interval".formatted(type), Intervals::subtractTimestamps);
        registry.define("isfinite(%s):bool".formatted(type), (Long timestamp) -> !DateTimes.isInfinite(timestamp));
        registry.define("date_bin(interval,%1$s,%1$s):%1$s".formatted(type), DateTimeFunctions::findBinStart);
        registry.defineVariadic(
                "age(%1$s,%1$s%2$s):interval".formatted(type, zoneParameter),
                arguments -> Intervals.computeAge(
                        DateTimes.toLocal(arguments.getLong(0), arguments.getZone()),
                        DateTimes.toLocal(arguments.getLong(1), arguments.getZone())));
        registry.defineVariadic(
                "date_trunc(text,%1$s%2$s):%1$s".formatted(type, zoneParameter),
                arguments ->
                        TimeFields.truncateTimestamp(arguments.getText(0), arguments.getLong(1), arguments.getZone()));
        registry.defineVariadic(
                "to_char(%s,text%s):text".formatted(type, zoneParameter),
                arguments -> TimestampTemplates.formatTimestamp(
                        arguments.getLong(0),
                        arguments.getText(1),
                        zoneParameter.isEmpty() ? null : arguments.getText(2)));
    }

    private static void defineExtraction(FunctionRegistry registry) {
        for (String parameters : List.of("date", "time", "timestamp", "timestamptz,$zone", "interval")) {
            registry.defineVariadic(
                    "extract(text," + parameters + "):numeric",
                    arguments -> TimeFields.extractField(
                            arguments.getText(0),
                            arguments.getValue(1),
                            arguments.getType(1).kind(),
                            arguments.getZone()));
            registry.defineVariadic("date_part(text," + parameters + "):float8", arguments -> {
                boolean isDate = parameters.equals("date");
                Object value = isDate ? DateTimes.toTimestamp(arguments.getLong(1), 0) : arguments.<Object>getValue(1);
                return TimeFields.extractFloat(
                        arguments.getText(0),
                        value,
                        isDate ? TypeKind.TIMESTAMP : arguments.getType(1).kind(),
                        arguments.getZone());
            });
        }
    }

    private static void defineConstructors(FunctionRegistry registry) {
        String fields = "int4,int4,int4,int4,int4,float8";
        registry.defineVariadic("make_date(int4,int4,int4):date", DateTimeFunctions::createDate);
        registry.defineVariadic("make_time(int4,int4,float8):time", arguments -> createTime(arguments, 0));
        registry.defineVariadic("make_timestamp(" + fields + "):timestamp", DateTimeFunctions::createTimestamp);
        registry.defineVariadic(
                "make_timestamptz(" + fields + ",$zone):timestamptz",
                arguments -> DateTimes.toInstant(createTimestamp(arguments), arguments.getZone()));
        for (String hidden : List.of("", ",#2,$zone")) {
            registry.defineVariadic(
                    "make_timestamptz(" + fields + ",text" + hidden + "):timestamptz",
                    DateTimeFunctions::createZonedTimestamp);
        }
        registry.defineWithOptional(
                "make_interval(int4%s):interval",
                List.of("int4", "int4", "int4", "int4", "int4", "float8"), arguments -> {
                    long minutes = arguments.getOrDefault(4, 0L) * 60 + arguments.getOrDefault(5, 0L);
                    Interval seconds = Intervals.createInterval(0, 0, convertSeconds(arguments.getOrDefault(6, 0.0)));
                    long micros = LongMath.saturatedAdd(minutes * DateTimes.MICROS_PER_MINUTE, seconds.micros());
                    return Intervals.createInterval(
                            arguments.getLong(0) * Intervals.MONTHS_PER_YEAR + arguments.getOrDefault(1, 0L),
                            arguments.getOrDefault(2, 0L) * 7 + arguments.getOrDefault(3, 0L),
                            micros);
                });
        registry.define(
                "to_date(text,text):date",
                (String text, String template) -> DateTimes.toDate(TemplateParser.parseTimestamp(text, template)));
        registry.defineVariadic(
                "to_timestamp(text,text,$zone):timestamptz",
                arguments -> DateTimes.toInstant(
                        TemplateParser.parseTimestamp(arguments.getText(0), arguments.getText(1)),
                        arguments.getZone()));
        registry.define(
                "to_timestamp(float8):timestamptz",
                (Double seconds) -> seconds.isInfinite() ? seconds.longValue() : convertEpochSeconds(seconds));
    }

    /** Saturates, and maps NaN to the largest value, so that the caller's range check fails. */
    private static long convertSeconds(double seconds) {
        return Double.isNaN(seconds) ? Long.MAX_VALUE : (long) Math.rint(seconds * DateTimes.MICROS_PER_SECOND);
    }

    /** Rounds relative to the year 2000, as PostgreSQL does. */
    private static long convertEpochSeconds(double seconds) {
        long micros = convertSeconds(seconds - (double) DateTimes.POSTGRES_EPOCH_MICROS / DateTimes.MICROS_PER_SECOND);
        return DateTimes.checkTimestamp(LongMath.saturatedAdd(micros, DateTimes.POSTGRES_EPOCH_MICROS));
    }

    private static long addDays(Long day, Long count) {
        return DateTimes.isInfinite(day) ? day : DateTimes.checkDate(day + count);
    }

    private static long findBinStart(Interval stride, Long timestamp, Long origin) {
        if (DateTimes.isInfinite(timestamp)) {
            return timestamp;
        }
        if (stride.months() != 0) {
            throw SqlException.createUnsupported("date_bin with a stride that contains months or years");
        }
        long strideMicros =
                LongMath.saturatedAdd(LongMath.saturatedMultiply(stride.days(), MICROS_PER_DAY), stride.micros());
        if (DateTimes.isInfinite(strideMicros)) {
            throw ValueErrors.createOutOfRange(TypeKind.INTERVAL);
        }
        if (strideMicros <= 0) {
            throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
        }
        long phase =
                Math.floorMod(timestamp, strideMicros) - Math.floorMod(DateTimes.checkTimestamp(origin), strideMicros);
        return DateTimes.checkTimestamp(LongMath.saturatedSubtract(timestamp, Math.floorMod(phase, strideMicros)));
    }

    private static long createTimestamp(Arguments arguments) {
        return DateTimes.toTimestamp(createDate(arguments), createTime(arguments, 3));
    }

    /** A zone that starts with a sign counts east of Greenwich, as in a literal. */
    private static long createZonedTimestamp(Arguments arguments) {
        long local = createTimestamp(arguments);
        String name = arguments.getText(6);
        if (name.matches("[+-][\\d:]+")) {
            return DateTimes.checkTimestamp(local
                    + (Long) ValueFormats.parseText("1970-01-01 00:00" + name, SqlType.TIMESTAMPTZ, ZoneOffset.UTC));
        }
        if (name.matches("\\d.*")) {
            throw ValueErrors.createInvalidArgument(
                    "numeric time zone " + ValueErrors.quoteInput(name) + " must start with a sign");
        }
        return DateTimes.toInstant(local, TimeZones.getNamedZone(name, local, arguments.getZone()));
    }

    private static long createDate(Arguments arguments) {
        int year = (int) arguments.getLong(0);
        try {
            if (year != 0) {
                return DateTimes.checkDate(
                        LocalDate.of(year < 0 ? year + 1 : year, (int) arguments.getLong(1), (int) arguments.getLong(2))
                                .toEpochDay());
            }
        } catch (DateTimeException e) {
            throw new SqlException(
                    SqlState.DATETIME_FIELD_OVERFLOW, "date field value out of range: " + e.getMessage());
        }
        throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "date field value out of range: there is no year 0");
    }

    private static long createTime(Arguments arguments, int firstIndex) {
        long hour = arguments.getLong(firstIndex);
        long minute = arguments.getLong(firstIndex + 1);
        double second = arguments.<Double>getValue(firstIndex + 2);
        long micros = (hour * 60 + minute) * DateTimes.MICROS_PER_MINUTE + convertSeconds(second);
        if (hour < 0 || minute < 0 || minute > 59 || !(second >= 0 && second <= 60) || micros > MICROS_PER_DAY) {
            throw new SqlException(
                    SqlState.DATETIME_FIELD_OVERFLOW,
                    "time field value out of range: " + hour + ":" + minute + ":" + second);
        }
        return micros;
    }
}
