package dev.tidemark.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leader of three members has 20 entries, and both followers have acknowledged 10. */
class FollowerProgressTest {
    private static final List<NodeAddress> MEMBERS =
            IntStream.range(0, 3).mapToObj(LogCluster::createAddress).toList();
    private static final List<NodeAddress> FOLLOWERS = MEMBERS.subList(1, 3);
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final FollowerProgress progress = new FollowerProgress();
    private long nowNanos;
    private long receivedIndex = 10;
    private long durableIndex = 10;
    private boolean failsRequests = true;
    private List<NodeAddress> responders = FOLLOWERS;

    @Test
    void resignsAfterTheTimeoutIfNoEntryArrives() {
        assertThat(runSteps(39)).isFalse();
        assertThat(runSteps(1)).isTrue();
    }

    @Test
    void resignsIfEntriesAreStoredButNeverAcknowledged() {
        receivedIndex = 15;
        durableIndex = 15;
        assertThat(runSteps(40)).isTrue();
    }

    @Test
    void staysWhileTheFollowersWaitForTheirDisks() {
        receivedIndex = 15;
        assertThat(runSteps(1000)).isFalse();
    }

    @Test
    void staysWhileALargeEntryIsWithinItsTimeout() {
        failsRequests = false;
        assertThat(runSteps(1000)).isFalse();
    }

    @Test
    void staysIfTheFollowersCannotElectAnotherLeader() {
        runSteps(1);
        responders = FOLLOWERS.subList(0, 1);
        assertThat(runSteps(1000)).isFalse();
    }

    @Test
    void pauseOfTheLeaderDoesNotCount() {
        runSteps(1);
        nowNanos += TimeUnit.MINUTES.toNanos(1);
        assertThat(runSteps(30)).isFalse();
    }

    @Test
    void learnerHasTheLogOnlyShortlyAfterARequestThatReachedTheCommitIndex() {
        NodeAddress learner = LogCluster.createAddress(3);
        progress.recordAcknowledgment(learner, new FollowerProgress.Request(1, 19, true, 20, 0), 0, 0);
        assertThat(progress.hasCopiedLog(learner, 0)).isFalse();

        progress.recordAcknowledgment(learner, new FollowerProgress.Request(1, 20, true, 20, 0), 0, 9 * STEP_NANOS);
        assertThat(progress.hasCopiedLog(learner, 9 * STEP_NANOS)).isTrue();
        assertThat(progress.hasCopiedLog(learner, 10 * STEP_NANOS)).isFalse();
    }

    /** Returns whether the leader would have resigned. */
    private boolean runSteps(int stepCount) {
        boolean resigns = false;
        for (int step = 0; step < stepCount; step++) {
            nowNanos += STEP_NANOS;
            for (NodeAddress follower : responders) {
                progress.recordAcknowledgment(
                        follower, new FollowerProgress.Request(1, 10, false, 10, nowNanos), receivedIndex, nowNanos);
                if (failsRequests) {
                    progress.recordFailure(follower);
                }
            }
            resigns |= progress.detectReplicationFailure(
                    MEMBERS.getFirst(), new Membership(MEMBERS, List.of()), 20, _ -> durableIndex, nowNanos);
        }
        return resigns;
    }
}
