package dev.tidemark.gateway.session;

import com.google.common.collect.Sets;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.pipeline.TransactionMachine;
import dev.tidemark.gateway.statement.SessionSequences;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.statement.Action;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Creates the context of a statement. That of one which takes or reads sequence values involves {@link SessionSequences}. */
record StatementContexts(
        SessionResources resources, TransactionMachine machine, AccessControl access, TransactionClock clock) {
    StatementContext createContext(Portal portal, long nowMicros, long seed) {
        Set<Integer> counterIds = Set.of();
        boolean readsValues = false;
        for (ExecutablePlan plan : portal.getPlan().executables()) {
            counterIds = counterIds.isEmpty() ? plan.getSequenceIds() : Sets.union(counterIds, plan.getSequenceIds());
            readsValues |= plan.getSettingNames().contains(Intrinsics.SEQUENCE_VALUES_SETTING);
        }
        List<Expression> sessionOutputs =
                portal.getPlan().getAction() instanceof Action.Query query ? query.sessionOutputs() : null;
        readsValues |= sessionOutputs != null
                && sessionOutputs.stream()
                        .anyMatch(output ->
                                Expressions.collectSettings(output).contains(Intrinsics.SEQUENCE_VALUES_SETTING));
        if (readsValues) {
            machine.flushResults();
        }
        Map<String, String> settings =
                portal.getStatement().addLiteralZone(resources.settings().captureValues());
        if (!readsValues && counterIds.isEmpty() && sessionOutputs == null) {
            return new StatementContext(
                    portal.getParameters(), nowMicros, seed, settings, clock.computeAgeMicros(nowMicros));
        }
        SessionSequences sequences = resources.sequences();
        long startMicros = sequences.assignStart(nowMicros);
        for (int counterId : counterIds) {
            sequences.prepareWrite(
                    startMicros,
                    counterId,
                    resources.settings().peekRequestId() != null,
                    () -> resources
                            .catalog()
                            .resolveCatalog(resources.coordinator().getCatalog()));
        }
        if (readsValues) {
            settings = new TreeMap<>(settings);
            settings.put(
                    Intrinsics.SEQUENCE_VALUES_SETTING,
                    sequences.formatValues(startMicros, counterIds, access::mayReadSequence));
        }
        return new StatementContext(
                portal.getParameters(), startMicros, seed, settings, clock.computeAgeMicros(startMicros));
    }
}
