package dev.tidemark.core;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops the process when it can no longer trust its own state, such as after a failed fsync or a broken invariant. */
public final class FailStop {
    public static final int EXIT_STATUS = 70;

    private static final Logger LOGGER = LoggerFactory.getLogger(FailStop.class);

    private FailStop() {}

    /** Logs {@code reason} and halts without shutdown hooks, which could store or acknowledge the damaged state. */
    public static void halt(String reason, Throwable cause) {
        try {
            LOGGER.error("stopping the node: {}", reason, cause);
        } finally {
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
    }
}
