package dev.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.tidemark.commit.control.ArchiveStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3StoreTest {
    @TempDir
    Path directory;

    private final AtomicInteger requestCount = new AtomicInteger();

    @Test
    void uploadToTheArchiveOutlastsBriefServerErrors() throws Exception {
        int errorCount = 6;

        uploadObject(exchange -> sendStatus(exchange, requestCount.get() <= errorCount ? 503 : 200));

        assertThat(requestCount).hasValue(errorCount + 1);
    }

    @Test
    void uploadHasTheChecksumThatObjectLockRequires() throws Exception {
        List<String> checksums = new CopyOnWriteArrayList<>();

        uploadObject(exchange -> {
            checksums.add(exchange.getRequestHeaders().getFirst("Content-MD5"));
            sendStatus(exchange, 200);
        });

        assertThat(checksums).containsExactly("kAFQmDzST7DWlj99KOF/cg==");
    }

    /** The server answers the first request only when the controller would have replaced the archiver. */
    @Test
    void uploadThatHangsIsRepeatedBeforeTheArchiverIsReplaced() throws Exception {
        uploadObject(exchange -> {
            if (requestCount.get() == 1) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(ArchiveStatus.PROGRESS_TIMEOUT_MILLIS));
            }
            sendStatus(exchange, 200);
        });

        assertThat(requestCount).hasValue(2);
    }

    /** For the client, that equals a server which takes this long to drain the socket's buffer. */
    @Test
    void largeUploadWaitsLongerForItsAnswer() throws Exception {
        uploadObject(new byte[2 << 20], exchange -> {
            if (requestCount.get() == 1) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(14));
            }
            sendStatus(exchange, 200);
        });

        assertThat(requestCount).hasValue(1);
    }

    private void uploadObject(HttpHandler handler) throws Exception {
        uploadObject("abc".getBytes(StandardCharsets.UTF_8), handler);
    }

    private void uploadObject(byte[] contents, HttpHandler handler) throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                requestCount.incrementAndGet();
                handler.handle(exchange);
            }
        });
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/bucket");
        Path credentials =
                Files.writeString(directory.resolve("credentials"), "access-key-id=test\nsecret-access-key=test\n");
        try (ObjectStore store = new ArchiveLocation.Bucket(url, credentials).openStore()) {
            store.writeObject("part", contents);
        } finally {
            server.stop(0);
        }
    }

    private static void sendStatus(HttpExchange exchange, int status) throws IOException {
        exchange.sendResponseHeaders(status, -1);
    }
}
