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
 * those two timers run faster here. Its default timers also wake up every millisecond; these sleep until they are due.
 */
@SPI(priority = 1)
public final class RaftTimers extends DefaultRaftTimerFactory {
    private static final int CHECKS_PER_TIMEOUT = 6;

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

    private static Timer createCheckTimer(String name) {
        return new DefaultTimer(1, name) {
            @Override
            public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
                return super.newTimeout(task, unit.toMicros(delay) / CHECKS_PER_TIMEOUT, TimeUnit.MICROSECONDS);
            }
        };
    }
}
