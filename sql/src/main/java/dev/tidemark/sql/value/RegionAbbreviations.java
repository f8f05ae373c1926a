package dev.tidemark.sql.value;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.joda.time.DateTimeZone;

/**
 * The abbreviations that one region has used over time. The Java runtime's copy of the IANA database omits them, so they come from
 * Joda-Time's copy. Where the two copies differ, the offsets of the runtime apply.
 */
final class RegionAbbreviations {
    /** 2100-01-01. After it, a region only repeats earlier periods. */
    private static final long MAX_TRANSITION_MILLIS = 4_102_444_800_000L;

    /** 1800-01-01, which precedes the first transition of every region. */
    private static final long MIN_TRANSITION_MILLIS = -5_364_662_400_000L;

    private static final int MILLIS_PER_SECOND = 1000;
    private static final Map<String, RegionAbbreviations> CACHE = new ConcurrentHashMap<>();

    private final ZoneRules rules;
    private final NavigableMap<Long, Period> periodsByStartMillis;

    /** The time between two transitions. */
    record Period(String abbreviation, ZoneOffset offset, boolean isDaylightSaving) {}

    private RegionAbbreviations(String region) {
        rules = ZoneId.of(region).getRules();
        // The runtime treats regions that agree since 1970 as aliases of one of them, while Joda-Time keeps the history
        // of each.
        Stream<String> aliases = ZoneId.getAvailableZoneIds().stream()
                .filter(id -> !rules.isFixedOffset() && ZoneId.of(id).getRules().equals(rules))
                .sorted();
        periodsByStartMillis = Stream.concat(Stream.of(region), aliases)
                .filter(DateTimeZone.getAvailableIDs()::contains)
                .map(DateTimeZone::forID)
                .min(Comparator.comparingLong(this::countDifferentOffsets))
                .map(RegionAbbreviations::readPeriods)
                .orElseGet(TreeMap::new);
    }

    /** {@code region} must be one of {@link ZoneId#getAvailableZoneIds}. */
    static RegionAbbreviations getInstance(String region) {
        return CACHE.computeIfAbsent(region, RegionAbbreviations::new);
    }

    /** Returns the periods of all regions. */
    static Stream<Period> readAllPeriods() {
        return DateTimeZone.getAvailableIDs().stream()
                .flatMap(id -> readPeriods(DateTimeZone.forID(id)).values().stream());
    }

    /** Returns the abbreviation in use at {@code instant}. It is empty only if the region's offset is newer than Joda-Time's data. */
    Optional<String> findAbbreviation(long instant) {
        Instant time = Instant.ofEpochSecond(Math.floorDiv(instant, DateTimes.MICROS_PER_SECOND));
        Predicate<Period> hasOffset = period -> period.offset().equals(rules.getOffset(time));
        // Beyond the runtime's list of transitions, one copy may know of a change of rules that the other lacks.
        boolean isPredicted = !rules.getTransitionRules().isEmpty()
                && time.isAfter(rules.getTransitions().getLast().getInstant());
        return findPeriod(
                        instant,
                        hasOffset.and(
                                period -> !isPredicted || period.isDaylightSaving() == rules.isDaylightSavings(time)))
                .map(Period::abbreviation);
    }

    /** Returns the offset that {@code abbreviation} last had at or before {@code instant}, or else its first one. */
    Optional<ZoneOffset> findOffset(String abbreviation, long instant) {
        return findPeriod(instant, period -> period.abbreviation().equals(abbreviation))
                .map(Period::offset);
    }

    private Optional<Period> findPeriod(long instant, Predicate<Period> filter) {
        long millis = Math.floorDiv(instant, DateTimes.MICROS_PER_SECOND) * MILLIS_PER_SECOND;
        return Stream.concat(
                        periodsByStartMillis.headMap(millis, true).reversed().values().stream(),
                        periodsByStartMillis.tailMap(millis, false).values().stream())
                .filter(filter)
                .findFirst();
    }

    private long countDifferentOffsets(DateTimeZone zone) {
        return LongStream.concat(
                        LongStream.of(MIN_TRANSITION_MILLIS),
                        rules.getTransitions().stream()
                                .mapToLong(transition -> transition.getInstant().toEpochMilli()))
                .flatMap(millis -> LongStream.of(millis - 1, millis))
                .filter(millis -> !getOffset(zone, millis).equals(rules.getOffset(Instant.ofEpochMilli(millis))))
                .count();
    }

    private static NavigableMap<Long, Period> readPeriods(DateTimeZone zone) {
        NavigableMap<Long, Period> periods = new TreeMap<>();
        long millis = MIN_TRANSITION_MILLIS;
        while (millis < MAX_TRANSITION_MILLIS && !periods.containsKey(millis)) {
            ZoneOffset offset = getOffset(zone, millis);
            String name = zone.getNameKey(millis);
            // Joda-Time misreads Namibia's negative daylight saving time, and names its +02 of 1990 to 1994 WAT.
            String abbreviation = name.equals("WAT") && offset.equals(ZoneOffset.ofHours(2)) ? "CAT" : name;
            periods.put(millis, new Period(abbreviation, offset, !zone.isStandardOffset(millis)));
            millis = zone.nextTransition(millis);
        }
        return periods;
    }

    private static ZoneOffset getOffset(DateTimeZone zone, long millis) {
        return ZoneOffset.ofTotalSeconds(zone.getOffset(millis) / MILLIS_PER_SECOND);
    }
}
