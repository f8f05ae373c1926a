package dev.tidemark.sql.value;

import com.google.common.base.Ascii;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The units of interval input, {@code extract} and {@code date_trunc}, with their accepted spellings. */
public enum TimeField {
    MICROSECONDS("microsecond", "us", "usec", "usecs", "usecond", "useconds"),
    MILLISECONDS("millisecond", "ms", "msec", "msecs", "msecond", "mseconds"),
    SECOND("seconds", "s", "sec", "secs"),
    MINUTE("minutes", "m", "min", "mins"),
    HOUR("hours", "h", "hr", "hrs"),
    DAY("days", "d"),
    WEEK("weeks", "w"),
    MONTH("months", "mon", "mons"),
    QUARTER("qtr"),
    YEAR("years", "y", "yr", "yrs"),
    DECADE("decades", "dec", "decs"),
    CENTURY("centuries", "c", "cent"),
    MILLENNIUM("millennia", "mil", "mils"),
    DOW,
    ISODOW,
    DOY,
    ISOYEAR,
    EPOCH,
    JULIAN,
    TIMEZONE,
    TIMEZONE_HOUR,
    TIMEZONE_MINUTE;

    private static final Map<String, TimeField> FIELDS_BY_NAME = new HashMap<>();

    static {
        for (TimeField field : values()) {
            FIELDS_BY_NAME.put(Ascii.toLowerCase(field.name()), field);
            field.aliases.forEach(alias -> FIELDS_BY_NAME.put(alias, field));
        }
    }

    private final List<String> aliases;

    TimeField(String... aliases) {
        this.aliases = List.of(aliases);
    }

    public static @Nullable TimeField findField(String name) {
        return FIELDS_BY_NAME.get(Ascii.toLowerCase(name));
    }

    /** Returns the length of this unit if it is an hour or shorter, else 0. */
    public long getMicros() {
        return switch (this) {
            case MICROSECONDS -> 1;
            case MILLISECONDS -> 1000;
            case SECOND -> DateTimes.MICROS_PER_SECOND;
            case MINUTE -> DateTimes.MICROS_PER_MINUTE;
            case HOUR -> DateTimes.MICROS_PER_HOUR;
            default -> 0;
        };
    }

    /** Returns the length of this unit if it is a month or longer, else 0. */
    public int getMonths() {
        return switch (this) {
            case MONTH -> 1;
            case QUARTER -> 3;
            case YEAR -> 12;
            case DECADE -> 120;
            case CENTURY -> 1200;
            case MILLENNIUM -> 12_000;
            default -> 0;
        };
    }
}
