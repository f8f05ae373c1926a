package dev.tidemark.server.archive;

import dev.tidemark.server.support.Timestamps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A chain with the base backups that it continues, oldest first. Every timestamp from that of the first to the end of the chain can be restored.
 *
 * @param bases empty if nothing of the chain can be restored
 */
public record ArchivedRange(SegmentChain chain, List<BaseBackup> bases) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchivedRange.class);

    /** Returns the ranges of the log {@code logId}, newest first. A gap lies between any two. */
    public static List<ArchivedRange> listRanges(ObjectStore store, String logId) throws IOException {
        List<BaseBackup> bases = new BaseBackups(store, logId).listCompleteBackups();
        List<ArchivedRange> ranges = new ArrayList<>();
        for (SegmentChain chain : SegmentChain.listChains(new LogSegments(store, logId))) {
            List<BaseBackup> continued = new ArrayList<>();
            for (BaseBackup base : bases) {
                try {
                    if (chain.hasEntryBoundaries(base.collectTimestamps())) {
                        continued.add(base);
                    }
                } catch (DamagedArchiveException damage) {
                    LOGGER.warn("base backup {} is unusable: {}", base.id(), damage.getMessage());
                }
            }
            ranges.add(new ArchivedRange(chain, continued));
        }
        return ranges;
    }

    /** Returns the base backups from which {@code timestamp} can be restored, newest first. */
    public List<BaseBackup> listBasesFor(long timestamp) {
        return bases.reversed().stream()
                .filter(base -> base.getTimestamp() <= timestamp && timestamp <= chain.getLastTimestamp())
                .toList();
    }

    public String describe() {
        String end = Timestamps.formatTimestamp(chain.getLastTimestamp());
        return bases.isEmpty()
                ? "not restorable, for lack of a base backup: %s to %s"
                        .formatted(Timestamps.formatTimestamp(chain.getStartTimestamp()), end)
                : "restorable: %s to %s; base backups: %d"
                        .formatted(Timestamps.formatTimestamp(bases.getFirst().getTimestamp()), end, bases.size());
    }
}
