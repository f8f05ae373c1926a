package dev.tidemark.dataflow.operator;

import dev.tidemark.sql.plan.AggregateLayout;

/** What the outputs of an aggregation need of the values of one key. */
record ValueUsage(
        boolean needsLeast,
        boolean needsGreatest,
        boolean needsDistinct,
        boolean needsCollection,
        boolean needsCopies) {
    static ValueUsage of(AggregateLayout layout, int keyIndex) {
        return new ValueUsage(
                layout.outputs().contains(new AggregateLayout.Extreme(keyIndex, false)),
                layout.outputs().contains(new AggregateLayout.Extreme(keyIndex, true)),
                layout.outputs().stream()
                        .anyMatch(output ->
                                output instanceof AggregateLayout.Distinct distinct && distinct.keyIndex() == keyIndex),
                layout.outputs().stream()
                        .anyMatch(output ->
                                output instanceof AggregateLayout.Collect collect && collect.keyIndex() == keyIndex),
                layout.outputs().stream()
                        .anyMatch(output -> output instanceof AggregateLayout.Collect collect
                                && collect.keyIndex() == keyIndex
                                && !collect.call().distinct()));
    }

    boolean needsAnyValue() {
        return needsGreatest || needsAscendingOrder();
    }

    boolean needsAscendingOrder() {
        return needsLeast || needsAllValues();
    }

    boolean needsAllValues() {
        return needsDistinct || needsCollection;
    }
}
