package dev.tidemark.server.support;

import com.google.common.primitives.Longs;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** Converts between commit timestamps and the times that operators read and write. */
public final class Timestamps {
    private static final DateTimeFormatter TIME_SYNTAX = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .appendOffset("+HH:mm", "Z")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private Timestamps() {}

    public static String formatTimestamp(long timestamp) {
        return Instant.EPOCH.plus(timestamp, ChronoUnit.MICROS) + " (" + timestamp + ")";
    }

    /** Accepts a commit timestamp, or a time with a UTC offset as ISO 8601 or PostgreSQL writes it. */
    public static long parseTimestamp(String text) {
        if (Longs.tryParse(text) instanceof Long timestamp) {
            return timestamp;
        }
        try {
            return ChronoUnit.MICROS.between(Instant.EPOCH, OffsetDateTime.parse(text.replace(' ', 'T'), TIME_SYNTAX));
        } catch (DateTimeException | ArithmeticException _) {
            throw new OperatorException(
                    "'%s' is neither a commit timestamp nor a time with a UTC offset, such as 2027-01-10T14:30:00Z",
                    text);
        }
    }
}
