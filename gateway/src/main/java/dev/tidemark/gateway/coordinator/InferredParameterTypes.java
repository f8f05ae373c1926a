package dev.tidemark.gateway.coordinator;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Collects the parameter types that an outcome records, for a resubmission that can no longer be planned. Not thread-safe. */
final class InferredParameterTypes {
    /** Bounds the size of an outcome. */
    private static final int MAX_PARAMETER_COUNT = 1_000;

    private final Map<Long, List<Integer>> oidsByTextDigest = new TreeMap<>();
    private int parameterCount;

    void addStatement(Statement statement) {
        List<Integer> oids = statement.digest().listInferredOids();
        if (!oids.isEmpty()) {
            addOids(statement.digest().hashText(), oids);
        }
    }

    void addAll(InferredParameterTypes other) {
        other.oidsByTextDigest.forEach(this::addOids);
    }

    private void addOids(long textDigest, List<Integer> oids) {
        if (parameterCount + oids.size() <= MAX_PARAMETER_COUNT
                && oidsByTextDigest.putIfAbsent(textDigest, oids) == null) {
            parameterCount += oids.size();
        }
    }

    Map<Long, List<Integer>> getOidsByTextDigest() {
        return oidsByTextDigest;
    }
}
