package dev.tidemark.server.security;

import dev.tidemark.gateway.GatewayOptions;
import dev.tidemark.server.support.FilePermissions;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.transport.MutualTls;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** The credentials of one host: PEM files for TLS, and the SCRAM verifier of the first user. */
public record SecurityDirectory(Path path) {
    static final String AUTHORITY_FILE = "ca.crt";
    static final String CERTIFICATE_FILE = "node.crt";
    static final String KEY_FILE = "node.key";
    static final String VERIFIER_FILE = "admin.verifier";

    public MutualTls loadMutualTls() {
        try {
            return MutualTls.load(
                    requireFile(CERTIFICATE_FILE), requireSecretFile(KEY_FILE), requireFile(AUTHORITY_FILE));
        } catch (SSLException | IllegalArgumentException invalid) {
            throw createError(String.valueOf(invalid.getMessage()));
        }
    }

    /** Returns the context for connections from SQL clients, which authenticate by password. */
    public SslContext loadSqlContext() throws IOException {
        return GatewayOptions.loadTlsContext(requireFile(CERTIFICATE_FILE), requireSecretFile(KEY_FILE));
    }

    public String loadAdminVerifier() throws IOException {
        return Files.readString(requireSecretFile(VERIFIER_FILE)).strip();
    }

    public Path getAuthorityFile() {
        return path.resolve(AUTHORITY_FILE);
    }

    private Path requireFile(String name) {
        Path file = path.resolve(name);
        if (!Files.isReadable(file)) {
            throw createError("cannot read " + name);
        }
        return file;
    }

    /** Copying a file to its host can widen its mode. A group may keep access, as for a file that root owns. */
    private Path requireSecretFile(String name) {
        Path file = requireFile(name);
        try {
            FilePermissions.restrictPermissions(file, "rwxrwx---");
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return file;
    }

    private OperatorException createError(String problem) {
        return new OperatorException(
                "setting 'security-dir' = '%s': %s; set it to this host's directory from 'tidemark security init'",
                path, problem);
    }
}
