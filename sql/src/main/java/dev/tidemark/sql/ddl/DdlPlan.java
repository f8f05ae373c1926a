package dev.tidemark.sql.ddl;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A change of the catalog. Each step is applied to the latest catalog and committed, and applied again if the catalog changed meanwhile.
 *
 * @param settings the setting defaults that the statement stores or, if empty, removes, which the session must validate first
 * @param administrative whether only an administrator may run it
 * @param maxWriteCount bounds the writes of the statement under any catalog, so that a resubmitted block has as many statements as its
 *     outcome. Only {@code TRUNCATE ... CASCADE} can have more, which the outcome marks.
 */
public record DdlPlan(
        List<DdlStep> steps, Map<String, Optional<String>> settings, boolean administrative, int maxWriteCount) {
    public DdlPlan(List<DdlStep> steps, Map<String, Optional<String>> settings, boolean administrative) {
        this(steps, settings, administrative, 1);
    }
}
