package dev.tidemark.commit.change;

import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.DefinitionSizes;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Bounds and estimates the heap that a compiled plan retains. */
public final class PlanFootprint {
    /** Each size includes the compiled form. */
    private static final int NODE_BYTES = 256;

    private static final int EXPRESSION_BYTES = 64;
    private static final int SCANNED_COLUMN_BYTES = 128;

    private static final int CATALOG_ENTRY_BYTES = 48;

    private PlanFootprint() {}

    /** Returns the size of a catalog that shares its definitions with another one. */
    public static long estimateCopyBytes(Catalog catalog) {
        return (long) CATALOG_ENTRY_BYTES
                * (catalog.tables().size() + catalog.views().size());
    }

    /** Returns the size of the definitions in {@code readCatalog} and of {@code writtenTables}. */
    static long estimateDefinitionBytes(Catalog readCatalog, Stream<TableDefinition> writtenTables) {
        Map<Integer, TableDefinition> tables = new HashMap<>(readCatalog.tables());
        writtenTables.forEach(table -> tables.put(table.id(), table));
        return tables.values().stream()
                        .mapToLong(DefinitionSizes::estimateHeapBytes)
                        .sum()
                + readCatalog.views().values().stream()
                        .mapToLong(DefinitionSizes::estimateHeapBytes)
                        .sum();
    }

    /** Returns the part of {@code catalog} that {@code plan} reads. Operators that are compiled on first use retain their catalog. */
    static Catalog restrictCatalog(Catalog catalog, Plan plan) {
        Map<Integer, TableDefinition> tables = new TreeMap<>();
        Map<Integer, ViewDefinition> views = new TreeMap<>();
        collectDefinitions(catalog, plan, tables, views);
        return new Catalog(catalog.version(), catalog.nextId(), tables, views, Map.of(), Map.of())
                .withClusterVersion(catalog.clusterVersion());
    }

    /** Returns the ids of the tables that {@code plan} scans, itself or through views. */
    public static Set<Integer> findTableIds(Catalog catalog, Plan plan) {
        Map<Integer, TableDefinition> tables = new TreeMap<>();
        collectDefinitions(catalog, plan, tables, new TreeMap<>());
        return tables.keySet();
    }

    private static void collectDefinitions(
            Catalog catalog, Plan plan, Map<Integer, TableDefinition> tables, Map<Integer, ViewDefinition> views) {
        Plans.visitNodes(plan, node -> {
            if (node instanceof Plan.Scan scan) {
                tables.computeIfAbsent(scan.tableId(), catalog.tables()::get);
            } else if (node instanceof Plan.ViewScan scan) {
                for (ViewDefinition view : catalog.views().values()) {
                    if (view.listFragments().stream()
                                    .anyMatch(fragment -> fragment.table().id() == scan.fragmentId())
                            && views.put(view.id(), view) == null) {
                        view.listFragments()
                                .forEach(fragment -> collectDefinitions(catalog, fragment.rows(), tables, views));
                    }
                }
            }
        });
    }

    /** Includes the definitions of the scanned columns, which only the plan retains once the catalog has changed. */
    public static long estimateHeapBytes(Plan plan) {
        long byteCount = NODE_BYTES;
        if (plan instanceof Plan.Scan || plan instanceof Plan.ViewScan) {
            byteCount += (long) SCANNED_COLUMN_BYTES * plan.types().size();
        }
        for (Expression expression : Plans.listOwnExpressions(plan)) {
            byteCount += estimateExpressionBytes(expression);
        }
        for (Plan input : Plans.getInputs(plan)) {
            byteCount += estimateHeapBytes(input);
        }
        return byteCount;
    }

    private static long estimateExpressionBytes(Expression expression) {
        long byteCount = EXPRESSION_BYTES;
        if (expression instanceof Expression.Constant constant) {
            byteCount += Row.estimateValueBytes(constant.value());
        }
        for (Expression child : Expressions.getChildren(expression)) {
            byteCount += estimateExpressionBytes(child);
        }
        return byteCount;
    }
}
