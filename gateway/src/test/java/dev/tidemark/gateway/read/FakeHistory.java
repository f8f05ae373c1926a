package dev.tidemark.gateway.read;

import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** A table of an id, a group and a value, in which every multiple of {@link #STEP_MICROS} changes, deletes or inserts one row. */
final class FakeHistory implements RecentChanges.Reader {
    static final int GROUP_COUNT = 4;
    static final long STEP_MICROS = 1000;
    private static final int ID_COUNT = 40;

    private final List<List<Update>> updatesByStep = new ArrayList<>();
    private final List<List<Row>> rowsByStep = new ArrayList<>();
    private final AtomicLong fetchedCount = new AtomicLong();
    private volatile long catalogVersion;

    FakeHistory(long seed, int stepCount) {
        Random random = new Random(seed);
        Map<Long, Row> rows = new HashMap<>();
        for (int step = 0; step <= stepCount; step++) {
            long id = random.nextInt(ID_COUNT);
            List<Update> updates = new ArrayList<>();
            Row oldRow = rows.remove(id);
            if (oldRow != null) {
                updates.add(new Update(oldRow, -1));
            }
            if (random.nextInt(3) > 0) {
                Row newRow = Row.of(id, (long) random.nextInt(GROUP_COUNT), (long) random.nextInt(10));
                rows.put(id, newRow);
                updates.add(new Update(newRow, 1));
            }
            updatesByStep.add(updates);
            rowsByStep.add(List.copyOf(rows.values()));
        }
    }

    static KeyCondition.Equal selectGroups(long... groups) {
        return new KeyCondition.Equal(
                List.of(1), LongStream.of(groups).mapToObj(KeyCodec::encode).collect(Collectors.toSet()));
    }

    List<Row> listRows(long timestamp) {
        return rowsByStep.get((int) (timestamp / STEP_MICROS));
    }

    List<Update> listUpdates(long afterTimestamp, long timestamp) {
        return updatesByStep
                .subList((int) (afterTimestamp / STEP_MICROS) + 1, (int) (timestamp / STEP_MICROS) + 1)
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    long getFetchedCount() {
        return fetchedCount.get();
    }

    void setCatalogVersion(long version) {
        catalogVersion = version;
    }

    @Override
    public int getTableId() {
        return 1;
    }

    @Override
    public long getCatalogVersion() {
        return catalogVersion;
    }

    @Override
    public long getRequestCost() {
        return 1;
    }

    @Override
    public void awaitCompletion(CompletableFuture<?> extension) {
        extension.join();
    }

    /** Returns one batch for each step, newest first. */
    @Override
    public ClusterSource.HistoryCursor readHistory(long afterTimestamp, long timestamp) {
        return new ClusterSource.HistoryCursor() {
            private int step = (int) (timestamp / STEP_MICROS) + 1;

            @Override
            public List<Long> getTimestamps() {
                return Collections.nCopies(updatesByStep.get(step).size(), step * STEP_MICROS);
            }

            @Override
            public List<Update> next() {
                if (--step <= afterTimestamp / STEP_MICROS) {
                    return null;
                }
                fetchedCount.addAndGet(updatesByStep.get(step).size());
                return updatesByStep.get(step);
            }

            @Override
            public void close() {}
        };
    }
}
