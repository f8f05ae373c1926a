package dev.tidemark.upgrade;

import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.upgrade.view.PlannedViews;
import java.util.Optional;

/** The change of the catalog that raises the version. It can follow concurrent DDL without planning the views again. One thread uses it. */
final class VersionRaise {
    private final Catalog original;
    private final boolean ranRelease2;
    private final int targetVersion;
    private final SystemCatalog systemCatalog;
    private final PlannedViews plannedViews;
    private Catalog upgraded;

    /** New storage skips {@code skippedIdCount} ids, which DDL may use meanwhile. See {@link CatalogUpgrade#upgradeCatalog} for the rest. */
    VersionRaise(
            Catalog original, boolean ranRelease2, int targetVersion, SystemCatalog systemCatalog, int skippedIdCount) {
        this.original = original;
        this.ranRelease2 = ranRelease2;
        this.targetVersion = targetVersion;
        this.systemCatalog = systemCatalog;
        plannedViews = new PlannedViews(Math.addExact(original.nextId(), skippedIdCount));
        upgraded = CatalogUpgrade.upgradeCatalog(original, ranRelease2, targetVersion, systemCatalog, plannedViews)
                .withNextVersion();
    }

    /** Returns the successor of the catalog of the last successful {@link #rebaseOnto}, or else of the original. */
    Catalog getCatalog() {
        return upgraded;
    }

    /** Returns the successor of {@code latest}, or empty if the raise must start again. */
    Optional<Catalog> rebaseOnto(Catalog latest) {
        // Below that version, the raise also converts rows. The settings hold one of its preconditions.
        if (!original.isUpgraded()
                || latest.clusterVersion() != original.clusterVersion()
                || !latest.settings().keySet().containsAll(original.settings().keySet())
                || latest.nextId() > plannedViews.getFirstId()) {
            return Optional.empty();
        }
        upgraded = CatalogUpgrade.upgradeCatalog(latest, ranRelease2, targetVersion, systemCatalog, plannedViews)
                .withNextVersion();
        return Optional.of(upgraded);
    }
}
