package dev.tidemark.workload.load;

import com.google.common.base.Ascii;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects failed checks. Counts each check, and keeps and logs its first few messages. Thread-safe. */
public final class Violations {
    private static final int MAX_MESSAGES_PER_CHECK = 5;
    private static final int MAX_MESSAGE_LENGTH = 6000;
    private static final int MAX_LOGGED_LENGTH = 300;

    private final Map<String, Long> counts = new TreeMap<>();
    private final List<String> messages = new ArrayList<>();

    /** Records a failure of the named check. */
    public synchronized void report(String check, String format, @Nullable Object... arguments) {
        if (counts.merge(check, 1L, Long::sum) <= MAX_MESSAGES_PER_CHECK) {
            String message = check + ": " + String.format(Locale.ROOT, format, arguments);
            messages.add(Ascii.truncate(message, MAX_MESSAGE_LENGTH, "..."));
            System.err.println(Instant.now() + " violation " + Ascii.truncate(message, MAX_LOGGED_LENGTH, "..."));
        }
    }

    /** Records a failure of the named check unless {@code actual} equals {@code expected}. */
    public void checkEquals(String check, Object subject, long expected, long actual) {
        if (actual != expected) {
            report(check, "%s: expected %d, but was %d", subject, expected, actual);
        }
    }

    public synchronized long getTotalCount() {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Returns the number of failures of each check that failed. */
    public synchronized Map<String, Long> getCounts() {
        return new TreeMap<>(counts);
    }

    public synchronized List<String> getMessages() {
        return List.copyOf(messages);
    }
}
