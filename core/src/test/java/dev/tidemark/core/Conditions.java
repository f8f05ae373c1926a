package dev.tidemark.core;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.awaitility.Awaitility;

/** Waits in a test for something that another thread does. */
public final class Conditions {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private Conditions() {}

    public static void waitUntil(BooleanSupplier condition) {
        waitUntil("the condition", condition);
    }

    /** Evaluates {@code condition} in the calling thread until it holds, and fails the test after 30 s. */
    public static void waitUntil(String description, BooleanSupplier condition) {
        Awaitility.await(description)
                .atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(POLL_INTERVAL)
                .pollInSameThread()
                .dontCatchUncaughtExceptions()
                .until(condition::getAsBoolean);
    }
}
