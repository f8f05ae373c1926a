package dev.tidemark.server.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark security}. */
@Command(name = "security", description = "Create certificates and the first user.")
public final class SecurityCommand {
    @Command(
            name = "init",
            description =
                    "Create a certificate for each host, and the password of the administrator 'tidemark'. Run it again on the same directory to add a host or renew its certificate.")
    void createCredentials(
            @Option(names = "--output-dir", required = true, paramLabel = "DIR") Path outputDirectory,
            @Option(
                            names = "--hosts",
                            required = true,
                            split = ",",
                            paramLabel = "HOST",
                            description = "The 'host' setting of each node.")
                    List<String> hosts)
            throws IOException, GeneralSecurityException {
        Credentials credentials = new Credentials(outputDirectory);
        for (String host : hosts) {
            System.out.printf(
                    "Copy %s to %s and set security-dir to it.%n",
                    credentials.addHost(host).path(), host);
        }
        System.out.printf("The initial password of user tidemark is in %s.%n", credentials.getPasswordFile());
    }
}
