package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.PlanDigest;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.Program;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ToLongFunction;

/**
 * The commits that wait to be folded. The requests with one plan form a <em>flow</em>, in the order of their arrival. The flows
 * get equal numbers of steps, by start-time fair queueing, so a cheap or rare fold does not wait behind the backlog of another plan.
 */
final class FoldQueue {
    /** The flows that have commits, by the first plan of their requests. */
    private final Map<Optional<PlanDigest>, Flow> flowsByPlan = new HashMap<>();

    private final Queue<Flow> flows = new PriorityQueue<>(Comparator.<Flow>comparingLong(flow -> flow.virtualTime)
            .thenComparingLong(flow -> flow.commits.element().sequence()));

    /** The virtual time, in steps, at which the latest fold started. */
    private long virtualTime;

    boolean isEmpty() {
        return flows.isEmpty();
    }

    void add(PendingCommit commit) {
        Flow flow = flowsByPlan.computeIfAbsent(findPlan(commit.request()), plan -> new Flow(plan, virtualTime));
        flow.commits.add(commit);
        if (flow.commits.size() == 1) {
            flows.add(flow);
        }
    }

    /** Removes the next commit and passes it to {@code action}, which returns the steps that it took and adds no commit. */
    void processNext(ToLongFunction<PendingCommit> action) {
        Flow flow = flows.remove();
        virtualTime = flow.virtualTime;
        flow.virtualTime += action.applyAsLong(flow.commits.remove());
        if (flow.commits.isEmpty()) {
            flowsByPlan.remove(flow.plan);
        } else {
            flows.add(flow);
        }
    }

    List<PendingCommit> listCommits() {
        return flows.stream().flatMap(flow -> flow.commits.stream()).toList();
    }

    private static Optional<PlanDigest> findPlan(CommitRequest request) {
        for (CommitRequest.StatementRequest statement : request.statements()) {
            if (statement.program() != null) {
                return Optional.of(Program.decode(statement.program()).plan());
            }
        }
        return Optional.empty();
    }

    private static final class Flow {
        private final Optional<PlanDigest> plan;
        private final Queue<PendingCommit> commits = new ArrayDeque<>();

        /** The virtual time at which its next fold starts. */
        private long virtualTime;

        Flow(Optional<PlanDigest> plan, long virtualTime) {
            this.plan = plan;
            this.virtualTime = virtualTime;
        }
    }
}
