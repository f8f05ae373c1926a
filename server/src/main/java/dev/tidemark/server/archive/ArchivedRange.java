package dev.tidemark.server.archive;

import dev.tidemark.server.support.Timestamps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A chain with the base backups that it continues, oldest first. Every timestamp from that of the first to the end of the chain can be restored.
 *
 * @param bases empty if nothing of the chain can be restored
 */
public record ArchivedRange(SegmentChain chain, List<BaseBackup> bases) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchivedRange.class);

    /** Returns {@code chain} with those of {@code candidates} that it continues. */
    static ArchivedRange create(SegmentChain chain, List<BaseBackup> candidates) throws IOException {
        List<BaseBackup> continued = new ArrayList<>();
        for (BaseBackup base : candidates) {
            try {
                if (chain.hasEntryBoundaries(base.collectTimestamps())) {
                    continued.add(base);
                }
            } catch (DamagedArchiveException damage) {
                LOGGER.debug("base backup {} is unusable: {}", base.id(), damage.getMessage());
            }
        }
        return new ArchivedRange(chain, continued);
    }

    /** Returns the base backups from which {@code timestamp} can be restored, newest first. */
    public List<BaseBackup> listBasesFor(long timestamp) {
        return bases.reversed().stream()
                .filter(base -> base.getTimestamp() <= timestamp && timestamp <= chain.getLastTimestamp())
                .toList();
    }

    String describe(Set<String> verifiedIds) {
        String end = Timestamps.formatTimestamp(chain.getLastTimestamp());
        return bases.isEmpty()
                ? "not restorable, for lack of a base backup: %s to %s"
                        .formatted(Timestamps.formatTimestamp(chain.getStartTimestamp()), end)
                : "%s: %s to %s; base backups: %d"
                        .formatted(
                                verifiedIds.contains(bases.getFirst().id()) ? "restorable" : "not verified yet",
                                Timestamps.formatTimestamp(bases.getFirst().getTimestamp()),
                                end,
                                bases.size());
    }
}
