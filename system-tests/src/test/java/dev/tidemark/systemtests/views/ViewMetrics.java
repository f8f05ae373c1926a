package dev.tidemark.systemtests.views;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;

/** Reads the counters of view maintenance. */
public final class ViewMetrics {
    private ViewMetrics() {}

    /** Returns the sum of the counter {@code name} over the running nodes. */
    public static double sumCounter(TestCluster cluster, String name) {
        return cluster.describeNodes().stream()
                .filter(node -> node.pid() != null)
                .flatMap(node -> readMetrics(node.httpPort()).lines())
                .filter(line -> line.startsWith(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    public static String readMetrics(int port) {
        try (var body =
                URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
