package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs JRaft's background tasks, except those that its append thread submits, which run on that thread.
 *
 * <p>The append thread submits one task per idle follower, which sends the new entries from memory and cannot block.
 * Running it at once saves a thread hand-off on every commit, but delays the leader's own disk write by those sends. It takes the
 * replicator's lock under the node's lock, in the same order as a step-down does.
 *
 * <p>The callbacks of refused entries also run on that thread, some under the node's write lock. The continuations of a {@link
 * Proposal} must therefore neither block nor call the node.
 */
final class RaftTaskPool extends ThreadPoolExecutor {
    /** The name that JRaft 1.4.1 gives its append thread, which {@code RaftLogTest} pins. */
    static final String APPEND_THREAD_PREFIX = "JRaft-NodeImpl-Disruptor";

    private static final int MAX_THREAD_COUNT = 256;
    private static final long KEEP_ALIVE_SECONDS = 30;
    private static final RaftTaskPool INSTANCE = new RaftTaskPool();
    private static final Set<String> REGISTERED_GROUP_IDS = new HashSet<>();

    private RaftTaskPool() {
        super(
                0,
                MAX_THREAD_COUNT,
                KEEP_ALIVE_SECONDS,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                Thread.ofPlatform().name("log-task-", 0).daemon().factory());
    }

    /** JRaft accepts one registration per group and process. */
    static synchronized void registerGroup(String groupId) {
        if (REGISTERED_GROUP_IDS.add(groupId)) {
            ThreadPoolsFactory.registerThreadPool(groupId, INSTANCE);
        }
    }

    @Override
    public void execute(Runnable task) {
        if (Thread.currentThread().getName().startsWith(APPEND_THREAD_PREFIX)) {
            task.run();
        } else {
            super.execute(task);
        }
    }
}
