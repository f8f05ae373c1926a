package dev.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.MutualTls;
import dev.tidemark.transport.NettyTransport;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.PeerOptions;
import dev.tidemark.transport.TestPorts;
import dev.tidemark.transport.TransportException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
    private static final Endpoint<String, String> ECHO =
            Endpoint.of("echo", Lane.INTERACTIVE, String.class, String.class);

    @TempDir
    Path directory;

    private final NodeAddress serverAddress = TestPorts.allocateAddress();
    private final AtomicInteger deliveredCount = new AtomicInteger();
    private Credentials credentials;
    private MutualTls tls;

    @BeforeEach
    void createCredentials() throws Exception {
        credentials = new Credentials(directory.resolve("cluster"));
        tls = credentials.addHost(serverAddress.host()).loadMutualTls();
    }

    @Test
    void connectsHostsThatWereAddedSeparately() throws Exception {
        String password = Files.readString(credentials.getPasswordFile());
        assertThat(callServer(tls, credentials.addHost("localhost").loadMutualTls()))
                .isEqualTo("hello");
        assertThat(credentials.getPasswordFile()).hasContent(password);
    }

    @Test
    void closesCopiedSecretsToOtherUsers() throws Exception {
        SecurityDirectory host = credentials.addHost("localhost");
        List<Path> secrets =
                List.of(host.path().resolve("node.key"), host.path().resolve("admin.verifier"));
        for (Path secret : secrets) {
            assertThat(Files.getPosixFilePermissions(secret)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
            Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("rw-r--r--"));
        }
        host.loadMutualTls();
        host.loadAdminVerifier();
        for (Path secret : secrets) {
            assertThat(Files.getPosixFilePermissions(secret)).isEqualTo(PosixFilePermissions.fromString("rw-r-----"));
        }
    }

    @Test
    void refusesAClientWithoutTls() {
        assertRefused(tls, null);
    }

    @Test
    void refusesAClientCertificateFromAnotherAuthority() throws Exception {
        Path other = new Credentials(directory.resolve("other"))
                .addHost(serverAddress.host())
                .path();
        assertRefused(
                tls,
                MutualTls.load(
                        other.resolve("node.crt"),
                        other.resolve("node.key"),
                        credentials.directory().resolve("ca.crt")));
    }

    @Test
    void refusesAServerCertificateForAnotherHost() throws Exception {
        assertRefused(credentials.addHost("db1.example.com").loadMutualTls(), tls);
    }

    @Test
    void keepsSecretsFromOtherUsersAndFromHosts() throws Exception {
        Path host = credentials.addHost("localhost").path();
        assertThat(host.toFile().list()).containsExactlyInAnyOrder("ca.crt", "node.crt", "node.key", "admin.verifier");
        for (Path secret : List.of(
                credentials.getPasswordFile(), credentials.directory().resolve("ca.key"), host.resolve("node.key"))) {
            assertThat(Files.getPosixFilePermissions(secret)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
        assertThatThrownBy(() -> credentials.addHost("../outside"))
                .hasMessageContaining("neither a host name nor an IP address");
    }

    private void assertRefused(MutualTls serverTls, @Nullable MutualTls clientTls) {
        assertThatThrownBy(() -> callServer(serverTls, clientTls))
                .hasCauseInstanceOf(TransportException.class)
                .hasMessageNotContaining("no response");
        assertThat(deliveredCount).hasValue(0);
    }

    private String callServer(MutualTls serverTls, @Nullable MutualTls clientTls) throws IOException {
        try (NettyTransport server =
                        new NettyTransport(serverAddress, 1, new PeerOptions("test", serverTls, Map.of()));
                NettyTransport client = new NettyTransport(
                        TestPorts.allocateAddress(), 1, new PeerOptions("test", clientTls, Map.of()))) {
            server.register(ECHO, text -> {
                deliveredCount.incrementAndGet();
                return CompletableFuture.completedFuture(text);
            });
            server.listen(serverAddress.host());
            return client.call(serverAddress, ECHO, "hello", 20_000).join();
        }
    }
}
