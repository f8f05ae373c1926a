package dev.tidemark.server.security;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import dev.tidemark.gateway.auth.ScramVerifier;
import dev.tidemark.server.support.AtomicFiles;
import dev.tidemark.server.support.OperatorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * The directory that holds a cluster's authority, the first user's password and one {@link SecurityDirectory} per host.
 * Only the latter are copied to the hosts.
 */
public record Credentials(Path directory) {
    private static final int PASSWORD_BYTES = 16;

    /** Creates what is missing of the authority and the password, and issues a new certificate for {@code host}. */
    public SecurityDirectory addHost(String host) throws IOException, GeneralSecurityException {
        if (!InetAddresses.isInetAddress(host) && !InternetDomainName.isValid(host)) {
            throw new OperatorException("'%s' is neither a host name nor an IP address; correct --hosts", host);
        }
        Path verifierFile = directory.resolve(SecurityDirectory.VERIFIER_FILE);
        if (!Files.exists(verifierFile)) {
            byte[] randomBytes = new byte[PASSWORD_BYTES];
            new SecureRandom().nextBytes(randomBytes);
            String password = HexFormat.of().formatHex(randomBytes);
            AtomicFiles.write(getPasswordFile(), password + "\n");
            AtomicFiles.write(verifierFile, ScramVerifier.create(password) + "\n");
        }
        Path hostDirectory = directory.resolve("hosts").resolve(host);
        CertificateAuthority.open(directory).issueCertificate(host, hostDirectory);
        AtomicFiles.write(hostDirectory.resolve(SecurityDirectory.VERIFIER_FILE), Files.readString(verifierFile));
        return new SecurityDirectory(hostDirectory);
    }

    public Path getPasswordFile() {
        return directory.resolve("admin.password");
    }
}
