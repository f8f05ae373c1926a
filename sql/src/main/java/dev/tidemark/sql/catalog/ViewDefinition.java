package dev.tidemark.sql.catalog;

import dev.tidemark.sql.plan.Plan;
import java.util.List;
import java.util.Set;

/** A plain or materialized view. {@code plan} reads stored tables only; other views in it are expanded. */
public record ViewDefinition(
        int id,
        String name,
        boolean materialized,
        List<String> columnNames,
        String queryText,
        Plan plan,
        Set<Integer> dependencyIds) {}
