package dev.tidemark.systemtests.operations;

import dev.tidemark.server.archive.ArchiveLocation;
import dev.tidemark.server.archive.ObjectStore;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.postgres.PostgresServer;
import dev.tidemark.transport.UnusedPorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A SeaweedFS process on loopback that requires signed requests. */
final class S3Server implements AutoCloseable {
    private static final String KEY_ID = "archiver";
    private static final String SECRET = "archiver-secret";

    private final Process process;
    private final int s3Port;
    private final Thread cleanupHook;

    S3Server(Path directory) throws IOException {
        Path identities =
                Files.writeString(Files.createDirectories(directory).resolve("s3.json"), """
                {"identities": [{"name": "archiver", "credentials": [{"accessKey": "%s", "secretKey": "%s"}],
                  "actions": ["Admin", "Read", "List", "Write"]}]}
                """.formatted(KEY_ID, SECRET));
        List<String> command = new ArrayList<>(List.of(
                PostgresServer.findProgram("weed").toString(),
                "server",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-dir=" + directory,
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.config=" + identities,
                "-s3.port.iceberg=0"));
        List<String> portOptions = Stream.of("s3", "master", "volume", "filer")
                .flatMap(service -> Stream.of("-" + service + ".port=", "-" + service + ".port.grpc="))
                .toList();
        s3Port = UnusedPorts.allocateRange(portOptions.size());
        for (int index = 0; index < portOptions.size(); index++) {
            command.add(portOptions.get(index) + (s3Port + index));
        }
        Path logFile = directory.resolve("output");
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        cleanupHook = new Thread(process::destroyForcibly);
        Runtime.getRuntime().addShutdownHook(cleanupHook);
    }

    /** SeaweedFS creates a bucket at its first write. */
    void createBucket(String name, Path directory) throws IOException {
        Path credentials = writeCredentials(directory.resolve("administrator"), true);
        try (ObjectStore store = new ArchiveLocation.Bucket(URI.create(getUrl(name)), credentials).openStore()) {
            TestCluster.waitUntil("the server accepts writes", () -> {
                try {
                    store.writeObject("marker", new byte[1 << 16]);
                    return true;
                } catch (IOException _) {
                    return false;
                }
            });
        }
    }

    String getUrl(String path) {
        return "http://127.0.0.1:" + s3Port + "/" + path;
    }

    /** Writes a file for {@code archive-credentials}. */
    static Path writeCredentials(Path file, boolean isValid) throws IOException {
        return Files.writeString(
                file, "access-key-id=%s\nsecret-access-key=%s\n".formatted(KEY_ID, isValid ? SECRET : "wrong"));
    }

    @Override
    public void close() throws InterruptedException {
        process.destroyForcibly().waitFor();
        Runtime.getRuntime().removeShutdownHook(cleanupHook);
    }
}
