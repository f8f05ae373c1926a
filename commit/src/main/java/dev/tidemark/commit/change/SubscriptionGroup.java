package dev.tidemark.commit.change;

import com.google.common.collect.Comparators;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.expression.Expression;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ChangeSubscriptions} that one read of changes serves: lists of keys, or ranges, of the same columns of a table. Not thread-safe.
 */
abstract sealed class SubscriptionGroup {
    /** A key is usually shared with the statement that reads it. */
    private static final int KEY_BYTES = 32;

    private static final int LIST_BYTES = 96;
    private static final int RANGE_BYTES = 128;

    /** The read of the group, with an empty condition. */
    final ReadSpec shape;

    private final BitSet subscribers = new BitSet();

    /** Whether that read can select changes that no subscriber does. */
    private boolean isWidened;

    private SubscriptionGroup(ReadSpec shape) {
        this.shape = shape;
    }

    /** Returns the shape of {@code spec} with {@code filter}. Only a count of keys keeps its reduction. */
    static ReadSpec createShape(ReadSpec spec, @Nullable Expression filter) {
        if (findKeys(spec.condition()) == null) {
            KeyCondition range = new KeyCondition.Range(spec.condition().getColumns(), Bytes.EMPTY, Bytes.EMPTY);
            return new ReadSpec(spec.tableId(), range, filter, null);
        }
        return new ReadSpec(
                spec.tableId(),
                replaceKeys(spec.condition(), Set.of()),
                filter,
                spec.countsKeys() ? spec.reduction() : null);
    }

    static SubscriptionGroup create(ReadSpec shape) {
        return shape.condition() instanceof KeyCondition.Range ? new Ranges(shape) : new Keys(shape);
    }

    /** Subscribes to {@code spec}, which has the shape of this group, and returns by how many bytes the group has grown. */
    final long addSubscription(int subscriber, ReadSpec spec) {
        subscribers.set(subscriber);
        isWidened |= this instanceof Ranges
                || !Objects.equals(spec.filter(), shape.filter())
                || !Objects.equals(spec.reduction(), shape.reduction());
        return addCondition(subscriber, spec.condition());
    }

    final int countSubscribers() {
        return subscribers.cardinality();
    }

    final void markAllSubscribers(BitSet marked) {
        marked.or(subscribers);
    }

    final boolean isWidened() {
        return isWidened;
    }

    /** Returns the key of {@code row}, which belongs to the table. */
    final Bytes encodeKey(Row row) {
        return shape.condition() instanceof KeyCondition.Computed computed
                ? KeyCodec.encodeColumns(
                        computed.evaluateKeys(row), computed.keyCondition().getColumns())
                : KeyCodec.encodeColumns(row, shape.condition().getColumns());
    }

    /** Returns the key of {@code change}, which {@link #createRead} has returned. */
    final Bytes encodeChangedKey(Update change) {
        return shape.reduction() == null
                ? encodeKey(change.row())
                : KeyCodec.encodeRow(
                        change.row().slice(0, shape.condition().getColumns().size()));
    }

    abstract long addCondition(int subscriber, KeyCondition condition);

    /** Returns a read that covers all subscriptions. It is valid until the next one is added. */
    abstract ReadSpec createRead();

    /** Sets the bits of the subscribers of {@code key} in {@code marked}. */
    abstract void markSubscribers(Bytes key, BitSet marked);

    /** Returns the values of {@code changesByKey} whose keys may satisfy {@code condition}, or null unless {@link #createRead} covers that. */
    abstract @Nullable Collection<List<Update>> selectChanges(
            KeyCondition condition, NavigableMap<Bytes, List<Update>> changesByKey);

    private static KeyCondition.@Nullable Equal findKeys(KeyCondition condition) {
        KeyCondition keys = condition instanceof KeyCondition.Computed computed ? computed.keyCondition() : condition;
        return keys instanceof KeyCondition.Equal equal ? equal : null;
    }

    private static KeyCondition replaceKeys(KeyCondition condition, Set<Bytes> keys) {
        return condition instanceof KeyCondition.Computed computed
                ? new KeyCondition.Computed(computed.keys(), replaceKeys(computed.keyCondition(), keys))
                : new KeyCondition.Equal(condition.getColumns(), keys);
    }

    private static final class Keys extends SubscriptionGroup {
        private final Object2IntOpenHashMap<Bytes> firstSubscriberByKey = new Object2IntOpenHashMap<>(2);

        /** Each list ascends. */
        private final Map<Bytes, IntArrayList> otherSubscribersByKey = new HashMap<>(0);

        Keys(ReadSpec shape) {
            super(shape);
        }

        @Override
        long addCondition(int subscriber, KeyCondition condition) {
            long byteCount = 0;
            for (Bytes key : Objects.requireNonNull(findKeys(condition)).keys()) {
                int firstSubscriber = firstSubscriberByKey.getOrDefault(key, -1);
                if (firstSubscriber < 0) {
                    firstSubscriberByKey.put(key, subscriber);
                    byteCount += KEY_BYTES + key.getLength();
                } else if (firstSubscriber != subscriber) {
                    byteCount += addOtherSubscriber(key, subscriber);
                }
            }
            return byteCount;
        }

