package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The resident groups of a load while several threads add rows to them. Once they fill their memory no group is created any
 * more, so all rows of a group are either resident or left to the operator, which spills them.
 *
 * @param <G> the state of a group, whose size must not depend on its rows
 */
final class SharedGroups<G> implements Operator.ConcurrentSink, AutoCloseable {
    private final GroupingOperator<G> operator;
    private final Map<Bytes, G> groups;
    private final Execution account;
    private final MemoryContext memory;
    private final long maxBytes;
    private volatile boolean isFull;

    /** Copies {@code initialGroups}, which count in {@code account}. The thread of {@code operator} calls it. */
    SharedGroups(GroupingOperator<G> operator, Map<Bytes, G> initialGroups, Execution account) {
        this.operator = operator;
        this.account = account;
        groups = new ConcurrentHashMap<>(initialGroups);
        memory = account.getLimits().memory().createChild();
        maxBytes = account.getBytesUntilSpill();
    }

    Map<Bytes, G> getGroups() {
        return groups;
    }

    @Override
    public List<Update> addAll(List<Update> updates) {
        List<Update> rejected = new ArrayList<>(0);
        long[] createdBytes = {0};
        for (Update update : updates) {
            G group = operator.findUngroupedError(update.row()) != null
                    ? null
                    : groups.computeIfAbsent(operator.encodeKey(update.row()), key -> {
                        if (isFull) {
                            return null;
                        }
                        createdBytes[0] += operator.estimateGroupBytes(key);
                        return operator.createGroup(update.row());
                    });
            if (group == null) {
                rejected.add(update);
            } else {
                synchronized (group) {
                    operator.addRow(group, update.row(), update.diff(), account);
                }
            }
        }
        if (createdBytes[0] > 0) {
            memory.reserveBytes(createdBytes[0]);
            if (memory.getUsedBytes() > maxBytes || account.isUnderPressureAt(memory.getUsedBytes())) {
                isFull = true;
            }
        }
        return rejected;
    }

    /** Moves the bytes of the groups to the account of the operator, on its thread and after all others have ended. */
    void finishLoad() {
        long byteCount = memory.getUsedBytes();
        memory.close();
        account.reserveBytes(byteCount);
    }

    @Override
    public void close() {
        memory.close();
    }
}
