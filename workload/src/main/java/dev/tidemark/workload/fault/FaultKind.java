package dev.tidemark.workload.fault;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The faults that can be injected. The cluster must recover from each before the next. */
public enum FaultKind {
    /** SIGKILL, then a restart. */
    KILL,
    /** SIGSTOP, then SIGCONT. */
    PAUSE,
    /** An orderly stop, then a restart. */
    RESTART,
    /** One step of a {@link RollingUpgrade}. The run lasts until all steps are taken. */
    ROLLING_UPGRADE,
    /** SIGKILL of the largest minority of the log replicas. */
    KILL_MINORITY,
    /** SIGKILL of every node. */
    KILL_ALL,
    /** SIGKILL of one log replica, then of all other nodes, which restart without it. */
    ABSENT_REPLICA,
    /** A restart with an empty data directory. */
    EMPTY_DISK,
    /** A restart with an earlier copy of the data directory. */
    OLD_DISK,
    /** A restart after bytes of several files were inverted, or files were truncated. */
    CORRUPT_DISK,
    /** One node exchanges no traffic with the others. */
    PARTITION,
    /** One node only sends, or only receives. */
    ONE_WAY_PARTITION,
    /** Two nodes cannot reach each other, but both reach the rest. */
    PARTIAL_PARTITION,
    /** Each fsync of one node takes 50 to 500 ms. */
    SLOW_DISK,
    /** One node runs for a quarter of the time, with stops of 90 to 300 ms. */
    SLOW_NODE,
    /** Each fsync of one node fails with EIO or ENOSPC. */
    FAILED_DISK,
    /** As {@link #FULL_DISK}, and each write that extends a file fails with ENOSPC. */
    FAILED_WRITE,
    /** The disk of one node reports no free space. */
    FULL_DISK,
    /** The disks of all nodes fall below one of the watermarks, so that writes are refused. */
    FULL_CLUSTER,
    /** One node's wall clock jumps forward or backward by up to 10 minutes, and later back. */
    CLOCK_JUMP,
    /** A node with the worker and log roles is added, and then drained. */
    MEMBERSHIP,
    /** Faults of the other enabled kinds on three nodes, each injected before the previous one is repaired. */
    OVERLAP,
    /** Three workers are added, and then drained. An {@link #OVERLAP} hits one of these changes, and a {@link #KILL_ALL} ends the other. */
    PLACEMENT_OVERLAP,
    /** A pause that outlasts the retentions. */
    LONG_PAUSE,
    /** A partition that outlasts the retentions. */
    LONG_PARTITION,
    /** SIGKILL of a majority of the log replicas, for longer than the retentions. */
    LONG_LOG_OUTAGE,
    /** SIGKILL of every worker, for longer than the retentions. */
    LONG_WORKER_OUTAGE,
    /** SIGKILL of every node of one zone. */
    KILL_ZONE,
    /** SIGKILL of every node of one zone, for longer than the retentions. */
    LONG_ZONE_OUTAGE;

    /** The kinds that need at least {@link #MIN_ZONE_COUNT} zones. */
    public static final Set<FaultKind> ZONE_KINDS = Sets.immutableEnumSet(KILL_ZONE, LONG_ZONE_OUTAGE);

    public static final int MIN_ZONE_COUNT = 3;

    /** The kinds that outlast the retentions of outcomes and of history. */
    public static final Set<FaultKind> LONG_KINDS =
            Sets.immutableEnumSet(LONG_PAUSE, LONG_PARTITION, LONG_LOG_OUTAGE, LONG_WORKER_OUTAGE, LONG_ZONE_OUTAGE);

    static final Set<FaultKind> NETWORK_KINDS =
            Sets.immutableEnumSet(PARTITION, ONE_WAY_PARTITION, PARTIAL_PARTITION, LONG_PARTITION);
    static final Set<FaultKind> SYSCALL_KINDS =
            Sets.immutableEnumSet(SLOW_DISK, FAILED_DISK, FAILED_WRITE, FULL_DISK, FULL_CLUSTER, CLOCK_JUMP);

    /** The kinds that give one node no free space. */
    static final Set<FaultKind> FULL_NODE_KINDS = Set.of(FAILED_WRITE, FULL_DISK);

    /** The kinds whose target may stop itself, if it reports the error of the system call. */
    static final Set<FaultKind> IO_ERROR_KINDS = Set.of(FAILED_DISK, FAILED_WRITE);

    /** The kinds that stop their targets. */
    static final Set<FaultKind> STOPPING_KINDS = Set.of(
            KILL,
            RESTART,
            ROLLING_UPGRADE,
            KILL_MINORITY,
            KILL_ALL,
            ABSENT_REPLICA,
            EMPTY_DISK,
            OLD_DISK,
            CORRUPT_DISK,
            LONG_LOG_OUTAGE,
            LONG_WORKER_OUTAGE,
            KILL_ZONE,
            LONG_ZONE_OUTAGE);

    /**
     * The kinds that an {@link #OVERLAP} combines, at most one of each group: the loss of two disks exceeds what three
     * replicas tolerate, and the proxies and the preloaded library each hold one fault.
     */
    static final List<Set<FaultKind>> OVERLAP_GROUPS = List.of(
            Set.of(KILL),
            Set.of(KILL),
            Set.of(PAUSE),
            Set.of(PAUSE),
            Set.of(EMPTY_DISK),
            Sets.immutableEnumSet(PARTITION, ONE_WAY_PARTITION, PARTIAL_PARTITION),
            Sets.immutableEnumSet(SLOW_DISK, FAILED_DISK, CLOCK_JUMP));

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Parses a comma-separated list of names in either case, or {@code all}, or {@code none}. */
    public static Set<FaultKind> parseKinds(String names) {
        if (names.equals("all") || names.equals("none")) {
            return names.equals("all") ? EnumSet.allOf(FaultKind.class) : EnumSet.noneOf(FaultKind.class);
        }
        Set<FaultKind> kinds = EnumSet.noneOf(FaultKind.class);
        for (String name : Splitter.on(',').split(names)) {
            kinds.add(Arrays.stream(values())
                    .filter(kind -> kind.name().equalsIgnoreCase(name))
                    .findFirst()
                    .orElseThrow(() ->
                            new IllegalArgumentException("unknown fault '" + name + "'; expected all, none or some of "
                                    + Arrays.toString(values()).toLowerCase(Locale.ROOT))));
        }
        return kinds;
    }
}
