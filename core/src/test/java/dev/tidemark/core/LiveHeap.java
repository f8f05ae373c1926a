package dev.tidemark.core;

import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/** Measures the heap that objects retain. They should take several megabytes, so that the allocations of other threads do not matter. */
public final class LiveHeap {
    /** A line of a class histogram has a rank, an instance count, a byte count and a class name. */
    private static final Pattern HISTOGRAM_LINE = Pattern.compile("\\d+: +\\d+ +(\\d+) +(\\S+)");

    private LiveHeap() {}

    /** Returns by how many bytes the live heap grows while the result of {@code factory} is reachable. */
    public static long measureRetainedBytes(Supplier<?> factory) {
        long initialBytes = measureLiveBytes();
        Object result = factory.get();
        long retainedBytes = measureLiveBytes() - initialBytes;
        Reference.reachabilityFence(result);
        return retainedBytes;
    }

    /** The used size of the heap would include the gaps that a collection leaves, which a histogram lists as fillers. */
    private static long measureLiveBytes() {
        try {
            String histogram = (String) ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "gcClassHistogram",
                            new Object[] {new String[0]},
                            new String[] {String[].class.getName()});
            return HISTOGRAM_LINE
                    .matcher(histogram)
                    .results()
                    .filter(line -> !line.group(2).contains("jdk.internal.vm.Filler"))
                    .mapToLong(line -> Long.parseLong(line.group(1)))
                    .sum();
        } catch (JMException e) {
            throw new IllegalStateException("cannot get a class histogram", e);
        }
    }
}
