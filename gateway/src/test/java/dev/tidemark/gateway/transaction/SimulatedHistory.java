package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.transaction.LedgerModel.Operation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** What the clients of a simulation were told, checked against a serial replay in timestamp order. */
final class SimulatedHistory {
    private final List<Observation> observations = new ArrayList<>();
    private final List<Abort> aborts = new ArrayList<>();
    private final List<Locker> lockers = new ArrayList<>();
    private final Set<Long> commitTimestamps = new HashSet<>();
    private long latestTimestamp;
    private long lastCommitTimestamp;

    /** At one timestamp the commits come first, because reads and errors hold in the state that they leave. */
    private record Observation(long timestamp, boolean isCommit, Consumer<LedgerModel> check) {}

    private record Abort(long startTimestamp, long endTimestamp, InteractiveTransaction transaction) {}

    private record Locker(long id, long lockTimestamp, long commitTimestamp) {}

    /** Returns the latest timestamp that any client has been told. Whatever starts now must be ordered after it. */
    long getLatestTimestamp() {
        return latestTimestamp;
    }

    /** Returns the timestamp of the commit that was recorded last. */
    long getLastCommitTimestamp() {
        return lastCommitTimestamp;
    }

    int getCommitCount() {
        return commitTimestamps.size();
    }

    /** Records a commit. {@code results} has the rows of each operation, or null where the client did not learn them. */
    void recordCommit(long timestamp, List<Operation> operations, List<List<Row>> results) {
        assertThat(commitTimestamps.add(timestamp))
                .as("timestamp %s is that of one transaction", timestamp)
                .isTrue();
        lastCommitTimestamp = timestamp;
        add(timestamp, true, model -> replay(model, timestamp, operations, results));
    }

    /** Records that {@code operations} had {@code results} at {@code timestamp} and were rolled back. */
    void recordRead(long timestamp, List<Operation> operations, List<List<Row>> results) {
        add(timestamp, false, model -> replay(model.copy(), timestamp, operations, results));
    }

    /** Records that the last of {@code operations} failed with {@code state} at {@code timestamp}. */
    void recordFailure(long timestamp, List<Operation> operations, SqlState state) {
        add(
                timestamp,
                false,
                model -> assertThatThrownBy(() -> replay(model.copy(), timestamp, operations, null))
                        .as("%s at %s", operations, timestamp)
                        .isInstanceOfSatisfying(
                                SqlException.class,
                                error -> assertThat(error.getState()).isEqualTo(state)));
    }

    /** Records a 40001, which requires that a result or a locked row of {@code transaction} differs at some timestamp of the range. */
    void recordAbort(long startTimestamp, long endTimestamp, InteractiveTransaction transaction) {
        aborts.add(new Abort(startTimestamp, endTimestamp, transaction));
    }

    /** Records a committed transaction that locked accounts at {@code lockTimestamps}, and checks that it overlaps no other locker. */
    void recordLocks(Map<Long, Long> lockTimestamps, long commitTimestamp) {
        lockTimestamps.forEach((id, lockTimestamp) -> {
            Locker locker = new Locker(id, lockTimestamp, commitTimestamp);
            assertThat(lockers)
                    .as("lockers that overlap %s", locker)
                    .noneMatch(other -> other.id() == id
                            && other.commitTimestamp() > lockTimestamp
                            && commitTimestamp > other.lockTimestamp());
            lockers.add(locker);
        });
    }

    /** Checks every observation and returns the final state. */
    LedgerModel verify() {
        LedgerModel model = new LedgerModel();
        List<Abort> unexplainedAborts = new ArrayList<>(aborts);
        observations.stream()
                .sorted(Comparator.comparingLong(Observation::timestamp)
                        .thenComparing(observation -> !observation.isCommit()))
                .forEach(observation -> {
                    LedgerModel previous = aborts.isEmpty() ? model : model.copy();
                    observation.check().accept(model);
                    unexplainedAborts.removeIf(abort -> observation.isCommit()
                            && observation.timestamp() > abort.startTimestamp()
                            && observation.timestamp() <= abort.endTimestamp()
                            && (abort.transaction().findChangedResult(model.copy()) != null
                                    || !abort.transaction()
                                            .listLockedRows(model)
                                            .equals(abort.transaction().listLockedRows(previous))));
                });
        assertThat(unexplainedAborts).as("aborts although every result held").isEmpty();
        return model;
    }

    private void add(long timestamp, boolean isCommit, Consumer<LedgerModel> check) {
        latestTimestamp = Math.max(latestTimestamp, timestamp);
        observations.add(new Observation(timestamp, isCommit, check));
    }

    private static void replay(LedgerModel model, long timestamp, List<Operation> operations, List<List<Row>> results) {
        for (int index = 0; index < operations.size(); index++) {
            List<Row> expectedRows = operations.get(index).action().apply(model);
            if (results != null && results.get(index) != null) {
                assertThat(results.get(index))
                        .as("%s at %s", operations.get(index), timestamp)
                        .containsExactlyInAnyOrderElementsOf(expectedRows);
            }
        }
    }
}
