package dev.tidemark.log.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.util.Endpoint;
import dev.tidemark.log.TermReport;
import dev.tidemark.transport.InMemoryNetwork;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import dev.tidemark.transport.TransportException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RaftRpcClientTest {
    private static final Duration TIMEOUT = Duration.ofMillis(LogCluster.TIMEOUT_MILLIS);

    /** A paused follower would install the snapshot from its socket buffer at any later time. */
    @Test
    void leaderSendsASnapshotOnlyToAFollowerThatAnswersAProbe() throws Exception {
        try (InMemoryNetwork network = new InMemoryNetwork()) {
            NodeAddress followerAddress = LogCluster.createAddress(1);
            Transport follower = network.startNode(followerAddress);
            CompletableFuture<TermReport> report = new CompletableFuture<>();
            AtomicInteger snapshotCount = new AtomicInteger();
            follower.register(TermReport.ENDPOINT, _ -> report);
            follower.register(RaftMessage.ENDPOINT, _ -> {
                snapshotCount.incrementAndGet();
                return CompletableFuture.completedFuture(RaftMessage.encodeMessage(InstallSnapshotResponse.newBuilder()
                        .setTerm(1)
                        .setSuccess(true)
                        .build()));
            });
            Transport leader = network.startNode(LogCluster.createAddress(0));

            assertThat(sendSnapshot(leader, followerAddress, 300))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withCauseInstanceOf(TransportException.class);
            assertThat(snapshotCount).hasValue(0);

            report.complete(new TermReport("log", 1));
            assertThat(sendSnapshot(leader, followerAddress, TIMEOUT.toMillis()))
                    .succeedsWithin(TIMEOUT);
            assertThat(snapshotCount).hasValue(1);
        }
    }

    /** {@link RaftLogStorage#getEntry} returns an entry of this type for one that was truncated during the read. */
    @Test
    void leaderSendsNoPlaceholderForATruncatedEntry() {
        try (InMemoryNetwork network = new InMemoryNetwork()) {
            Transport leader = network.startNode(LogCluster.createAddress(0));
            NodeAddress follower = LogCluster.createAddress(1);
            AppendEntriesRequest request = AppendEntriesRequest.newBuilder()
                    .setGroupId("log")
                    .setServerId(leader.getLocalAddress().toString())
                    .setPeerId(follower.toString())
                    .setTerm(1)
                    .setPrevLogTerm(0)
                    .setPrevLogIndex(0)
                    .setCommittedIndex(1)
                    .addEntries(EntryMeta.newBuilder().setTerm(0).setType(EntryType.ENTRY_TYPE_UNKNOWN))
                    .build();

            assertThatThrownBy(() -> sendRequest(leader, follower, request, TIMEOUT.toMillis()))
                    .isInstanceOf(RemotingException.class)
                    .hasMessageContaining("were truncated");
        }
    }

    private static CompletableFuture<Object> sendSnapshot(Transport leader, NodeAddress follower, long timeoutMillis)
            throws RemotingException {
        InstallSnapshotRequest request = InstallSnapshotRequest.newBuilder()
                .setGroupId("log")
                .setServerId(leader.getLocalAddress().toString())
                .setPeerId(follower.toString())
                .setTerm(1)
                .setMeta(SnapshotMeta.newBuilder().setLastIncludedIndex(1).setLastIncludedTerm(1))
                .setUri("")
                .build();
        return sendRequest(leader, follower, request, timeoutMillis);
    }

    private static CompletableFuture<Object> sendRequest(
            Transport leader, NodeAddress follower, Object request, long timeoutMillis) throws RemotingException {
        CompletableFuture<Object> response = new CompletableFuture<>();
        InvokeCallback callback = new InvokeCallback() {
            @Override
            public void complete(Object result, Throwable failure) {
                if (failure == null) {
                    response.complete(result);
                } else {
                    response.completeExceptionally(failure);
                }
            }

            @Override
            public Executor executor() {
                return Runnable::run;
            }
        };
        // Only votes involve the gate, the monitor and the tie-breaker.
        new RaftRpcClient(leader, null, null, null)
                .invokeAsync(
                        new Endpoint(follower.host(), follower.port()),
                        request,
                        new InvokeContext(),
                        callback,
                        timeoutMillis);
        return response;
    }
}
