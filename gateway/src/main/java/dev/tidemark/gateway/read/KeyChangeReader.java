package dev.tidemark.gateway.read;

import dev.tidemark.commit.change.Updates;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Reads the changes of a set of keys, at a cost that follows the number of those keys or of the table's changes, whichever is lower.
 * Normally the keys go to the workers. If the changes are far fewer, it asks which keys have changed, and reads those that are in the set.
 *
 * @param maxSentKeyCount up to this many keys in all requests of a read, it does not consider the alternative
 * @param hasNewWorkers whether the cluster has reached {@link dev.tidemark.core.ClusterVersion#V0_6}
 * @param changes reads the changes of a spec that are part of the result
 * @param probes reads those that only serve to find the result
 */
record KeyChangeReader(
        TableDefinition table,
        int partitionCount,
        int maxSentKeyCount,
        boolean hasNewWorkers,
        MemoryContext memory,
        Function<ReadSpec, UpdateCursor> changes,
        Function<ReadSpec, UpdateCursor> probes) {
    /** Receiving and testing the key of a change costs about as much as sending this many keys. */
    private static final int SENT_KEYS_PER_CHANGE = 4;

    /** Hashes are neither decoded nor sorted. */
    private static final int HASHES_PER_SENT_KEY = 16;

    /** With the limit on sent keys divided by this, a read goes to all partitions however many they are. */
    private static final int BROADCAST_DIVISOR = 16;

    private static final int KEY_OVERHEAD_BYTES = 80;

    UpdateCursor readChanges(ReadSpec spec) {
        KeyCondition keys = findKeys(spec.condition());
        long sentKeyCount = countSentKeys(spec);
        if (!(keys instanceof KeyCondition.Hashed)
                && (sentKeyCount <= maxSentKeyCount
                        || KeyCondition.countKeys(keys) <= maxSentKeyCount / BROADCAST_DIVISOR)) {
            return sendKeys(spec);
        }
        UpdateCursor estimates = hasNewWorkers
                ? probes.apply(new ReadSpec(table.id(), KeyCondition.ALL, null, new ReadSpec.Estimate(false, null)))
                : Cursors.EMPTY;
        return Cursors.defer(estimates, () -> {
            AtomicLong changeCount = new AtomicLong();
            estimates.drain(estimate -> changeCount.addAndGet(estimate.row().getLong(0)));
            return sendKeys(SENT_KEYS_PER_CHANGE * changeCount.get() > sentKeyCount ? spec : selectChangedKeys(spec));
        });
    }

    private long countSentKeys(ReadSpec spec) {
        if (findKeys(spec.condition()) instanceof KeyCondition.Hashed hashed) {
            return (long) hashed.hashes().getCount() * partitionCount / HASHES_PER_SENT_KEY;
        }
        return (long) KeyCondition.countKeys(spec.condition())
                * (Updates.findPrimaryKeys(spec, table) == null ? partitionCount : 1);
    }

    /** A request may be encoded or evaluated after the caller has changed its keys, so it gets a copy. */
    private UpdateCursor sendKeys(ReadSpec spec) {
        if (!(findKeys(spec.condition()) instanceof KeyCondition.Equal equal)) {
            return changes.apply(spec);
        }
        if (equal.keys().isEmpty()) {
            return Cursors.EMPTY;
        }
        ReadSpec copy = replaceKeys(spec, new HashSet<>(equal.keys()));
        return LongKeyList.find(copy, table) instanceof LongKeyList list
                ? list.readParts(changes)
                : changes.apply(copy);
    }

    /** Returns {@code spec} with only those of its keys that a changed row has, before or after its change. */
    private ReadSpec selectChangedKeys(ReadSpec spec) {
        KeyCondition keys = findKeys(spec.condition());
        Predicate<Bytes> isSelected = keys instanceof KeyCondition.Hashed hashed
                ? hashed::matchesKey
                : ((KeyCondition.Equal) keys).keys()::contains;
        Function<Row, Bytes> keyEncoder = spec.condition() instanceof KeyCondition.Computed computed
                ? row -> KeyCodec.encodeColumns(computed.evaluateKeys(row), keys.getColumns())
                : KeyCodec::encodeRow;
        ReadSpec.Reduction projection =
                spec.condition() instanceof KeyCondition.Computed ? null : new ReadSpec.Columns(keys.getColumns());
        Set<Bytes> changedKeys = new HashSet<>();
        try (MemoryContext keyMemory = memory.createChild()) {
            probes.apply(new ReadSpec(table.id(), KeyCondition.ALL, null, projection))
                    .drain(update -> {
                        Bytes key = keyEncoder.apply(update.row());
                        if (isSelected.test(key) && changedKeys.add(key)) {
                            keyMemory.reserveBytes(KEY_OVERHEAD_BYTES + key.getLength());
                        }
                    });
        }
        ReadSpec plain = !changedKeys.isEmpty() && LongKeyList.find(spec, table) instanceof LongKeyList list
                ? list.spec()
                : spec;
        // The condition of a stored accumulation lists the keys too.
        return replaceKeys(
                plain.reduction() instanceof ReadSpec.Accumulate accumulate
                        ? plain.withReduction(
                                new ReadSpec.Accumulate(accumulate.accumulation(), null, accumulate.summary()))
                        : plain,
                changedKeys);
    }

    private static KeyCondition findKeys(KeyCondition condition) {
        return condition instanceof KeyCondition.Computed computed ? computed.keyCondition() : condition;
    }

    private static ReadSpec replaceKeys(ReadSpec spec, Set<Bytes> keys) {
        KeyCondition equal = new KeyCondition.Equal(findKeys(spec.condition()).getColumns(), keys);
        return spec.withCondition(
                spec.condition() instanceof KeyCondition.Computed computed
                        ? new KeyCondition.Computed(computed.keys(), equal)
                        : equal);
    }
}
