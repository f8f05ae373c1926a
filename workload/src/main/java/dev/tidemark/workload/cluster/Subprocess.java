package dev.tidemark.workload.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Runs external commands. */
public final class Subprocess {
    private static final Duration TIMEOUT = Duration.ofMinutes(15);

    private Subprocess() {}

    /** Runs a command and returns its standard output. A non-zero exit code is an exception with all of its output. */
    public static String runCommand(List<String> command, Map<String, String> environment) throws IOException {
        // Files instead of pipes, because a daemon that the command starts would keep a pipe open.
        Path outputFile = Files.createTempFile("tidemark-workload", ".out");
        Path errorFile = Files.createTempFile("tidemark-workload", ".err");
        try {
            ProcessBuilder builder = new ProcessBuilder(command)
                    .redirectOutput(outputFile.toFile())
                    .redirectError(errorFile.toFile());
            builder.environment().putAll(environment);
            Process process = builder.start();
            if (!process.waitFor(TIMEOUT)) {
                process.destroyForcibly();
                throw new IOException(command + " did not exit within " + TIMEOUT);
            }
            String output = readText(outputFile);
            if (process.exitValue() != 0) {
                throw new IOException(
                        command + " exited with code " + process.exitValue() + ": " + output + readText(errorFile));
            }
            return output;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while waiting for " + command, e);
        } finally {
            Files.delete(outputFile);
            Files.delete(errorFile);
        }
    }

    /** Runs a command in the inherited environment. */
    public static String runCommand(String... command) throws IOException {
        return runCommand(List.of(command), Map.of());
    }

    private static String readText(Path file) throws IOException {
        return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    }
}
