package dev.tidemark.commit.control.simulation;

import dev.tidemark.transport.NodeAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Virtual time, and messages that a seed delays and reorders. A fault drops messages, or holds them for any time. */
final class SimulatedNetwork {
    final SplittableRandom random;
    /** The probability that a message takes up to 2 s. */
    double delayProbability;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::millis).thenComparingLong(Event::sequence));
    private final List<Filter> filters = new ArrayList<>();
    private long nowMillis;
    private long nextSequence;

    enum Kind {
        PRE_VOTE,
        VOTE,
        APPEND,
        RAFT_RESPONSE,
        GATE,
        NODE_HEARTBEAT
    }

    record Message(NodeAddress source, NodeAddress target, Kind kind, boolean hasEntries, Runnable delivery) {
        Message(NodeAddress source, NodeAddress target, Kind kind, Runnable delivery) {
            this(source, target, kind, false, delivery);
        }

        boolean involves(NodeAddress address) {
            return source.equals(address) || target.equals(address);
        }
    }

    private record Event(long millis, long sequence, Runnable action) {}

    /** Intercepts messages until it is removed, and then delivers those that it has held. */
    final class Filter {
        private final Predicate<Message> selector;
        private final boolean isHolding;
        private final List<Message> heldMessages = new ArrayList<>();

        private Filter(Predicate<Message> selector, boolean isHolding) {
            this.selector = selector;
            this.isHolding = isHolding;
            filters.add(this);
        }

        void removeFilter() {
            if (filters.remove(this)) {
                heldMessages.forEach(SimulatedNetwork.this::sendMessage);
            }
        }
    }

    SimulatedNetwork(long seed) {
        random = new SplittableRandom(seed);
    }

    long getMillis() {
        return nowMillis;
    }

    void scheduleAction(long delayMillis, Runnable action) {
        events.add(new Event(nowMillis + delayMillis, nextSequence++, action));
    }

    Filter holdMessages(Predicate<Message> selector) {
        return new Filter(selector, true);
    }

    Filter dropMessages(Predicate<Message> selector) {
        return new Filter(selector, false);
    }

    void removeFilters() {
        List.copyOf(filters).forEach(Filter::removeFilter);
    }

    void sendMessage(Message message) {
        for (Filter filter : filters) {
            if (filter.selector.test(message)) {
                if (filter.isHolding) {
                    filter.heldMessages.add(message);
                }
                return;
            }
        }
        scheduleAction(1 + random.nextInt(random.nextDouble() < delayProbability ? 2000 : 10), message.delivery());
    }

    void runFor(long durationMillis) {
        runUntil(() -> false, durationMillis);
    }

    /** Returns whether {@code condition} became true within {@code timeoutMillis}. */
    boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
        long endMillis = nowMillis + timeoutMillis;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().millis() > endMillis) {
                nowMillis = endMillis;
                return false;
            }
            Event event = events.remove();
            nowMillis = event.millis();
            event.action().run();
        }
        return true;
    }
}
