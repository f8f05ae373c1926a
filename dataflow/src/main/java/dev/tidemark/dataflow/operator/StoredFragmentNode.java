package dev.tidemark.dataflow.operator;

/**
 * Reads the rows that replicas store for a filter over one table, or else applies the filter to the table. Stored rows
 * hold only committed data.
 */
record StoredFragmentNode(Node definition, Node stored) implements Node {
    @Override
    public Operator start(Execution execution) {
        return (execution.readsCommittedSnapshot() ? stored : definition).start(execution);
    }
}
