package dev.tidemark.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each pool of statements has one permit, and refuses a waiter at once. */
class WorkAccountTest {
    private final Admission admission = Admission.create(1, new MemoryPool(1L << 30), 0, new SimpleMeterRegistry());
    private final WorkAccount work = new WorkAccount(admission, Cancellation::new, MemoryContext.UNTRACKED, () -> {});

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void permitIsAvailableOnlyDuringTheWait(boolean isPointAccess) {
        CapacityPool pool = selectPool(isPointAccess);

        boolean isAvailableAfterWait = work.runAdmitted(pool, () -> {
            work.runWithoutPermit(() -> assertOnePermitAvailable(pool));
            return pool.tryAcquire(1);
        });

        assertThat(isAvailableAfterWait).isFalse();
        assertOnePermitAvailable(pool);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void callThatIsRefusedAfterTheWaitReleasesNoSecondPermit(boolean isPointAccess) {
        CapacityPool pool = selectPool(isPointAccess);

        assertThatThrownBy(() -> work.runAdmitted(pool, () -> {
                    work.runWithoutPermit(() -> assertThat(pool.tryAcquire(1)).isTrue());
                    return true;
                }))
                .isInstanceOf(SqlException.class);

        pool.release(1);
        assertOnePermitAvailable(pool);
    }

    private CapacityPool selectPool(boolean isPointAccess) {
        return isPointAccess ? admission.pointStatements() : admission.statements();
    }

    private static void assertOnePermitAvailable(CapacityPool pool) {
        assertThat(pool.tryAcquire(1)).isTrue();
        assertThat(pool.tryAcquire(1)).isFalse();
        pool.release(1);
    }
}
