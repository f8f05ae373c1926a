package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Update;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.Plan;
import java.util.List;
import java.util.function.IntConsumer;

/** Compares the changes of one join input in one catch-up with the output that they cause, for {@link Environment#reportFanOut}. */
final class FanOutMeter {
    private static final int MIN_OUTPUTS_PER_CHANGE = 4;

    private final Plan input;
    private final Environment environment;
    private long changeCount;
    private long outputCount;

    FanOutMeter(Plan input, Environment environment) {
        this.input = input;
        this.environment = environment;
    }

    UpdateCursor countChanges(UpdateCursor changes) {
        return countUpdates(changes, count -> changeCount += count);
    }

    /** The returned cursor reports when it is closed. */
    UpdateCursor countOutput(UpdateCursor output) {
        return Cursors.withCloseAction(countUpdates(output, count -> outputCount += count), () -> {
            if (outputCount > MIN_OUTPUTS_PER_CHANGE * changeCount) {
                environment.reportFanOut(input);
            }
        });
    }

    private static UpdateCursor countUpdates(UpdateCursor updates, IntConsumer counter) {
        return Cursors.create(
                () -> {
                    List<Update> batch = updates.next();
                    counter.accept(batch == null ? 0 : batch.size());
                    return batch;
                },
                updates::close);
    }
}
