package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.concurrent.TimeUnit;

/**
 * Supplies JRaft's timers through its service loader.
 *
 * <p>JRaft checks for an expired timeout only once per timeout, which nearly doubles the time to detect a failure, so
 * the election and step-down timers run faster here. Its default timers also wake up every millisecond; these sleep until they are due.
 */
@SPI(priority = 1)
public final class RaftTimers extends DefaultRaftTimerFactory {
    private static final int CHECKS_PER_TIMEOUT = 16;

    @Override
    public Timer createTimer(String name) {
        return new DefaultTimer(1, name);
    }

    @Override
    public Timer getElectionTimer(boolean isShared, String name) {
        return createCheckTimer(name);
    }

    @Override
    public Timer getStepDownTimer(boolean isShared, String name) {
        return createCheckTimer(name);
    }

    @Override
    public Timer getVoteTimer(boolean isShared, String name) {
        return new VoteTimer(name);
    }

    /**
     * Ends a candidacy early at first, so that a split vote costs little, and later with each consecutive failure, so
     * that replicas with slow disks or links still finish an election.
     */
    private static final class VoteTimer extends DefaultTimer {
        private static final double FIRST_SCALE = 0.4;
        private static final double MAX_SCALE = 6.4;
        private static final long RESET_NANOS = TimeUnit.SECONDS.toNanos(5);

        private volatile double nextScale = FIRST_SCALE;
        private volatile long lastExpiryNanos = System.nanoTime();

        VoteTimer(String name) {
            super(1, name);
        }

        @Override
        public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
            double scale = System.nanoTime() - lastExpiryNanos > RESET_NANOS ? FIRST_SCALE : nextScale;
            TimerTask recordingTask = timeout -> {
                nextScale = Math.min(2 * scale, MAX_SCALE);
                lastExpiryNanos = System.nanoTime();
                task.run(timeout);
            };
            return super.newTimeout(recordingTask, (long) (unit.toMicros(delay) * scale), TimeUnit.MICROSECONDS);
        }
    }

    private static Timer createCheckTimer(String name) {
        return new DefaultTimer(1, name) {
            @Override
            public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
                return super.newTimeout(task, unit.toMicros(delay) / CHECKS_PER_TIMEOUT, TimeUnit.MICROSECONDS);
            }
        };
    }
}
