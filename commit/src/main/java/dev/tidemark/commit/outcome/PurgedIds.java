package dev.tidemark.commit.outcome;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import dev.tidemark.core.Row;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/**
 * A purge replaces the outcome of a permanent id by a <em>marker</em>, so that the id never passes for a new one. A marker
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

    /** Returns whether {@code row}, of the table of permanent outcomes, can be replaced by markers. */
    public static boolean isPurgeable(Row row) {
        return TransactionId.fromKeyColumns(row) instanceof TransactionId.Request id
                && id.isPermanent()
                && !id.text().startsWith(PREFIX);
    }

    /** Returns one marker for each outcome in {@code row}, so that the unused numbers of its block stay available. */
    public static List<Row> createMarkers(Row row) {
        long timestamp = OutcomeRow.getTimestamp(row);
        return OutcomeRow.decode(row).stream()
                .map(outcome -> computeMarkerId((TransactionId.Request) outcome.id()))
                .map(markerId -> Objects.requireNonNull(
                        OutcomeRow.createFence(markerId, timestamp).newRow()))
                .toList();
    }
}
