package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LockReleasesTest {
    private static final int LOCK_COUNT = 6;
    private static final int OWNER_COUNT = 3;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, LOCK_COUNT})
    void lastReleaseOfAnotherOwnerIsExactUntilItIsEvictedAndNeverTooEarly(int maxLockCount) {
        SplittableRandom random = new SplittableRandom(1);
        LockReleases releases = new LockReleases(maxLockCount, 0);
        long[][] expectedTimestamps = new long[LOCK_COUNT][OWNER_COUNT];
        for (long timestamp = 1; timestamp <= 1_000; timestamp++) {
            int releasedId = random.nextInt(LOCK_COUNT);
            int releaserId = random.nextInt(OWNER_COUNT);
            releases.recordRelease(releasedId, releaserId, timestamp);
            int lockId = random.nextInt(LOCK_COUNT);
            for (int ownerId = 0; ownerId < OWNER_COUNT; ownerId++) {
                if (ownerId != releaserId) {
                    expectedTimestamps[releasedId][ownerId] = timestamp;
                }
                long expected = expectedTimestamps[lockId][ownerId];
                assertThat(releases.getLastRelease(lockId, ownerId))
                        .isBetween(expected, maxLockCount == LOCK_COUNT ? expected : timestamp);
            }
        }
    }
}
