package dev.tidemark.commit.reference;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.sql.catalog.ForeignKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The checks of deferrable foreign keys that several statements have left pending. It follows the corrections of those statements until it
 * is closed, so a repeated check examines only the keys that have changed.
 */
public final class DeferredChecks implements AutoCloseable {
    /** Those that were added since the last {@link #findViolation}. */
    private final List<LinkCheck> checks = new ArrayList<>();

    /** By the child table and the name of a foreign key. */
    private final Map<List<Object>, LinkCheck> mergedChecks = new LinkedHashMap<>();

    private final MemoryContext memory;

    public DeferredChecks(MemoryContext parentMemory) {
        memory = parentMemory.createChild();
    }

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

    /** Applies the changes in {@code (afterTimestamp, timestamp]} to what it has read. {@code source} must include those of the statements. */
    public void advanceTimestamp(DataSource source, long afterTimestamp, long timestamp) {
        mergedChecks.values().forEach(check -> check.advanceTimestamp(source, afterTimestamp, timestamp));
    }

    /**
     * Returns the first violation that the changes of the statements have left. {@code source} must include those changes. Before another
     * call, at least the same checks must be added again.
     */
    public @Nullable SqlError findViolation(DataSource source, long timestamp) {
        Set<LinkCheck> dueChecks = new LinkedHashSet<>();
        for (LinkCheck check : checks) {
            Link link = check.getLink();
            LinkCheck merged = mergedChecks.computeIfAbsent(
                    List.of(link.getChildId(), link.getForeignKey().name()), _ -> new LinkCheck(link, memory));
            merged.followDeferredKeys(check);
            dueChecks.add(merged);
        }
        checks.clear();
        return dueChecks.stream()
                .map(check -> check.findViolation(source, timestamp, false))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    public long getUsedBytes() {
        return memory.getUsedBytes();
    }

    @Override
    public void close() {
        mergedChecks.values().forEach(LinkCheck::stopFollowing);
        memory.close();
    }
}
