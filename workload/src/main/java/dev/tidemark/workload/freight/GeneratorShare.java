package dev.tidemark.workload.freight;

/** Generator {@code index} of {@code count}. */
record GeneratorShare(int index, int count) {
    /** The first generator also runs the expiry and the sweeps, and checks the views. */
    boolean isFirst() {
        return index == 0;
    }

    /** Returns this generator's new id number {@code offset}, counted from 0. The generators' ids alternate above {@code lastUsedId}. */
    long getNewId(long lastUsedId, long offset) {
        return lastUsedId + 1 + offset * count + index;
    }
}
