package dev.tidemark.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** TLS between nodes: each side presents a certificate that the cluster's authority signed. */
public record MutualTls(SslContext serverContext, SslContext clientContext) {
    private static final String PROTOCOL = "TLSv1.3";

    /** Loads PEM files. The certificate must name the host of the node's advertised address. */
    public static MutualTls load(Path certificateFile, Path keyFile, Path authorityFile) throws SSLException {
        return new MutualTls(
                SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
                        .trustManager(authorityFile.toFile())
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols(PROTOCOL)
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(certificateFile.toFile(), keyFile.toFile())
                        .trustManager(authorityFile.toFile())
                        .endpointIdentificationAlgorithm("HTTPS")
                        .protocols(PROTOCOL)
                        .build());
    }
}
