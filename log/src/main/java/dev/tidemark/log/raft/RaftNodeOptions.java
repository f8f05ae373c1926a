package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import java.util.function.BooleanSupplier;

/** The JRaft settings of one replica. It also carries the replica's RPC client to the process-wide RPC factory. */
final class RaftNodeOptions extends NodeOptions {
    /** The longest silence of a leader that followers tolerate. Heartbeats are sent ten times as often. */
    static final int ELECTION_TIMEOUT_MILLIS = 500;

    private static final int ELECTION_JITTER_MILLIS = 200;
    private static final int APPEND_TIMEOUT_MILLIS = 2000;
    private static final int INSTALL_SNAPSHOT_TIMEOUT_MILLIS = 10_000;
    private static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final int MAX_IN_FLIGHT_REQUEST_COUNT = 32;
    private static final int MAX_SYNC_BYTES = 4 << 20;
    private static final int THREAD_POOL_SIZE = 3;
    /** Satisfies JRaft's checks for a configured location; our storage classes ignore it. */
    private static final String STORAGE_URI = "tidemark";

    private final RpcClient rpcClient;
    private final LeaderMonitor leaderMonitor;
    private final PauseDetector pauseDetector;
    private volatile BooleanSupplier isElectionSuspended = () -> false;

    /** The replica's storage, which exists before JRaft asks for it. */
    record Storage(LogStorage logStorage, SnapshotStorage snapshotStorage, RaftMetaStorage voteStorage)
            implements JRaftServiceFactory {
        @Override
        public LogStorage createLogStorage(String uri, RaftOptions options) {
            return logStorage;
        }

        @Override
        public SnapshotStorage createSnapshotStorage(NodeOptions options) {
            return snapshotStorage;
        }

        @Override
        public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
            return voteStorage;
        }

        @Override
        public LogEntryCodecFactory createLogEntryCodecFactory() {
            return LogEntryV2CodecFactory.getInstance();
        }
    }

    RaftNodeOptions(Storage storage, RpcClient rpcClient, LeaderMonitor leaderMonitor, PauseDetector pauseDetector) {
        this.pauseDetector = pauseDetector;
        this.rpcClient = rpcClient;
        this.leaderMonitor = leaderMonitor;
        setServiceFactory(storage);
        setLogUri(STORAGE_URI);
        setRaftMetaUri(STORAGE_URI);
        setSnapshotUri(STORAGE_URI);
        setElectionTimeoutMs(ELECTION_TIMEOUT_MILLIS);

        // JRaft's margin counts entries of any size. FollowerProgress decides instead whether a new member has the log.
        setCatchupMargin(Integer.MAX_VALUE);
        setRpcDefaultTimeout(APPEND_TIMEOUT_MILLIS);
        setRpcInstallSnapshotTimeout(INSTALL_SNAPSHOT_TIMEOUT_MILLIS);
        setRpcProcessorThreadPoolSize(THREAD_POOL_SIZE);
        setTimerPoolSize(THREAD_POOL_SIZE);
        RaftOptions raftOptions = getRaftOptions();
        raftOptions.setMaxElectionDelayMs(ELECTION_JITTER_MILLIS);
        raftOptions.setMaxBodySize(MAX_REQUEST_BYTES);
        raftOptions.setMaxReplicatorInflightMsgs(MAX_IN_FLIGHT_REQUEST_COUNT);
        raftOptions.setMaxAppendBufferSize(MAX_SYNC_BYTES);
    }

    RpcClient getRpcClient() {
        return rpcClient;
    }

    /** Call this after JRaft has created its timers. */
    void suspendElectionsWhile(BooleanSupplier condition) {
        isElectionSuspended = condition;
    }

    /** JRaft reads this whenever it decides whether the leader is still valid. Its timers keep the initial value. */
    @Override
    public int getElectionTimeoutMs() {
        if (isElectionSuspended.getAsBoolean()) {
            return Integer.MAX_VALUE;
        }
        return leaderMonitor.isLeaderUnreachable() ? LeaderMonitor.SILENCE_MILLIS : getLeaderLeaseTimeoutMs();
    }

    /** The time after which a leader that hears no majority steps down. No read relies on it. */
    @Override
    public int getLeaderLeaseTimeoutMs() {
        return ELECTION_TIMEOUT_MILLIS + pauseDetector.getPauseMillis(System.nanoTime());
    }
}
