package dev.tidemark.systemtests.feed;

import com.google.common.base.Verify;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A consumer's copy of tables whose first column is their key. It applies whole transactions, and checks each message against the copy. */
final class FeedReplica {
    /** The default of every column that is added later. */
    static final String ADDED_COLUMN_VALUE = "7";

    private final Map<Integer, FeedMessage.Description> descriptions = new HashMap<>();
    private final Map<Integer, Map<String, Map<String, String>>> rowsByTableId = new HashMap<>();

    /** The contents of a table, as the number of its rows and the sum of their hashes. */
    record TableDigest(List<String> columnNames, long rowCount, long hashSum) {
        static TableDigest computeDigest(List<String> columnNames, Collection<List<String>> rows) {
            return new TableDigest(
                    columnNames,
                    rows.size(),
                    rows.stream()
                            .mapToLong(row -> Hashing.farmHashFingerprint64()
                                    .hashUnencodedChars(row.toString())
                                    .asLong())
                            .sum());
        }
    }

    void applyTransaction(List<FeedMessage> messages) {
        for (FeedMessage message : messages) {
            if (message instanceof FeedMessage.Description description) {
                descriptions.put(description.tableId(), description);
            } else if (message instanceof FeedMessage.Change change) {
                applyChange(change);
            }
        }
    }

    TableDigest computeDigest(int tableId, List<String> columnNames) {
        return TableDigest.computeDigest(
                columnNames,
                rowsByTableId.getOrDefault(tableId, Map.of()).values().stream()
                        .map(row -> listValues(row, columnNames))
                        .toList());
    }

    private void applyChange(FeedMessage.Change change) {
        List<String> columnNames = Lists.transform(
                Objects.requireNonNull(descriptions.get(change.tableId())).columns(),
                FeedMessage.DescribedColumn::name);
        Map<String, Map<String, String>> rows = rowsByTableId.computeIfAbsent(change.tableId(), _ -> new HashMap<>());
        Map<String, String> previous =
                rows.remove(change.tuples().values().iterator().next().getFirst());
        Verify.verify((previous == null) == (change.type() == 'I'), "%s meets the row %s", change, previous);
        if (previous != null && change.tuples().get('O') instanceof List<String> oldValues) {
            Verify.verify(oldValues.equals(listValues(previous, columnNames)), "%s meets the row %s", change, previous);
        }
        if (change.tuples().get('N') instanceof List<String> values) {
            Map<String, String> row = new HashMap<>();
            for (int index = 0; index < values.size(); index++) {
                row.put(columnNames.get(index), values.get(index));
            }
            rows.put(values.getFirst(), row);
        }
    }

    private static List<String> listValues(Map<String, String> row, List<String> columnNames) {
        return columnNames.stream()
                .map(name -> row.getOrDefault(name, ADDED_COLUMN_VALUE))
                .toList();
    }
}
