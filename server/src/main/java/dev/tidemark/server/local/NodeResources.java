package dev.tidemark.server.local;

import com.sun.management.OperatingSystemMXBean;
import dev.tidemark.commit.format.Topology.Role;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** One node's share of the machine. Workers map their files, so part of the memory is left to the page cache. */
record NodeResources(long heapMegabytes, int processorCount) {
    private static final long MAX_DEFAULT_CLUSTER_MEGABYTES = 42 << 10;
    private static final long MAX_DEFAULT_NODE_MEGABYTES = 8 << 10;

    /** Code, thread stacks and socket buffers. */
    private static final long OVERHEAD_MEGABYTES = 384;

    private static final long MIN_HEAP_MEGABYTES = 256;

    /** Load is uneven, so each node sizes its thread pools for this multiple of an equal share of the processors. */
    private static final int PROCESSOR_OVERCOMMIT = 2;

    private static final int PROCESSORS_PER_COLLECTOR_THREAD = 4;

    static long getDefaultClusterMegabytes(int nodeCount) {
        long machineMegabytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        return Math.min(
                machineMegabytes / 2, Math.min(MAX_DEFAULT_CLUSTER_MEGABYTES, nodeCount * MAX_DEFAULT_NODE_MEGABYTES));
    }

    /** Returns the share of a node with {@code roles} in a cluster with {@code layout}. */
    static NodeResources divide(
            long clusterMegabytes, int machineProcessorCount, List<Set<Role>> layout, Set<Role> roles) {
        long totalWeight = layout.stream()
                .mapToInt(other -> getHeapWeight(other) + getPageCacheWeight(other))
                .sum();
        long unitMegabytes = (clusterMegabytes - layout.size() * OVERHEAD_MEGABYTES) / totalWeight;
        int processorShare = Math.ceilDiv(PROCESSOR_OVERCOMMIT * machineProcessorCount, layout.size());
        return new NodeResources(
                Math.max(MIN_HEAP_MEGABYTES, unitMegabytes * getHeapWeight(roles)),
                Math.min(machineProcessorCount, Math.max(2, processorShare)));
    }

    List<String> formatJvmOptions() {
        List<String> options =
                new ArrayList<>(List.of("-Xmx" + heapMegabytes + "m", "-XX:ActiveProcessorCount=" + processorCount));
        if (processorCount <= PROCESSORS_PER_COLLECTOR_THREAD) {
            // ZGC would use one thread, even while all others wait for it.
            options.add("-XX:ConcGCThreads=" + processorCount);
        }
        return options;
    }

    private static int getHeapWeight(Set<Role> roles) {
        return roles.stream()
                .mapToInt(role -> switch (role) {
                    case GATEWAY -> 2;
                    case LOG, WORKER -> 3;
                })
                .sum();
    }

    private static int getPageCacheWeight(Set<Role> roles) {
        return roles.contains(Role.WORKER) ? 3 : 0;
    }
}
