package dev.tidemark.commit.outcome;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import dev.tidemark.core.Row;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/**
 * A purge replaces the outcome row of a permanent id by a <em>marker</em>, so that the id never passes for a new one. A marker
 * is the fence of an id that consists of a control character and 72 bits of the original's hash.
 */
public final class PurgedIds {
    private static final String PREFIX = "\u0001";
    private static final int DIGEST_BYTES = 9;

    private PurgedIds() {}

    public static TransactionId.Request computeMarkerId(TransactionId.Request id) {
        byte[] hash =
                Hashing.sha256().hashString(id.text(), StandardCharsets.UTF_8).asBytes();
        return new TransactionId.Request(PREFIX + BaseEncoding.base64Url().encode(hash, 0, DIGEST_BYTES));
    }

    /** Returns whether {@code row}, of the table of permanent outcomes, can be replaced by a marker. */
    public static boolean isPurgeable(Row row) {
        return TransactionId.fromKeyColumns(row) instanceof TransactionId.Request id
                && id.isPermanent()
                && !id.text().startsWith(PREFIX);
    }

    public static Row createMarker(Row row) {
        TransactionId markerId = computeMarkerId((TransactionId.Request) TransactionId.fromKeyColumns(row));
        return Objects.requireNonNull(
                OutcomeRow.createFence(markerId, OutcomeRow.getTimestamp(row)).newRow());
    }
}
