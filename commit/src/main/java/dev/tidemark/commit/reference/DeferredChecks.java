package dev.tidemark.commit.reference;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.sql.catalog.ForeignKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The checks of deferrable foreign keys that several statements have left pending. */
public final class DeferredChecks {
    private final List<LinkCheck> checks = new ArrayList<>();

    /** Adds the checks of {@code enforcer} whose foreign keys satisfy {@code isDue}. */
    public void addChecks(ReferenceEnforcer enforcer, Predicate<ForeignKey> isDue) {
        for (LinkCheck check : enforcer.getChecks()) {
            ForeignKey key = check.getLink().getForeignKey();
            if (key.isDeferrable() && isDue.test(key)) {
                checks.add(check);
            }
        }
    }

    public void removeChecks(Predicate<ForeignKey> isRemoved) {
        checks.removeIf(check -> isRemoved.test(check.getLink().getForeignKey()));
    }

    /** Returns the first violation that the changes of the statements have left. {@code source} must include those changes. */
    public @Nullable SqlError findViolation(DataSource source, long timestamp, MemoryContext parentMemory) {
        try (MemoryContext memory = parentMemory.createChild()) {
            Map<List<Object>, LinkCheck> merged = new LinkedHashMap<>();
            for (LinkCheck check : checks) {
                Link link = check.getLink();
                merged.computeIfAbsent(
                                List.of(link.getChildId(), link.getForeignKey().name()),
                                _ -> new LinkCheck(link, memory))
                        .addDeferredKeys(check);
            }
            return merged.values().stream()
                    .map(check -> check.findViolation(source, timestamp, false))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }
    }
}
