package dev.tidemark.server.archive;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import dev.tidemark.server.support.OperatorException;
import java.io.IOException;
import java.io.Reader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/** Where an archive is. */
public sealed interface ArchiveLocation {
    /** Contacts no server yet. */
    ObjectStore openStore();

    /**
     * Parses a URL of the form {@code http[s]://HOST[:PORT]/BUCKET[/PREFIX]}, or else takes {@code text} as a path.
     *
     * @param path returns {@code text} as a path
     * @throws IllegalArgumentException with a message that continues a sentence about {@code text}
     */
    static ArchiveLocation parse(String text, Supplier<Path> path, @Nullable Path credentialsFile) {
        if (!text.contains("://")) {
            return new Directory(path.get());
        }
        Preconditions.checkArgument(
                text.matches("https?://[\\w.:\\[\\]-]+(/[\\w.-]+)+/?"),
                "is no URL of the form http[s]://HOST[:PORT]/BUCKET[/PREFIX]");
        if (credentialsFile == null) {
            throw new IllegalArgumentException("needs archive-credentials");
        }
        return new Bucket(URI.create(text), credentialsFile);
    }

    /** A directory that all log replicas share. */
    record Directory(Path path) implements ArchiveLocation {
        @Override
        public ObjectStore openStore() {
            return new DirectoryStore(path);
        }

        @Override
        public String toString() {
            return path.toString();
        }
    }

    /** A bucket of an S3-compatible server. Each request reads {@code credentialsFile} again, so keys can be rotated without a restart. */
    record Bucket(URI url, Path credentialsFile) implements ArchiveLocation {
        private static final String DEFAULT_REGION = "us-east-1";

        @Override
        public ObjectStore openStore() {
            readCredentials();
            List<String> pathNames = Splitter.on('/').omitEmptyStrings().splitToList(url.getPath());
            return new S3Store(
                    url.resolve("/"),
                    readProperties().getProperty("region", DEFAULT_REGION).strip(),
                    this::readCredentials,
                    pathNames.getFirst(),
                    pathNames.stream().skip(1).map(name -> name + "/").collect(Collectors.joining()));
        }

        @Override
        public String toString() {
            return url.toString();
        }

        private AwsCredentials readCredentials() {
            Properties properties = readProperties();
            String keyId = properties.getProperty("access-key-id", "").strip();
            String secret = properties.getProperty("secret-access-key", "").strip();
            String token = properties.getProperty("session-token", "").strip();
            if (keyId.isEmpty() || secret.isEmpty()) {
                throw new OperatorException("%s must set access-key-id and secret-access-key", credentialsFile);
            }
            return token.isEmpty()
                    ? AwsBasicCredentials.create(keyId, secret)
                    : AwsSessionCredentials.create(keyId, secret, token);
        }

        private Properties readProperties() {
            Properties properties = new Properties();
            try (Reader reader = Files.newBufferedReader(credentialsFile)) {
                properties.load(reader);
            } catch (IOException | IllegalArgumentException failure) {
                throw new OperatorException("cannot read the archive's credentials: %s", failure);
            }
            return properties;
        }
    }
}
