package dev.tidemark.transport.loop;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a loop polls for its next event instead of sleeping. A few sessions that send one request after another wait mostly for
 * processors to wake up, and polling doubles their rate; see journal/read-path.md. It pays only while nearly every event arrives
 * within the poll, and no other thread needs the processor. The loop and its threads update it without synchronization, because only speed depends on it.
 */
final class SpinPolicy {
    static final long MAX_SPIN_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    /** A single poll that takes this long has lost its processor. */
    static final long PREEMPTION_NANOS = TimeUnit.MICROSECONDS.toNanos(50);
    /** The requests of more sessions fill each other's waits. */
    static final int MAX_SESSION_COUNT = 32;

    /** Each short wait adds 1 to the score, which stays between this and its negation. */
    private static final int MAX_SCORE = 32;

    private static final int LONG_WAIT_PENALTY = 4;
    private static final int PREEMPTION_PENALTY = 16;
    private static final int COMMIT_PENALTY = 2 * MAX_SCORE;

    private int score = -MAX_SCORE;

    boolean allowsSpin(int sessionCount) {
        return score > 0 && sessionCount > 0 && sessionCount <= MAX_SESSION_COUNT;
    }

    /** Notes how long the loop has waited for an event, whether it polled or slept. */
    void recordWait(long nanos) {
        addToScore(nanos <= MAX_SPIN_NANOS ? 1 : -LONG_WAIT_PENALTY);
    }

    void recordPreemption() {
        addToScore(-PREEMPTION_PENALTY);
    }

    /** A commit passes through many other threads, and polling would take their processors. */
    void recordCommit() {
        addToScore(-COMMIT_PENALTY);
    }

    private void addToScore(int amount) {
        score = Math.clamp(score + amount, -MAX_SCORE, MAX_SCORE);
    }
}
