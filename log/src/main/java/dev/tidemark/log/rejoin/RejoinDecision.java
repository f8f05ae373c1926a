package dev.tidemark.log.rejoin;

import dev.tidemark.transport.NodeAddress;
import java.util.List;

/** What a restarted replica may do, given the reports of its peers. */
public sealed interface RejoinDecision {
    /** Start Raft under {@code restriction}. */
    record Admit(VoteRestriction restriction) implements RejoinDecision {}

    /** Safety cannot be established without {@code nodes}, or for another reason if that list is empty. */
    record Wait(List<NodeAddress> nodes, String reason) implements RejoinDecision {}

    /** The directory holds another cluster's data. */
    record Refuse(String reason) implements RejoinDecision {}
}
