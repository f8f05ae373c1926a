package dev.tidemark.commit.control.simulation;

import dev.tidemark.commit.control.simulation.SimulatedNetwork.Filter;
import dev.tidemark.commit.control.simulation.SimulatedNetwork.Kind;
import dev.tidemark.commit.control.simulation.SimulatedNetwork.Message;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.transport.NodeAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * Injects any number of crashes and network faults, and as many bad disks as docs/log.md says that the log tolerates. A disk is
 * bad from its replacement with an old or empty one until its replica has caught up.
 */
final class RandomFaults {
    private final SimulatedLog cluster;
    private final SimulatedNetwork network;
    private final SplittableRandom random;
    /** Only five replicas that are never replaced tolerate a second bad disk. */
    private final boolean toleratesTwoDisks;

    private final Map<NodeAddress, List<ModelDisk>> backupsByAddress = new HashMap<>();
    private final Set<NodeAddress> badDisks = new HashSet<>();

    RandomFaults(SimulatedLog cluster) {
        this.cluster = cluster;
        network = cluster.network;
        random = network.random;
        toleratesTwoDisks = cluster.founders.size() == 5 && random.nextBoolean();
        cluster.hasSeeds = random.nextBoolean();
        cluster.hasReachedV06 = random.nextInt(4) > 0;
    }

    void injectFaults(int faultCount) {
        network.delayProbability = random.nextBoolean() ? 0 : 0.03;
        for (int count = 0; count < faultCount; count++) {
            cluster.processes
                    .keySet()
                    .forEach(address -> backupsByAddress
                            .computeIfAbsent(address, _ -> new ArrayList<>(List.of(new ModelDisk(address))))
                            .add(cluster.copyDisk(address)));
            injectFault();
            network.runFor(drawDurationMillis() / 2);
        }
    }

    void healFaults() {
        cluster.promiseListener = (_, _) -> {};
        network.delayProbability = 0;
        network.removeFilters();
        cluster.processes.values().forEach(ModelProcess::resumeDisk);
        startCrashedProcesses(1);
    }

    /** Returns an old or empty disk of {@code address} if the log tolerates it, and otherwise the current one. */
    ModelDisk drawDisk(NodeAddress address) {
        return chooseDisk(pickElement(backupsByAddress.getOrDefault(address, List.of(new ModelDisk(address)))));
    }

    <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private void injectFault() {
        NodeAddress node = random.nextInt(3) == 0 && cluster.findLeader().isPresent()
                ? cluster.findLeader().orElseThrow().getLocalAddress()
                : pickNode();
        NodeAddress other = pickNode();
        Kind kind = pickElement(List.of(Kind.values()));
        switch (random.nextInt(16)) {
            case 0 -> cluster.crashProcess(node);
            case 1, 2 -> cluster.startProcess(drawDisk(node));
            case 3, 4 -> startCrashedProcesses(0.8);
            case 5 -> {
                cluster.processes.keySet().forEach(cluster::crashProcess);
                startCrashedProcesses(0.8);
            }
            case 6, 7 -> interceptMessages(message -> message.involves(node));
            case 8 ->
                interceptMessages(message ->
                        message.source().equals(node) && message.target().equals(other));
            case 9 -> interceptMessages(message -> message.kind() == kind && message.involves(node));
            case 10 -> cluster.findLeader().ifPresent(leader -> leader.raft.leader.transferLeadership(other));
            case 11 -> changeLogNodes();
            case 12 ->
                interceptMessages(
                        message -> message.hasEntries() && message.source().equals(node));
            case 13 -> cluster.findProcess(other).ifPresent(this::hangDisk);
            default -> forgetNextPromise();
        }
    }

    /** The beneficiary gets the promise, and is cut off while the replica that gave it restarts without it. */
    private void forgetNextPromise() {
        cluster.promiseListener = (beneficiary, earlierDisk) -> {
            if (random.nextInt(3) == 0) {
                cluster.promiseListener = (_, _) -> {};
                cluster.recordEvent("forgotten promise");
                interceptMessages(message -> message.involves(beneficiary));
                cluster.startProcess(chooseDisk(earlierDisk));
                if (random.nextBoolean()) {
                    cluster.restartProcess(pickNode());
                }
            }
        };
        if (random.nextBoolean()) {
            cluster.findLeader().ifPresent(leader -> cluster.restartProcess(leader.getLocalAddress()));
        }
    }

    private void hangDisk(ModelProcess process) {
        if (process.raft != null && process.raft.leader == null) {
            process.hangDisk();
            network.scheduleAction(drawDurationMillis(), process::resumeDisk);
        }
    }

    private void changeLogNodes() {
        if (toleratesTwoDisks) {
            return;
        }
        if (cluster.listLogNodes().size() > cluster.founders.size()) {
            cluster.drainNode(pickElement(cluster.topology.listNodes(Role.LOG)));
        } else if (badDisks.stream().noneMatch(node -> cluster.copyDisk(node).lacksData())) {
            cluster.startProcess(new ModelDisk(cluster.registerNode()));
        }
    }

    private void startCrashedProcesses(double probability) {
        for (NodeAddress address : List.copyOf(cluster.processes.keySet())) {
            if (cluster.findProcess(address).isEmpty() && random.nextDouble() < probability) {
                cluster.startProcess(random.nextInt(3) == 0 ? drawDisk(address) : cluster.copyDisk(address));
            }
        }
    }

    private ModelDisk chooseDisk(ModelDisk badDisk) {
        NodeAddress address = badDisk.state.address();
        badDisks.removeIf(node -> cluster.processes.get(node).gate.hasCaughtUp());
        List<ModelDisk> otherDisks = cluster.processes.values().stream()
                .filter(process -> !process.getLocalAddress().equals(address))
                .map(process -> process.disk)
                .toList();
        List<ModelDisk> otherBadDisks = otherDisks.stream()
                .filter(disk -> badDisks.contains(disk.state.address()))
                .toList();
        boolean isTolerated;
        if (otherBadDisks.isEmpty()) {
            // A new node's disk is empty too, and two such disks of three make the gates wait for an operator.
            isTolerated = !badDisk.lacksData() || otherDisks.stream().noneMatch(ModelDisk::lacksData);
        } else {
            isTolerated = toleratesTwoDisks && otherBadDisks.size() == 1;
        }
        if (!isTolerated) {
            return cluster.copyDisk(address);
        }
        cluster.recordEvent(otherBadDisks.isEmpty() ? "bad disk" : "second bad disk");
        badDisks.add(address);
        return badDisk;
    }

    private void interceptMessages(Predicate<Message> selector) {
        Filter filter = random.nextBoolean() ? network.holdMessages(selector) : network.dropMessages(selector);
        network.scheduleAction(drawDurationMillis(), filter::removeFilter);
    }

    /** The durations lie on both sides of the election timeout, the silence before a removal and the delay before a fence. */
    private long drawDurationMillis() {
        return random.nextInt(pickElement(List.of(100, 2_000, 8_000, 16_000, 30_000)));
    }

    private NodeAddress pickNode() {
        return pickElement(List.copyOf(cluster.processes.keySet()));
    }
}
