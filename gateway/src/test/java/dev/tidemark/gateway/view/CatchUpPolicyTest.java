package dev.tidemark.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CatchUpPolicyTest {
    private static final long STEP_MICROS = CatchUpPolicy.MIN_STEP_MICROS;
    private static final long CHANGE_COUNT = 4 * CatchUpPolicy.SMALL_STEP_CHANGE_COUNT;

    private final CatchUpPolicy policy = new CatchUpPolicy();

    @Test
    void doublesTheRebuildBudgetWhileTheLagGrows() {
        policy.recordStep(STEP_MICROS, CHANGE_COUNT);
        policy.recordStep(STEP_MICROS, CHANGE_COUNT);
        assertThat(policy.takeRebuildBudget(10 * STEP_MICROS)).isEqualTo(10 * CHANGE_COUNT);
        assertThat(policy.takeRebuildBudget(19 * STEP_MICROS)).isZero();
        assertThat(policy.takeRebuildBudget(20 * STEP_MICROS)).isEqualTo(20 * CHANGE_COUNT);
    }

    @Test
    void attemptsNoRebuildAfterOneLargeTransaction() {
        policy.recordStep(STEP_MICROS, 10 * CHANGE_COUNT);
        assertThat(policy.takeRebuildBudget(10 * STEP_MICROS)).isZero();
        policy.recordStep(STEP_MICROS, 100);
        assertThat(policy.takeRebuildBudget(10 * STEP_MICROS)).isZero();
    }

    @Test
    void crossesAnIdleYearInFewSteps() {
        long latestTimestamp = TimeUnit.DAYS.toMicros(365);
        int stepCount = 0;
        for (long progress = 0; progress < latestTimestamp; stepCount++) {
            long stepEnd = policy.chooseStepEnd(progress, latestTimestamp);
            policy.recordStep(stepEnd - progress, 0);
            progress = stepEnd;
        }
        assertThat(stepCount).isBetween(2, 30);
        assertThat(policy.chooseStepEnd(0, latestTimestamp)).isEqualTo(STEP_MICROS);
    }
}
