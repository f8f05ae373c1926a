package dev.tidemark.gateway.outcome;

import com.google.common.primitives.Ints;
import dev.tidemark.core.Limits;
import dev.tidemark.gateway.statement.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Collects the parameter types that an outcome records, for a resubmission that can no longer be planned. Not thread-safe. */
public final class InferredParameterTypes {
    /** At 2 bytes each, they take less than the digests of a transaction with the most statements. */
    private static final int MAX_PARAMETER_COUNT = 4_000_000;

    private final Map<Long, List<Integer>> oidsByTextDigest = new TreeMap<>();
    private int parameterCount;

    public void addStatement(Statement statement) {
        List<Integer> oids = statement.digest().listInferredOids();
        if (!oids.isEmpty()) {
            addOids(statement.digest().hashText(), findRepeatingPrefix(oids));
        }
    }

    /** Returns the shortest prefix whose repetition gives {@code oids}, such as the first row of VALUES. */
    private static List<Integer> findRepeatingPrefix(List<Integer> oids) {
        int[] values = Ints.toArray(oids);
        for (int length = 1; length < Math.min(values.length, Limits.MAX_COLUMN_COUNT + 1); length++) {
            if (Arrays.equals(values, 0, values.length - length, values, length, values.length)) {
                return oids.subList(0, length);
            }
        }
        return oids;
    }

    public void addAll(InferredParameterTypes other) {
        other.oidsByTextDigest.forEach(this::addOids);
    }

    private void addOids(long textDigest, List<Integer> oids) {
        if (parameterCount + oids.size() <= MAX_PARAMETER_COUNT
                && oidsByTextDigest.putIfAbsent(textDigest, oids) == null) {
            parameterCount += oids.size();
        }
    }

    public Map<Long, List<Integer>> getOidsByTextDigest() {
        return oidsByTextDigest;
    }
}
