package dev.tidemark.sql.value;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tidemark.core.SqlException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds time zones by the names that PostgreSQL accepts. */
public final class TimeZones {
    private static final int MAX_CACHED_ZONE_COUNT = 1024;
    private static final Cache<String, ZoneId> CACHE =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_ZONE_COUNT).build();
    private static final Map<String, String> REGIONS =
            ZoneId.getAvailableZoneIds().stream().collect(Collectors.toMap(Ascii::toUpperCase, name -> name));
    private static final Map<String, String> ABBREVIATIONS = Splitter.on(' ')
            .withKeyValueSeparator('=')
            .split(
                    "Z=+00 UT=+00 UTC=+00 GMT=+00 ZULU=+00 WET=+00 BST=+01 CET=+01 CEST=+02 EET=+02 EEST=+03 MSK=+03 JST=+09 KST=+09 HKT=+08 SGT=+08 "
                            + "AWST=+08 ACST=+0930 AEST=+10 AEDT=+11 NZST=+12 NZDT=+13 AST=-04 ADT=-03 EST=-05 EDT=-04 CST=-06 CDT=-05 MST=-07 MDT=-06 PST=-08 PDT=-07 AKST=-09 AKDT=-08 HST=-10");
    /** A POSIX specification without daylight saving time, in which positive offsets lie west of Greenwich. */
    private static final Pattern POSIX_ZONE =
            Pattern.compile("(?:[A-Z]{3,}|<[^>]+>)?([+-]?)(\\d{1,2})(?::(\\d{1,2})(?::(\\d{1,2}))?)?");

    private static final Pattern HOUR_COUNT = Pattern.compile("[+-]?\\d{1,2}(\\.\\d{1,2})?");
    private static final int SECONDS_PER_HOUR = 3600;
    private static final int MAX_OFFSET_SECONDS = ZoneOffset.MAX.getTotalSeconds();

    private TimeZones() {}

    /** Returns the zone for a value of the {@code timezone} setting, in which a plain number counts hours east of Greenwich. */
    public static ZoneId getZone(String setting) {
        if (setting.equals("UTC")) {
            return ZoneOffset.UTC;
        }
        ZoneId zone = CACHE.getIfPresent(setting);
        if (zone == null) {
            String region = REGIONS.get(Ascii.toUpperCase(setting));
            if (region != null) {
                zone = ZoneId.of(region).normalized();
            } else if (HOUR_COUNT.matcher(setting).matches()) {
                zone = createOffset((int) (Double.parseDouble(setting) * SECONDS_PER_HOUR), setting);
            } else {
                zone = getNamedZone(setting);
            }
            CACHE.put(setting, zone);
        }
        return zone;
    }

    /** Returns the zone that {@code AT TIME ZONE} or a timestamp literal names. */
    public static ZoneId getNamedZone(String name) {
        String key = Ascii.toUpperCase(name);
        String offset = ABBREVIATIONS.get(key);
        if (offset != null) {
            return ZoneOffset.of(offset);
        }
        String region = REGIONS.get(key);
        if (region != null) {
            return ZoneId.of(region);
        }
        Matcher matcher = POSIX_ZONE.matcher(key);
        if (!matcher.matches()) {
            throw createUnrecognized(name);
        }
        int seconds = 0;
        for (int group = 2; group <= matcher.groupCount(); group++) {
            seconds = seconds * 60 + Integer.parseInt(Objects.requireNonNullElse(matcher.group(group), "0"));
        }
        return createOffset(matcher.group(1).equals("-") ? seconds : -seconds, name);
    }

    private static ZoneOffset createOffset(int seconds, String name) {
        if (Math.abs(seconds) > MAX_OFFSET_SECONDS) {
            throw createUnrecognized(name);
        }
        return ZoneOffset.ofTotalSeconds(seconds);
    }

    private static SqlException createUnrecognized(String name) {
        return ValueErrors.createInvalidArgument("time zone " + ValueErrors.quoteInput(name) + " not recognized");
    }
}
