package dev.tidemark.log.rejoin;

import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;

/**
 * What a restarted replica must assume that it once promised and acknowledged.
 *
 * @param term the replica follows no earlier term, and does not vote in this one
 * @param entry the replica votes only for a candidate, itself included, whose log reaches this entry
 */
public record VoteRestriction(String clusterId, long term, EntryId entry, Membership membership) {
    /**
     * Asks the leader to commit a <em>barrier</em>, a new empty entry, and returns the barrier's id as the restriction.
     *
     * <p>The caller takes no part in Raft meanwhile, so a majority of the other replicas stores the barrier. That
     * majority overlaps every quorum that the caller was ever part of. Therefore the leader's log holds all that the
     * caller helped to commit, and no candidate can still win with a vote that the caller has forgotten.
     */
    public static final Endpoint<Empty, VoteRestriction> COMMIT_BARRIER =
            Endpoint.of("log.commitBarrier", Lane.CONTROL, Empty.class, VoteRestriction.class);

    /** Returns a restriction that is at least as strict as this one and {@code other}. */
    VoteRestriction combineWith(VoteRestriction other) {
        VoteRestriction later = entry.isAtLeast(other.entry) ? this : other;
        return new VoteRestriction(clusterId, Math.max(term, other.term), later.entry, later.membership);
    }
}
