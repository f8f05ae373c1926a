package dev.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3StoreTest {
    @Test
    void uploadToTheArchiveOutlastsBriefServerErrors(@TempDir Path directory) throws Exception {
        int errorCount = 6;
        AtomicInteger requestCount = new AtomicInteger();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(requestCount.incrementAndGet() <= errorCount ? 503 : 200, -1);
            }
        });
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/bucket");
        Path credentials =
                Files.writeString(directory.resolve("credentials"), "access-key-id=test\nsecret-access-key=test\n");
        try (ObjectStore store = new ArchiveLocation.Bucket(url, credentials).openStore()) {
            store.writeObject("part", new byte[100]);
            assertThat(requestCount).hasValue(errorCount + 1);
        } finally {
            server.stop(0);
        }
    }
}
