package dev.tidemark.server.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.HotSpotDiagnosticMXBean;
import dev.tidemark.core.NativeFunction;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Moves ZGC's heap to huge pages as it grows. ZGC keeps the heap in shared memory, for which Linux by default ignores {@code
 * -XX:+UseTransparentHugePages}. In a virtual machine a cache miss then takes twice as long; see journal/single-machine-latency.md.
 */
final class HugePages {
    /** Linux 6.1 and later. An older kernel refuses it, and the heap stays on small pages. */
    private static final int MADV_COLLAPSE = 25;

    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Path MAPPINGS_FILE = Path.of("/proc/self/maps");
    private static final Pattern HEAP_MAPPING =
            Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-s .* /memfd:java_heap.*");
    private static final NativeFunction MADVISE = new NativeFunction("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);

    record Mapping(long address, long byteCount) {}

    private HugePages() {}

    /** Starts a daemon thread if the JVM uses transparent huge pages, which it does only where the system permits them. */
    static void startCollapsing() {
        if (Files.exists(MAPPINGS_FILE)
                && Boolean.parseBoolean(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                        .getVMOption("UseTransparentHugePages")
                        .getValue())) {
            Thread.ofPlatform().name("huge-pages").daemon().start(HugePages::followHeap);
        }
    }

    /** Returns the parts of the heap among {@code lines} of {@code /proc/self/maps}. */
    static List<Mapping> parseHeapMappings(List<String> lines) {
        return lines.stream()
                .map(HEAP_MAPPING::matcher)
                .filter(Matcher::matches)
                .map(range -> {
                    long address = Long.parseUnsignedLong(range.group(1), 16);
                    return new Mapping(address, Long.parseUnsignedLong(range.group(2), 16) - address);
                })
                .toList();
    }

    private static void followHeap() {
        try {
            for (long collapsedBytes = 0; ; Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL)) {
                long committedBytes = Runtime.getRuntime().totalMemory();
                if (committedBytes != collapsedBytes) {
                    collapsedBytes = committedBytes;
                    // The call keeps the contents of any range, so it is harmless if ZGC has meanwhile changed a
                    // mapping.
                    parseHeapMappings(Files.readAllLines(MAPPINGS_FILE, StandardCharsets.ISO_8859_1))
                            .forEach(mapping -> MADVISE.invoke(mapping.address(), mapping.byteCount(), MADV_COLLAPSE));
                }
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(HugePages.class)
                    .warn("cannot read {}, so the heap stays on small pages", MAPPINGS_FILE, e);
        }
    }
}
