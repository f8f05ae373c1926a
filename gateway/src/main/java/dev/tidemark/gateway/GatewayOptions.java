package dev.tidemark.gateway;

import com.google.common.base.Preconditions;
import dev.tidemark.sql.catalog.UserDefinition;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a gateway.
 *
 * @param tlsContext if present, every session must use TLS
 * @param passwordRequired whether a user without a password is refused
 * @param initialUser the administrator of a cluster whose catalog has no users yet
 * @param clusterSecret returns, once the coordinator is ready, a random value that all gateways share and no client can read
 */
public record GatewayOptions(
        int nodeId,
        InetSocketAddress listenAddress,
        @Nullable SslContext tlsContext,
        boolean passwordRequired,
        UserDefinition initialUser,
        int maxSessionCount,
        Supplier<String> clusterSecret) {
    public static final int DEFAULT_MAX_SESSION_COUNT = 20_000;

    /** The administrator {@code tidemark}, who has no password. */
    public static final UserDefinition DEFAULT_USER =
            new UserDefinition("tidemark", UserDefinition.Role.ADMINISTRATOR, null, Map.of());

    public GatewayOptions {
        Preconditions.checkArgument(
                !listenAddress.isUnresolved(), "the listen address %s cannot be resolved", listenAddress);
        Preconditions.checkArgument(
                listenAddress.getAddress().isLoopbackAddress() || (tlsContext != null && passwordRequired),
                "a gateway on %s, which is not a loopback address, needs TLS and passwords",
                listenAddress);
        Preconditions.checkArgument(
                !passwordRequired || initialUser.passwordVerifier() != null,
                "passwordRequired needs an initialUser with a password");
    }

    /** Returns the options of a gateway on the loopback address, without credentials. */
    public static GatewayOptions createLoopback(int nodeId, int port) {
        return new GatewayOptions(
                nodeId,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                null,
                false,
                DEFAULT_USER,
                DEFAULT_MAX_SESSION_COUNT,
                () -> "");
    }

    /** Loads a PEM certificate chain and its PKCS #8 private key. */
    public static SslContext loadTlsContext(Path certificate, Path privateKey) throws IOException {
        return SslContextBuilder.forServer(certificate.toFile(), privateKey.toFile())
                .protocols("TLSv1.3", "TLSv1.2")
                .build();
    }
}
