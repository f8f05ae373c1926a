package dev.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import dev.tidemark.workload.cluster.Subprocess;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** K360: with a node's JVM options, a channel uses its own descriptor even if the collector moves it during a native call. */
class FileDescriptorRelocationTest {
    private static final String AGENT_SOURCE_NAME = "field_read_delay.c";
    private static final Path COMPILER = Path.of("/usr/bin/cc");
    private static final Path JAVA_HOME = Path.of(System.getProperty("java.home"));
    private static final int READ_COUNT = 500;

    @Test
    void delayedReadsUseTheirOwnDescriptor(@TempDir Path directory) throws IOException, URISyntaxException {
        assumeTrue(Files.isExecutable(COMPILER), "the agent needs a C compiler");

        String output = Subprocess.runCommand(
                JAVA_HOME.resolve("bin/java").toString(),
                "@" + Path.of(System.getProperty("tidemark.home"), "config", "node.jvm.options"),
                "-Xmx64m",
                "-agentpath:" + compileAgent(directory) + "=1",
                "-cp",
                Path.of(ReadProbe.class
                                .getProtectionDomain()
                                .getCodeSource()
                                .getLocation()
                                .toURI())
                        .toString(),
                ReadProbe.class.getName(),
                Files.write(directory.resolve("input"), new byte[] {7}).toString());

        assertThat(output.lines()).contains("{value 7=" + READ_COUNT + "}");
    }

    private static Path compileAgent(Path directory) throws IOException {
        Path source = Files.write(
                directory.resolve(AGENT_SOURCE_NAME),
                Resources.toByteArray(Resources.getResource(FileDescriptorRelocationTest.class, AGENT_SOURCE_NAME)));
        Path library = directory.resolve("agent.so");
        Subprocess.runCommand(
                COMPILER.toString(),
                "-shared",
                "-fPIC",
                "-I" + JAVA_HOME.resolve("include"),
                "-I" + JAVA_HOME.resolve("include/linux"),
                "-o",
                library.toString(),
                source.toString());
        return library;
    }

    /** Reads the first byte of the file {@code arguments[0]} during continuous collections, and prints the count of each result. */
    static final class ReadProbe {
        private static final AtomicReference<byte[]> LAST_ALLOCATION = new AtomicReference<>();

        private ReadProbe() {}

        public static void main(String[] arguments) {
            Thread.ofPlatform().daemon().start(() -> {
                while (true) {
                    LAST_ALLOCATION.set(new byte[1000]);
                }
            });
            Map<String, Integer> resultCounts = new TreeMap<>();
            for (int index = 0; index < READ_COUNT; index++) {
                resultCounts.merge(readFirstByte(Path.of(arguments[0])), 1, Integer::sum);
            }
            System.out.println(resultCounts);
        }

        private static String readFirstByte(Path file) {
            try (FileChannel channel = FileChannel.open(file)) {
                ByteBuffer buffer = ByteBuffer.allocate(1);
                return channel.read(buffer, 0) == 1 ? "value " + buffer.get(0) : "end of file";
            } catch (IOException e) {
                return e.toString();
            }
        }
    }
}
