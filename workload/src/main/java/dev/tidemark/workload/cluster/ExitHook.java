package dev.tidemark.workload.cluster;

import java.io.Closeable;
import java.io.IOException;

/** Runs an action once: when closed, or when the JVM exits before that, for example on SIGINT. */
final class ExitHook implements Closeable {
    private final Closeable action;
    private final Thread hook = new Thread(this::runAtExit, "exit-hook");

    ExitHook(Closeable action) {
        this.action = action;
        Runtime.getRuntime().addShutdownHook(hook);
    }

    private void runAtExit() {
        try {
            action.close();
        } catch (IOException e) {
            System.err.println("error: " + e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        if (Runtime.getRuntime().removeShutdownHook(hook)) {
            action.close();
        }
    }
}
