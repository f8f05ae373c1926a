package dev.tidemark.gateway.view;

import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.coordinator.CommitReport;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.ddl.ViewUpgrade;
import dev.tidemark.transport.Empty;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the {@link ViewUpgrade} of a catalog that an earlier release stored or backed up. All gateways try, and one succeeds. */
public final class CatalogUpgrader {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogUpgrader.class);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** After this long, statements that need no view run, so that an operator can find out why the upgrade does not commit. */
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private CatalogUpgrader() {}

    /** Returns the latest catalog, once it has no outdated views, which the binder refuses. */
    public static Catalog awaitUpgradedCatalog(Coordinator coordinator, Cancellation cancellation) {
        Catalog catalog = coordinator.refreshCatalog(cancellation);
        long startNanos = System.nanoTime();
        while (catalog.hasOutdatedViews() && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
            cancellation.await(new CompletableFuture<Empty>()
                    .completeOnTimeout(Empty.INSTANCE, POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
            catalog = coordinator.refreshCatalog(cancellation);
        }
        return catalog;
    }

    static void upgradeCatalog(
            Catalog catalog, SystemCatalog systemCatalog, Coordinator coordinator, Cancellation cancellation) {
        Catalog upgraded = ViewUpgrade.upgradeViews(catalog, systemCatalog);
        CommitReport report = coordinator.changeCatalog(
                upgraded,
                List.of(),
                new TransactionId.Session("view-upgrade-" + UUID.randomUUID(), 1),
                0,
                cancellation);
        if (report == null) {
            return;
        }
        if (report.error() != null) {
            throw report.error().toException();
        }
        LOG.info("Planned the views of an earlier release again. Their storage is rebuilt in the background");
        for (ViewDefinition view : upgraded.views().values()) {
            if (view.planningError() != null) {
                LOG.warn("The view {} cannot be read until it is created again: {}", view.name(), view.planningError());
            }
        }
    }
}
