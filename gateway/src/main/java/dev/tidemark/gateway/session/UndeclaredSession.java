package dev.tidemark.gateway.session;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.UserDefinition;

/**
 * A session that had no value of {@code tidemark.pooled} at its login. It follows later declarations, so that the sessions which are
 * open while an operator declares the cluster direct and raises its version keep working.
 */
record UndeclaredSession(GatewayServices services, SessionActivity activity) {
    /** Returns whether the cluster version requires {@code tidemark.pooled = off}, and neither the user nor the cluster has it. */
    boolean lacksDeclaration() {
        try {
            return lacksDeclaration(services.coordinator().getCatalog())
                    && lacksDeclaration(services.coordinator().refreshCatalog(activity.getCancellation()));
        } catch (SqlException _) {
            // The known catalog lacks it, and the caller may already be handling an error.
            return true;
        }
    }

    private boolean lacksDeclaration(Catalog catalog) {
        if (!catalog.hasReached(ClusterVersion.V0_6)) {
            return false;
        }
        String key = Setting.POOLED.getKey();
        String value = catalog.settings().get(key);
        if (services.users().findUser(catalog, activity.getLogin()) instanceof UserDefinition user) {
            value = user.settings().getOrDefault(key, value);
        }
        return value == null || !Setting.parseStoredDefault(key, value).equals("off");
    }
}
