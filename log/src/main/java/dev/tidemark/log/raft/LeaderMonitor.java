package dev.tidemark.log.raft;

import dev.tidemark.log.LeaderClaim;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import dev.tidemark.transport.TransportException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Lets a follower skip most of the election timeout when there is evidence that the leader is gone: its port refuses
 * connections, or it says that it has stepped down. A leader that is merely slow gets the full timeout. The election
 * still starts with a pre-vote, so wrong evidence on one follower deposes nobody. Any thread may call any method.
 */
final class LeaderMonitor {
    /** The silence after which a follower probes the leader, and the election timeout once the leader is gone. */
    static final int SILENCE_MILLIS = 80;

    /** Carries the term that its sender has stopped leading. It gets through if only the sender's inbound link is cut. */
    private static final Endpoint<Long, Empty> STEP_DOWN =
            Endpoint.of("log.stepDown", Lane.CONTROL, Long.class, Empty.class);

    private final Transport transport;
    private final AtomicBoolean isProbing = new AtomicBoolean();
    private volatile @Nullable Contact lastContact;
    private volatile @Nullable Contact finalContact;

    private record Contact(String leader, long term, long timeNanos) {}

    LeaderMonitor(Transport transport) {
        this.transport = transport;
        transport.register(STEP_DOWN, term -> {
            Contact contact = lastContact;
            if (contact != null && contact.term() == term) {
                finalContact = contact;
            }
            return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
    }

    void recordContact(String leader, long term) {
        lastContact = new Contact(leader, term, System.nanoTime());
    }

    /** Restores the full timeout, which the election that has begun needs. */
    void recordElection() {
        lastContact = null;
    }

    boolean isLeaderUnreachable() {
        Contact contact = lastContact;
        return contact != null && contact.equals(finalContact);
    }

    void notifyStepDown(long term, Collection<NodeAddress> followers) {
        followers.forEach(
                follower -> transport.call(follower, STEP_DOWN, term, RaftNodeOptions.ELECTION_TIMEOUT_MILLIS));
    }

    /** Probes a silent leader. The owner calls this periodically. */
    void checkLeader() {
        Contact contact = lastContact;
        if (contact == null
                || isLeaderUnreachable()
                || System.nanoTime() - contact.timeNanos() < TimeUnit.MILLISECONDS.toNanos(SILENCE_MILLIS)
                || !isProbing.compareAndSet(false, true)) {
            return;
        }
        NodeAddress leader = RaftConversions.toAddress(contact.leader());
        transport
                .call(leader, LeaderClaim.ENDPOINT, Empty.INSTANCE, RaftNodeOptions.ELECTION_TIMEOUT_MILLIS)
                .whenComplete((claim, failure) -> {
                    if (failure == null
                            ? claim.leader() == null
                            : failure instanceof TransportException refusal && !refusal.isPossiblyDelivered()) {
                        finalContact = contact;
                    }
                    isProbing.set(false);
                });
    }
}
