package dev.tidemark.server.admin;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.VersionRange;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.upgrade.CatalogUpgrade;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tidemark cluster raise-version}. */
@Command(
        name = "raise-version",
        description =
                "End a rolling upgrade: turn on the formats and functions of this release. No node can return to the earlier one afterwards.")
final class RaiseVersionCommand implements Callable<Integer> {
    @Mixin
    ClusterTarget target = new ClusterTarget();

    @Override
    public Integer call() {
        try (AdminClient client = target.connect();
                ClusterCoordinator coordinator = client.createCoordinator()) {
            int version = client.raiseVersion(coordinator);
            if (version < VersionRange.SUPPORTED.max()) {
                throw new OperatorException(
                        "the cluster stays at version %d, because a node is down or does not support version %d; see"
                                + " 'tidemark cluster status', and upgrade, start or drain that node",
                        version, VersionRange.SUPPORTED.max());
            }
            CatalogUpgrade.listWarnings(coordinator.getCatalog()).forEach(System.err::println);
            System.out.printf("the cluster has version %d%n", version);
            return 0;
        } catch (SqlException failure) {
            throw new OperatorException("%s; run the command again", failure.getMessage());
        }
    }
}
