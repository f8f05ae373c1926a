package dev.tidemark.upgrade;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.sql.binder.ColumnDefaults;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.upgrade.view.PlannedViews;
import dev.tidemark.upgrade.view.ViewUpgrade;
import java.util.ArrayList;
import java.util.List;

/** Converts the catalog of a cluster or of a backup to a later cluster version. It reads no rows. */
public final class CatalogUpgrade {
    private CatalogUpgrade() {}

    /** Returns the catalog of a backup at {@code targetVersion}. No backup up to release 0.4.0 shows that its cluster never ran 0.2.0. */
    public static Catalog upgradeBackup(Catalog saved, int targetVersion, SystemCatalog systemCatalog) {
        return upgradeCatalog(saved, true, targetVersion, systemCatalog, new PlannedViews(saved.nextId()));
    }

    /** {@code ranRelease2} is whether the cluster may have run a release up to 0.2.0. */
    static Catalog upgradeCatalog(
            Catalog catalog,
            boolean ranRelease2,
            int targetVersion,
            SystemCatalog systemCatalog,
            PlannedViews plannedViews) {
        Catalog upgraded = catalog.withClusterVersion(targetVersion);
        if (!catalog.hasReached(ClusterVersion.V0_5)) {
            upgraded = RoundedDefaults.upgradeDefaults(upgraded, ranRelease2);
        }
        if (!catalog.hasReached(ClusterVersion.V0_6)) {
            upgraded = RoundedDefaults.markTruncatedTexts(
                    upgraded, ranRelease2 && !catalog.hasReached(ClusterVersion.V0_5));
        }
        if (!catalog.hasReached(ClusterVersion.V0_6) && upgraded.hasReached(ClusterVersion.V0_6)) {
            upgraded = AmbiguousTimes.widenChecks(upgraded);
        }
        if (AmbiguousUsers.mayAffectCatalog(catalog)) {
            upgraded = AmbiguousUsers.guardCalls(upgraded);
        }
        return ViewUpgrade.upgradeViews(upgraded, systemCatalog, plannedViews);
    }

    /** Returns what an operator must do before the views and defaults of {@code catalog} can all be used. */
    public static List<String> listWarnings(Catalog catalog) {
        List<String> warnings = new ArrayList<>(AmbiguousUsers.listWarnings(catalog));
        for (ViewDefinition view : catalog.views().values()) {
            if (view.planningError() != null) {
                warnings.add("the view %s cannot be read until it is created again: %s"
                        .formatted(view.name(), view.planningError()));
            }
        }
        for (TableDefinition table : catalog.tables().values()) {
            for (ColumnDefinition column : table.columns()) {
                if (column.defaultRounding() == ColumnDefinition.DefaultRounding.TO_FORMER_TYPE) {
                    warnings.add("a default may have been rounded, and cannot be used until it is set again: "
                            + ColumnDefaults.formatAssignment(table, column));
                }
            }
        }
        return warnings;
    }
}