        private long addOtherSubscriber(Bytes key, int subscriber) {
            IntArrayList others = otherSubscribersByKey.computeIfAbsent(key, _ -> new IntArrayList(1));
            int index = Arrays.binarySearch(others.elements(), 0, others.size(), subscriber);
            if (index >= 0) {
                return 0;
            }
            others.add(-1 - index, subscriber);
            return others.size() == 1 ? LIST_BYTES : Long.BYTES;
        }

        @Override
        ReadSpec createRead() {
            return shape.withCondition(replaceKeys(shape.condition(), firstSubscriberByKey.keySet()));
        }

        @Override
        void markSubscribers(Bytes key, BitSet marked) {
            if (firstSubscriberByKey.containsKey(key)) {
                marked.set(firstSubscriberByKey.getInt(key));
            }
            if (otherSubscribersByKey.get(key) instanceof IntArrayList others) {
                others.intStream().forEach(marked::set);
            }
        }

        @Override
        @Nullable
        Collection<List<Update>> selectChanges(KeyCondition condition, NavigableMap<Bytes, List<Update>> changesByKey) {
            Set<Bytes> keys = Objects.requireNonNull(findKeys(condition)).keys();
            return firstSubscriberByKey.keySet().containsAll(keys)
                    ? keys.stream()
                            .map(changesByKey::get)
                            .filter(Objects::nonNull)
                            .toList()
                    : null;
        }
    }

    /** A condition without columns is a range that holds the empty key. */
    private static final class Ranges extends SubscriptionGroup {
        private static final KeyCondition.Range ALL_ROWS =
                new KeyCondition.Range(List.of(), Bytes.EMPTY, Bytes.wrap(new byte[1]));

        private final Set<Subscription> distinctSubscriptions = new HashSet<>();

        /** {@link #sortSubscriptions} orders them by their lower bounds. */
        private final List<Subscription> subscriptions = new ArrayList<>();

        /** For each index of {@link #subscriptions}, the greatest upper bound up to it. It is shorter while those are not sorted. */
        private final List<Bytes> maxUpperBounds = new ArrayList<>();

        private record Subscription(Bytes lower, Bytes upper, int subscriber) {}

        Ranges(ReadSpec shape) {
            super(shape);
        }

        private static KeyCondition.Range toRange(KeyCondition condition) {
            return KeyCondition.removeHashes(condition) instanceof KeyCondition.Range range
                            && !range.columns().isEmpty()
                    ? range
                    : ALL_ROWS;
        }

        @Override
        long addCondition(int subscriber, KeyCondition condition) {
            KeyCondition.Range range = toRange(condition);
            Subscription subscription = new Subscription(range.lower(), range.upper(), subscriber);
            if (!distinctSubscriptions.add(subscription)) {
                return 0;
            }
            subscriptions.add(subscription);
            return (long) RANGE_BYTES
                    + range.lower().getLength()
                    + range.upper().getLength();
        }

        private void sortSubscriptions() {
            if (maxUpperBounds.size() < subscriptions.size()) {
                subscriptions.sort(Comparator.comparing(Subscription::lower));
                maxUpperBounds.clear();
                Bytes maxUpper = Bytes.EMPTY;
                for (Subscription subscription : subscriptions) {
                    maxUpper = Comparators.max(maxUpper, subscription.upper());
                    maxUpperBounds.add(maxUpper);
                }
            }
        }

        @Override
        ReadSpec createRead() {
            sortSubscriptions();
            List<Integer> columns = shape.condition().getColumns();
            return shape.withCondition(
                    columns.isEmpty()
                            ? KeyCondition.ALL
                            : new KeyCondition.Range(
                                    columns, subscriptions.getFirst().lower(), maxUpperBounds.getLast()));
        }

        @Override
        void markSubscribers(Bytes key, BitSet marked) {
            sortSubscriptions();
            // No bound compares as equal, so the search ends at the first one above key.
            int index = -1
                    - Collections.binarySearch(
                            maxUpperBounds, key, (upper, searched) -> upper.compareTo(searched) <= 0 ? -1 : 1);
            for (;
                    index < subscriptions.size()
                            && subscriptions.get(index).lower().compareTo(key) <= 0;
                    index++) {
                if (subscriptions.get(index).upper().compareTo(key) > 0) {
                    marked.set(subscriptions.get(index).subscriber());
                }
            }
        }

        @Override
        @Nullable
        Collection<List<Update>> selectChanges(KeyCondition condition, NavigableMap<Bytes, List<Update>> changesByKey) {
            KeyCondition.Range range = toRange(condition);
            return range.lower().compareTo(range.upper()) < 0
                            && range.lower().compareTo(subscriptions.getFirst().lower()) >= 0
                            && range.upper().compareTo(maxUpperBounds.getLast()) <= 0
                    ? changesByKey.subMap(range.lower(), range.upper()).values()
                    : null;
        }
    }
}
