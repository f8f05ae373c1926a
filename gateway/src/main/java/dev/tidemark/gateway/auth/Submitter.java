package dev.tidemark.gateway.auth;

import com.google.common.hash.Hashing;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.sql.catalog.Catalog;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The user of a statement, as the outcome of a request id identifies it.
 *
 * @param roleName the current user, if that is not the login and {@code isRecorded}
 * @param isRecorded whether the cluster has reached {@link ClusterVersion#V0_6}. Below it, outcomes hold only the login, inside their digests.
 */
public record Submitter(Login login, @Nullable String roleName, boolean isRecorded) {
    public static Submitter of(Login login, String currentUserName, Catalog catalog) {
        boolean isRecorded = catalog.hasReached(ClusterVersion.V0_6);
        return new Submitter(
                login, isRecorded && !currentUserName.equals(login.userName()) ? currentUserName : null, isRecorded);
    }

    /** Returns the bits that the role changes in a digest. Removing them gives the digest of an outcome from before {@link ClusterVersion#V0_6}. */
    public long computeRoleMask() {
        return roleName == null
                ? 0
                : Hashing.sha256().hashString(roleName, StandardCharsets.UTF_8).asLong();
    }

    /** Returns 0 unless {@link #isRecorded}. Outcomes store the result, and Java specifies the hash codes that it consists of. */
    public int computeHash() {
        return isRecorded ? Objects.hash(login.userName(), login.userId(), roleName) : 0;
    }
}
