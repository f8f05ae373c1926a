package dev.tidemark.server.node;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidemark.transport.NodeAddress;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Serves {@code /health} and {@code /metrics}. Both are read-only, and neither reveals rows or statements. */
final class HttpEndpoint implements AutoCloseable {
    private static final int MAX_CONNECTION_COUNT = 64;
    private static final int REQUEST_TIMEOUT_SECONDS = 10;

    private final HttpServer server;

    HttpEndpoint(NodeAddress address, PrometheusMeterRegistry registry, Supplier<NodeStatus> statusSupplier)
            throws IOException {
        System.setProperty("jdk.httpserver.maxConnections", String.valueOf(MAX_CONNECTION_COUNT));
        System.setProperty("sun.net.httpserver.maxReqTime", String.valueOf(REQUEST_TIMEOUT_SECONDS));
        server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/metrics", exchange -> sendText(exchange, HttpURLConnection.HTTP_OK, registry.scrape()));
        server.createContext("/health", exchange -> {
            NodeStatus status = statusSupplier.get();
            boolean isServing = status.state() == NodeStatus.State.SERVING;
            sendText(
                    exchange,
                    isServing ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
                    status.state().getLabel() + (isServing || status.detail().isEmpty() ? "" : ": " + status.detail())
                            + "\n");
        });
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private static void sendText(HttpExchange exchange, int statusCode, String text) throws IOException {
        try (exchange) {
            byte[] body = text.getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
            exchange.sendResponseHeaders(statusCode, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
