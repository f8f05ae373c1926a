package dev.tidemark.worker.store;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Rewrites adjacent layers as one, without the versions that its horizon allows it to discard. */
final class LayerMerger {

    private final RunDirectory directory;
    private final KeyspaceOptions options;
    private final long since;
    private final long expiryTimestamp;
    /** Whether versions at or before {@link #since} are stored with timestamp 0, which takes one byte. */
    private final boolean erasesOldTimestamps;

    /** The range deletions up to {@link #since}. */
    private final @Nullable DeletionMask mask;

    LayerMerger(RunDirectory directory, KeyspaceOptions options, Horizon horizon, RangeDeletions deletions) {
        this.mask = DeletionMask.create(deletions, horizon.since(), null);
        this.directory = directory;
        this.options = options;
        this.since = horizon.since();
        this.erasesOldTimestamps = options.retention() == KeyspaceOptions.Retention.VISIBLE_VERSIONS;
        this.expiryTimestamp = horizon.getDiscardTimestamp(options.retention());
    }

    /** Merges {@code inputs}, newest first. Tombstones can be discarded only if no older layer exists. */
    RunLayer mergeLayers(List<Layer> inputs, boolean includesOldestLayer) {
        long entryCount = inputs.stream().mapToLong(Layer::getEntryCount).sum();
        try (LayerWriter writer = new LayerWriter(directory, options.createFilter(entryCount))) {
            writeVersions(inputs, includesOldestLayer || options.kind() instanceof ValueKind.Additive, writer);
            long minTimestamp = Math.max(inputs.getLast().getMinTimestamp(), expiryTimestamp);
            long purgeTimestamp = inputs.stream()
                    .mapToLong(Layer::getPurgeTimestamp)
                    .reduce(mask == null ? 0 : mask.getNewestTimestamp(), Math::max);
            return writer.finishLayer(minTimestamp, inputs.getFirst().getMaxTimestamp(), purgeTimestamp);
        }
    }

    /** Returns a copy of {@code layer} without the versions after {@code lastTimestamp}. */
    static RunLayer copyVersionsUpTo(RunDirectory directory, RunLayer layer, long lastTimestamp) {
        FilterBuilder filter = new FilterBuilder(layer.newest().getFilterKind(), layer.getEntryCount());
        try (LayerWriter writer = new LayerWriter(directory, filter)) {
            Cursor versions = layer.openCursor(0);
            for (boolean found = versions.seek(Cursor.NO_BYTES); found; found = versions.next()) {
                if (versions.timestamp <= lastTimestamp) {
                    writer.appendEntry(versions, versions.timestamp);
                }
            }
            return writer.finishLayer(layer.minTimestamp(), lastTimestamp, layer.purgeTimestamp());
        }
    }

    /** Returns a copy of {@code layer} of a history, with the value that {@code filter} returns for each entry. An empty one omits the entry. */
    static RunLayer copyEntries(
            RunDirectory directory, KeyspaceOptions options, Layer layer, Function<Cursor, byte[]> filter) {
        try (LayerWriter writer = new LayerWriter(directory, options.createFilter(layer.getEntryCount()))) {
            scanEntries(directory, layer, entry -> {
                byte[] value = filter.apply(entry);
                if (value.length > 0) {
                    entry.setValue(value);
                    writer.appendEntry(entry, entry.timestamp);
                }
            });
            return writer.finishLayer(layer.getMinTimestamp(), layer.getMaxTimestamp(), layer.getPurgeTimestamp());
        }
    }

    static void scanEntries(RunDirectory directory, Layer layer, Consumer<Cursor> visitor) {
        // A visitor may replace the value, which in the cursor of a run is also the block that it decodes.
        Cursor entries = new MergeCursor(List.of(layer.openCursor(0)));
        for (boolean found = entries.seek(Cursor.NO_BYTES); found; found = entries.next()) {
            directory.checkOpen();
            visitor.accept(entries);
        }
    }

    private void writeVersions(List<Layer> inputs, boolean discardsTombstones, LayerWriter writer) {
        MergeCursor versions = new MergeCursor(
                inputs.stream().map(layer -> layer.openCursor(since)).toList());
        OlderLayerSums olderSums =
                options.kind() instanceof ValueKind.Additive && !options.isTimeOrdered() && inputs.size() > 1
                        ? new OlderLayerSums(inputs, options.kind())
                        : null;
        KeyBuffer completedKey = new KeyBuffer();
        boolean found = versions.seek(Cursor.NO_BYTES);
        while (found) {
            if (olderSums != null) {
                olderSums.addToCurrentVersion(versions);
            }
            long timestamp = versions.timestamp;
            boolean isLastVisible = timestamp <= since;
            if (isLastVisible && mask != null && mask.isDeleted(inputs.get(versions.getInputIndex()), versions)) {
                // An older layer may hold a version that is outside the range.
                versions.setValue(null);
            }
            if (timestamp >= expiryTimestamp && !(isLastVisible && discardsTombstones && versions.isTombstone())) {
                writer.appendEntry(versions, isLastVisible && erasesOldTimestamps ? 0 : timestamp);
            }
            if (isLastVisible) {
                completedKey.copyFrom(versions);
            }
            do {
                directory.checkOpen();
                found = versions.next();
            } while (found && isLastVisible && completedKey.matchesKey(versions));
        }
    }

    /** Sends the first version of each key to one run, and the others to a second, which it creates on demand. */
    private static final class LayerWriter implements AutoCloseable {
        private final RunDirectory directory;
        private final RunWriter newest;
        private @Nullable RunWriter superseded;

        LayerWriter(RunDirectory directory, FilterBuilder filter) {
            this.directory = directory;
            this.newest = new RunWriter(directory, filter);
        }

        void appendEntry(Cursor entry, long timestamp) {
            if (newest.tryAppendNewKey(entry, timestamp)) {
                return;
            }
            if (superseded == null) {
                superseded = new RunWriter(directory, new FilterBuilder(FilterBuilder.Kind.NONE, 0));
            }
            superseded.append(entry, timestamp);
        }

        RunLayer finishLayer(long minTimestamp, long maxTimestamp, long purgeTimestamp) {
            Run newestRun = newest.finish();
            try {
                return new RunLayer(
                        newestRun,
                        superseded == null ? null : superseded.finish(),
                        minTimestamp,
                        maxTimestamp,
                        purgeTimestamp);
            } catch (DiskFullException e) {
                directory.releaseRuns(List.of(newestRun));
                throw e;
            }
        }

        @Override
        public void close() {
            newest.close();
            if (superseded != null) {
                superseded.close();
            }
        }
    }

    /** Turns the running sum of one additive input into the running sum of all inputs. */
    private static final class OlderLayerSums {
        private final Snapshot finalValues;
        private final ValueKind kind;
        private final KeyBuffer key = new KeyBuffer();
        private int inputIndex = -1;
        private byte @Nullable [] olderSum;

        OlderLayerSums(List<Layer> inputs, ValueKind kind) {
            this.finalValues = new Snapshot(inputs, kind, Long.MAX_VALUE);
            this.kind = kind;
        }

        void addToCurrentVersion(MergeCursor versions) {
            if (inputIndex != versions.getInputIndex() || !key.matchesKey(versions)) {
                inputIndex = versions.getInputIndex();
                key.copyFrom(versions);
                olderSum = finalValues.get(key.toByteArray(), inputIndex + 1);
            }
            if (olderSum != null) {
                versions.setValue(kind.addDeltas(olderSum, versions.copyValue()));
            }
        }
    }
}
