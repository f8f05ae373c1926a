package dev.tidemark.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import org.junit.jupiter.api.Test;

class PreVoteTieBreakerTest {
    private final PreVoteTieBreaker first = new PreVoteTieBreaker();
    private final PreVoteTieBreaker second = new PreVoteTieBreaker();

    @Test
    void exactlyOneOfTwoCrossingPreVotesIsRefused() {
        first.recordRequest(createRequest("a:1", 7), 0);
        second.recordRequest(createRequest("b:1", 7), 0);
        assertThat(first.refusesRequest(createRequest("b:1", 7), 1)).isTrue();
        assertThat(second.refusesRequest(createRequest("a:1", 7), 1)).isFalse();
    }

    @Test
    void aCandidateWithALongerLogIsNotRefused() {
        first.recordRequest(createRequest("a:1", 7), 0);
        assertThat(first.refusesRequest(createRequest("b:1", 8), 1)).isFalse();
    }

    @Test
    void repeatedPreVotesDoNotProlongTheRefusal() {
        assertThat(first.refusesRequest(createRequest("b:1", 7), 0)).isFalse();
        first.recordRequest(createRequest("a:1", 7), 0);
        first.recordRequest(createRequest("a:1", 7), PreVoteTieBreaker.REFUSAL_NANOS - 1);
        assertThat(first.refusesRequest(createRequest("b:1", 7), PreVoteTieBreaker.REFUSAL_NANOS))
                .isFalse();
    }

    private static RequestVoteRequest createRequest(String serverId, long lastIndex) {
        return RequestVoteRequest.newBuilder()
                .setGroupId("group")
                .setServerId(serverId)
                .setPeerId("peer:1")
                .setPreVote(true)
                .setTerm(3)
                .setLastLogTerm(2)
                .setLastLogIndex(lastIndex)
                .build();
    }
}
