package dev.tidemark.sql.value;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.tidemark.core.SqlException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds time zones by the names that PostgreSQL accepts. */
public final class TimeZones {
    private static final int MAX_CACHED_ZONE_COUNT = 1024;
    private static final Cache<String, ZoneId> CACHE =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_ZONE_COUNT).build();

    /** By upper-case name. The last four are links of the IANA database that the Java runtime omits. */
    private static final Map<String, String> REGIONS = ImmutableMap.<String, String>builder()
            .putAll(Maps.uniqueIndex(ZoneId.getAvailableZoneIds(), Ascii::toUpperCase))
            .put("EST", "America/Panama")
            .put("HST", "Pacific/Honolulu")
            .put("MST", "America/Phoenix")
            .put("ROC", "Asia/Taipei")
            .buildKeepingLast();

    /** A POSIX specification without daylight saving time, in which positive offsets lie west of Greenwich. */
    private static final Pattern POSIX_ZONE =
            Pattern.compile("(?:([A-Z]{3,})|<([^>]+)>)?([+-]?)(\\d{1,2})(?::(\\d{1,2})(?::(\\d{1,2}))?)?");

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
                zone = getNamedZone(setting, 0, ZoneOffset.UTC);
            }
            CACHE.put(setting, zone);
        }
        return zone;
    }

    /** Returns the abbreviation that the zone of a {@code timezone} setting has at {@code instant}. */
    public static String getAbbreviation(String setting, long instant) {
        String key = Ascii.toUpperCase(setting);
        String offset = DateTimeFormats.appendOffset(
                        new StringBuilder(), DateTimes.getOffsetSeconds(instant, getZone(setting)), false)
                .toString();
        if (REGIONS.get(key) instanceof String region) {
            return RegionAbbreviations.getInstance(region)
                    .findAbbreviation(instant)
                    .orElseGet(() -> offset.replace(":", ""));
        }
        if (HOUR_COUNT.matcher(key).matches()) {
            return offset;
        }
        Matcher matcher = POSIX_ZONE.matcher(key);
        return matcher.matches()
                ? Objects.requireNonNullElse(matcher.group(1), Strings.nullToEmpty(matcher.group(2)))
                : key;
    }

    /** Returns the zone that {@code AT TIME ZONE} or a timestamp literal names for {@code timestamp}. */
    public static ZoneId getNamedZone(String name, long timestamp, ZoneId sessionZone) {
        String key = Ascii.toUpperCase(name);
        if (ZoneAbbreviations.findZone(key, timestamp, sessionZone) instanceof ZoneId zone) {
            return zone;
        }
        String region = REGIONS.get(key);
        if (region != null) {
            return ZoneId.of(region);
        }
        Matcher matcher = POSIX_ZONE.matcher(key);
        if (!matcher.matches()) {
            throw matcher.lookingAt() && key.matches(".*\\d[A-Z]{3,}.*")
                    ? SqlException.createUnsupported("a POSIX time zone with daylight saving time")
                    : createUnrecognized(name);
        }
        int seconds = 0;
        for (int group = 4; group <= matcher.groupCount(); group++) {
            seconds = seconds * 60 + Integer.parseInt(Objects.requireNonNullElse(matcher.group(group), "0"));
        }
        return createOffset(matcher.group(3).equals("-") ? seconds : -seconds, name);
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
