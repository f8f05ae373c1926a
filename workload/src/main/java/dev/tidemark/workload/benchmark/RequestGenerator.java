package dev.tidemark.workload.benchmark;

import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.ZipfKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Generates the requests of one JDBC session. Confined to one thread. */
final class RequestGenerator {
    private final Trial trial;
    private final RandomGenerator random;
    private final ZipfKeys zipfKeys;
    private final String text;
    private long sequence;
    private long lastValue;

    RequestGenerator(Trial trial, int sessionIndex, RandomGenerator random) {
        this.trial = trial;
        this.random = random;
        zipfKeys = new ZipfKeys(random, trial.rowCount());
        text = String.join(
                "; ",
                Collections.nCopies(
                        trial.benchmark().statementCount, trial.benchmark().getStatementText(trial.counterTable())));
        sequence = sessionIndex * Parameter.SEQUENCE_STRIDE;
    }

    Sql createRequest() {
        Microbenchmark benchmark = trial.benchmark();
        List<@Nullable Object> values = new ArrayList<>();
        for (int row = 0; row < benchmark.statementCount * benchmark.rowsPerStatement; row++) {
            for (Parameter parameter : benchmark.parameters) {
                lastValue = drawValue(parameter, row / benchmark.rowsPerStatement);
                values.add(lastValue);
            }
        }
        Sql request = new Sql(text, values);
        return trial.client() == ClientKind.JDBC_LITERAL ? request.inlineParameters() : request;
    }

    /** Returns the last parameter of the last request. */
    long getLastValue() {
        return lastValue;
    }

    private long drawValue(Parameter parameter, int statementIndex) {
        return switch (parameter) {
            case UNIFORM_KEY ->
                (long) statementIndex * trial.getKeyRangeSize() + random.nextInt(trial.getKeyRangeSize()) + 1;
            case ZIPF_KEY -> zipfKeys.drawKey();
            case HOT_KEY -> 1;
            case SEQUENCE -> ++sequence;
            case DEPOT -> random.nextInt(Parameter.DEPOT_COUNT) + 1;
        };
    }
}
