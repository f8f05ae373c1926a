package dev.tidemark.server.archive;

import dev.tidemark.log.LogEntry;
import dev.tidemark.server.archive.LogSegments.SegmentName;
import dev.tidemark.server.support.Timestamps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the archive holds of one log, without the objects that are known to be damaged.
 *
 * @param segmentNames in the order of their ends
 * @param completeBases oldest first
 * @param verifiedIds those of the base backups that have been read back
 * @param ranges newest first; a gap lies between any two
 */
public record ArchiveListing(
        LogSegments segments,
        List<SegmentName> segmentNames,
        List<BaseBackup> completeBases,
        Set<String> verifiedIds,
        List<ArchivedRange> ranges) {

    public static ArchiveListing readListing(ObjectStore store, String logId) throws IOException {
        Set<String> damagedKeys = new DamageMarkers(store, logId).listDamagedKeys();
        BaseBackups bases = new BaseBackups(store, logId);
        List<BaseBackup> completeBases = bases.listCompleteBackups(damagedKeys);
        LogSegments segments = new LogSegments(store, logId);
        List<SegmentName> names = segments.listSegments(0);
        names.removeIf(name -> damagedKeys.contains(segments.formatKey(name)));
        List<ArchivedRange> ranges = new ArrayList<>();
        for (SegmentChain chain : SegmentChain.listChains(segments, names)) {
            ranges.add(ArchivedRange.create(chain, completeBases));
        }
        return new ArchiveListing(segments, names, completeBases, bases.listVerifiedIds(), ranges);
    }

    /** Returns 0 if there is no segment. */
    public long getLastTimestamp() {
        return ranges.isEmpty() ? 0 : ranges.getFirst().chain().getLastTimestamp();
    }

    /** Returns the base backups that the newest chain continues, oldest first. */
    List<BaseBackup> listCurrentBases() {
        return ranges.isEmpty() ? List.of() : ranges.getFirst().bases();
    }

    /** Returns the base backups that any chain continues, oldest first. */
    List<BaseBackup> listContinuedBases() {
        return ranges.reversed().stream()
                .flatMap(range -> range.bases().stream())
                .toList();
    }

    boolean isVerified(BaseBackup base) {
        return verifiedIds.contains(base.id());
    }

    /** Returns the range that restores what the cluster held at {@code timestamp}, even if an override has lost that, or null. */
    public @Nullable ArchivedRange findRange(long timestamp, Consumer<String> warningListener) throws IOException {
        for (ArchivedRange range : ranges) {
            if (range.chain().containsTimestamp(timestamp)) {
                ArchivedRange selected = range.chain().findEntry(timestamp) instanceof LogEntry entry
                                && timestamp < entry.lastTimestamp()
                        ? selectBranch(range, entry, timestamp, warningListener)
                        : range;
                return selected.listBasesFor(timestamp).isEmpty() ? null : selected;
            }
        }
        return null;
    }

    /** Returns the time between the ends of the entries around {@code timestamp}, or 0 if it is not archived. */
    long measureEntrySpan(long timestamp) throws IOException {
        for (ArchivedRange range : ranges) {
            if (range.chain().findEntry(timestamp) instanceof LogEntry entry) {
                return entry.lastTimestamp() - entry.previousTimestamp();
            }
        }
        return 0;
    }

    /** Returns one line for each range, gap and override, oldest first. */
    public List<String> describeRanges() throws IOException {
        List<String> lines = new ArrayList<>();
        for (ArchivedRange range : ranges.reversed()) {
            if (!lines.isEmpty()) {
                lines.add("gap");
            }
            lines.add(range.describe(verifiedIds));
            lines.addAll(describeOverrides(range.chain()));
        }
        return lines;
    }

    private List<String> describeOverrides(SegmentChain chain) throws IOException {
        Set<String> lines = new LinkedHashSet<>();
        for (SegmentName name : segmentNames) {
            try {
                if (!chain.hasLinkEnd(name.lastTimestamp())
                        && chain.findEntry(name.lastTimestamp()) instanceof LogEntry entry
                        && name.lastTimestamp() < entry.lastTimestamp()) {
                    lines.add("  " + describeOverride(entry));
                }
            } catch (DamagedArchiveException damage) {
                lines.add("  " + damage.getMessage());
            }
        }
        return List.copyOf(lines);
    }

    /** {@code entry} is the one of {@code surviving} that includes {@code timestamp}. */
    private ArchivedRange selectBranch(
            ArchivedRange surviving, LogEntry entry, long timestamp, Consumer<String> warningListener)
            throws IOException {
        List<SegmentName> lostNames = listLostSegments(entry);
        for (SegmentName lost : lostNames) {
            if (timestamp <= lost.lastTimestamp()) {
                warningListener.accept("%s. The result includes those up to its timestamp; --until %d excludes them"
                        .formatted(describeOverride(entry), entry.previousTimestamp()));
                List<SegmentName> earlierNames = segmentNames.subList(0, segmentNames.indexOf(lost) + 1);
                return ArchivedRange.create(
                        SegmentChain.listChains(segments, earlierNames).getFirst(), completeBases);
            }
        }
        if (!lostNames.isEmpty()) {
            warningListener.accept("%s. The result lacks them; --until %d includes them"
                    .formatted(describeOverride(entry), lostNames.getLast().lastTimestamp()));
        }
        return surviving;
    }

    /** The first entry after an override spans the timestamps of the lost ones. No other entry has the end of a segment inside it. */
    private List<SegmentName> listLostSegments(LogEntry entry) {
        return segmentNames.stream()
                .filter(name -> name.lastTimestamp() > entry.previousTimestamp()
                        && name.lastTimestamp() < entry.lastTimestamp())
                .toList();
    }

    private String describeOverride(LogEntry entry) {
        return "force-rejoin discarded the commits from %s to %s"
                .formatted(
                        Timestamps.formatTimestamp(entry.previousTimestamp() + 1),
                        Timestamps.formatTimestamp(
                                listLostSegments(entry).getLast().lastTimestamp()));
    }
}
