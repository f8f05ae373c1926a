package dev.tidemark.sql.function;

import com.google.common.collect.Lists;
import dev.tidemark.core.Interval;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.value.DateTimes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code OVERLAPS}, for periods that are given by two endpoints, or by a start and a length. */
final class PeriodFunctions {
    private PeriodFunctions() {}

    /** The instants from {@code start} until before {@code end}. A null {@code end} is unknown, and may lie on either side. */
    private record Period(long start, @Nullable Long end) {}

    static void defineAll(FunctionRegistry registry) {
        for (String type : List.of("time", "timestamp", "timestamptz")) {
            for (List<String> ends : Lists.cartesianProduct(List.of(type, "interval"), List.of(type, "interval"))) {
                boolean needsZone = type.equals("timestamptz") && ends.contains("interval");
                registry.defineNullable(
                        "overlaps(%s,%s,%1$s,%s%s):bool"
                                .formatted(type, ends.get(0), ends.get(1), needsZone ? ",$zone" : ""),
                        arguments -> testOverlap(readPeriod(arguments, 0), readPeriod(arguments, 2)));
            }
        }
    }

    /** Returns null if both endpoints are NULL. */
    private static @Nullable Period readPeriod(Arguments arguments, int index) {
        Long first = (Long) arguments.getNullable(index);
        Object second = arguments.getNullable(index + 1);
        if (first == null) {
            return second instanceof Long endpoint ? new Period(endpoint, null) : null;
        }
        if (second instanceof Interval length) {
            second = arguments.getType(index).kind() == TypeKind.TIME
                    ? DateTimeFunctions.addToTime(first, length)
                    : DateTimes.addInterval(first, length, arguments.getZone());
        }
        return second instanceof Long endpoint
                ? new Period(Math.min(first, endpoint), Math.max(first, endpoint))
                : new Period(first, null);
    }

    private static @Nullable Boolean testOverlap(@Nullable Period left, @Nullable Period right) {
        if (left == null || right == null) {
            return null;
        }
        Period earlier = left.start() <= right.start() ? left : right;
        Period later = left.start() <= right.start() ? right : left;
        boolean hasUnknownEnd = left.end() == null || right.end() == null;
        if (earlier.start() == later.start()) {
            return hasUnknownEnd ? null : true;
        }
        if (earlier.end() instanceof Long end && later.start() < end) {
            return true;
        }
        return hasUnknownEnd ? null : false;
    }
}
