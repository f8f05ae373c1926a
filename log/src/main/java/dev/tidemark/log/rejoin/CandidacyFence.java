package dev.tidemark.log.rejoin;

import dev.tidemark.log.store.EntryId;
import dev.tidemark.transport.NodeAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Refuses the candidacies that began before the fence was created, because they may hold a vote that a restarted replica has
 * forgotten. Any thread may call this.
 */
final class CandidacyFence {
    private final long fenceTerm;
    private final Function<NodeAddress, CompletableFuture<Long>> termReader;
    /** The term that each candidate reported after the fence was created. Its candidacies in later terms are new. */
    private final Map<NodeAddress, Long> reportedTermsByCandidate = new ConcurrentHashMap<>();

    private final Set<NodeAddress> queriedCandidates = ConcurrentHashMap.newKeySet();

    /** No leader of {@code fenceTerm} or later existed at the restart, so a candidate with such an entry is new too. */
    CandidacyFence(long fenceTerm, Function<NodeAddress, CompletableFuture<Long>> termReader) {
        this.fenceTerm = fenceTerm;
        this.termReader = termReader;
    }

    long getFenceTerm() {
        return fenceTerm;
    }

    /** Refuses a candidate whose term is unknown and requests that term, so that its next candidacy can pass. */
    boolean permitsCandidacy(NodeAddress candidate, long term, EntryId lastEntry) {
        if (lastEntry.term() >= fenceTerm) {
            return true;
        }
        if (queriedCandidates.add(candidate)) {
            termReader.apply(candidate).whenComplete((reportedTerm, failure) -> {
                if (failure == null) {
                    reportedTermsByCandidate.put(candidate, reportedTerm);
                } else {
                    queriedCandidates.remove(candidate);
                }
            });
        }
        return term > reportedTermsByCandidate.getOrDefault(candidate, Long.MAX_VALUE);
    }
}
