package dev.tidemark.log.rejoin;

import dev.tidemark.transport.NodeAddress;
import java.util.List;

/** What a restarted replica may do, given the reports of its peers. */
public sealed interface Verdict {
    /** Start Raft under {@code floor}. */
    record Admit(Floor floor) implements Verdict {}

    /** Safety cannot be established without {@code nodes}, or without an operator if that list is empty. */
    record Wait(List<NodeAddress> nodes, String reason) implements Verdict {}

    /** The directory holds another cluster's data. */
    record Refuse(String reason) implements Verdict {}
}
