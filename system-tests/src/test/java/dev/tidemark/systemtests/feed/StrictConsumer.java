package dev.tidemark.systemtests.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A copy of tables that checks their keys after every change, and fails on a change that does not match it. Tables whose names differ only
 * after an underscore share a copy, so that it survives RENAME and rewrites.
 */
final class StrictConsumer {
    private final Map<Integer, FeedMessage.Description> descriptions = new HashMap<>();
    private final Map<String, TableCopy> copiesByName = new HashMap<>();

    /**
     * What the consumer keeps of a table. The first column identifies a row.
     *
     * @param uniqueKeys return the values of further unique keys, or null for a row without one
     */
    record Schema(
            String name, List<String> columnNames, List<Function<Map<String, String>, @Nullable Object>> uniqueKeys) {}

    /** A new row as the consumer has received it. */
    record ReceivedRow(char type, FeedMessage.Description table, Map<String, String> values) {}

    private static final class TableCopy {
        private final Schema schema;
        private final Map<String, Map<String, String>> rowsByKey = new HashMap<>();
        private final Set<List<Object>> uniqueValues = new HashSet<>();

        TableCopy(Schema schema) {
            this.schema = schema;
        }

        Map<String, String> removeRow(Map<String, String> values, FeedMessage.Change change) {
            Map<String, String> row =
                    rowsByKey.remove(values.get(schema.columnNames().getFirst()));
            assertThat(row).as("the old row of %s in %s", change, schema.name()).isNotNull();
            listUniqueValues(Objects.requireNonNull(row)).forEach(uniqueValues::remove);
            return row;
        }

        void insertRow(Map<String, String> values, FeedMessage.Change change) {
            Map<String, String> row = selectColumns(values);
            assertThat(rowsByKey.put(row.get(schema.columnNames().getFirst()), row))
                    .as("the row with the key of %s in %s", change, schema.name())
                    .isNull();
            for (List<Object> value : listUniqueValues(row)) {
                assertThat(uniqueValues.add(value))
                        .as("whether the unique value %s of %s in %s is unused", value, change, schema.name())
                        .isTrue();
            }
        }

        Map<String, String> selectColumns(Map<String, String> values) {
            return new HashMap<>(Maps.filterKeys(values, schema.columnNames()::contains));
        }

        private List<List<Object>> listUniqueValues(Map<String, String> row) {
            List<List<Object>> values = new ArrayList<>();
            for (int index = 0; index < schema.uniqueKeys().size(); index++) {
                if (schema.uniqueKeys().get(index).apply(row) instanceof Object value) {
                    values.add(List.of(index, value));
                }
            }
            return values;
        }
    }

    StrictConsumer(List<Schema> schemas) {
        schemas.forEach(schema -> copiesByName.put(schema.name(), new TableCopy(schema)));
    }

    /** Applies the messages of one transaction, and returns its new rows. */
    List<ReceivedRow> applyTransaction(List<FeedMessage> messages) {
        List<ReceivedRow> newRows = new ArrayList<>();
        for (FeedMessage message : messages) {
            if (message instanceof FeedMessage.Description description) {
                descriptions.put(description.tableId(), description);
            } else if (message instanceof FeedMessage.Change change) {
                applyChange(change, newRows);
            }
        }
        return newRows;
    }

    /** Returns the rows of the table {@code name}, with the columns of its schema. */
    List<List<String>> listRows(String name) {
        TableCopy copy = getCopy(name);
        return copy.rowsByKey.values().stream()
                .map(row -> copy.schema.columnNames().stream().map(row::get).toList())
                .toList();
    }

    private void applyChange(FeedMessage.Change change, List<ReceivedRow> newRows) {
        FeedMessage.Description table = Objects.requireNonNull(descriptions.get(change.tableId()));
        TableCopy copy = getCopy(table.name().replaceFirst("public\\.([a-z]+).*", "$1"));
        Map<Character, Map<String, String>> tuples =
                new LinkedHashMap<>(Maps.transformValues(change.tuples(), values -> nameValues(table, values)));
        if (change.type() != 'I') {
            Map<String, String> oldRow =
                    copy.removeRow(tuples.values().iterator().next(), change);
            if (tuples.get('O') instanceof Map<String, String> oldValues) {
                assertThat(copy.selectColumns(oldValues))
                        .as("the old row of %s", change)
                        .isEqualTo(oldRow);
            }
        }
        if (tuples.get('N') instanceof Map<String, String> values) {
            copy.insertRow(values, change);
            newRows.add(new ReceivedRow(change.type(), table, values));
        }
    }

    private TableCopy getCopy(String name) {
        return Objects.requireNonNull(copiesByName.get(name), name);
    }

    /** A NULL has no entry. */
    private static Map<String, String> nameValues(FeedMessage.Description table, List<@Nullable String> values) {
        List<String> names = Lists.transform(table.columns(), FeedMessage.DescribedColumn::name);
        assertThat(values).hasSameSizeAs(names);
        Map<String, String> row = new HashMap<>();
        for (int index = 0; index < names.size(); index++) {
            if (values.get(index) instanceof String value) {
                row.put(names.get(index), value);
            }
        }
        return row;
    }
}
