package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.StatementChange;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.Publication;
import dev.tidemark.sql.catalog.Publications;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;

/** Random transactions on a table whose rows have a key, a version and a row id. Either the key or the row id is the stored key. */
class TransientRowsTest {
    private static final int TABLE_ID = SystemTables.FIRST_USER_ID;
    private static final int KEY = 0;
    private static final int ROW_ID = 2;
    private static final int KEY_COUNT = 3;

    @Property(seed = "1", tries = 3_000)
    void consumerReceivesEveryInsertedAndDeletedRowAndEndsWithTheTable(@ForAll long seed, @ForAll boolean hasAddedKey) {
        Random random = new Random(seed);
        TableDefinition table = defineTable(hasAddedKey);
        Map<Long, Row> rows = new HashMap<>();
        random.longs(2, 0, KEY_COUNT).forEach(key -> rows.put(key, Row.of(key, 0L, -1 - key)));
        Map<Long, Row> consumerRows = new HashMap<>(rows);
        List<TableChanges> statements = new ArrayList<>();
        Map<Long, Row> insertionsByRowId = new HashMap<>();
        Set<Row> expectedInsertions = new HashSet<>();
        for (long version = 1, count = random.nextInt(12); version <= count; version++) {
            long key = random.nextInt(KEY_COUNT);
            long newKey = hasAddedKey ? random.nextInt(KEY_COUNT) : key;
            Row oldRow = rows.remove(key);
            Row newRow = oldRow == null
                    ? Row.of(key, version, version)
                    : random.nextBoolean() || rows.containsKey(newKey)
                            ? null
                            : Row.of(newKey, version, oldRow.get(ROW_ID));
            if (newRow != null) {
                rows.put(newRow.getLong(KEY), newRow);
            }
            if (oldRow == null) {
                insertionsByRowId.put(version, newRow);
            } else if (newRow == null && insertionsByRowId.get(oldRow.getLong(ROW_ID)) instanceof Row inserted) {
                expectedInsertions.add(inserted);
            }
            Row anyRow = Objects.requireNonNullElse(oldRow, newRow);
            statements.add(new TableChanges(
                    TABLE_ID,
                    false,
                    List.of(new RowChange(KeyCodec.encodeColumns(anyRow, table.primaryKey()), oldRow, newRow))));
        }

        List<StatementChange> transientChanges = TransientRows.listChanges(statements, _ -> describeTable(table));

        List<RowChange> netChanges = Overlay.mergeChanges(statements).stream()
                .flatMap(changes -> changes.changes().stream())
                .toList();
        netChanges.forEach(
                change -> applyChange(consumerRows, change.oldRow(), keepsKey(change) ? change.newRow() : null));
        transientChanges.forEach(change -> applyChange(consumerRows, change.oldRow(), change.newRow()));
        netChanges.forEach(change -> applyChange(consumerRows, null, keepsKey(change) ? null : change.newRow()));
        assertThat(consumerRows).isEqualTo(rows);
        assertThat(transientChanges.stream()
                        .filter(change -> change.oldRow() == null && !rows.containsValue(change.newRow()))
                        .map(StatementChange::newRow))
                .containsExactlyInAnyOrderElementsOf(expectedInsertions);
        assertThat(TransientRows.listChanges(statements, _ -> null)).isEmpty();
        for (StatementChange change : transientChanges) {
            assertThat(StatementChange.decodeInsertion(
                            Objects.requireNonNull(change.createInsertion(1).newRow())))
                    .isEqualTo(change);
        }
    }

    @Example
    void shiftOfAnAddedKeyDeletesAllRowsBeforeItInsertsAny() {
        Map<Long, Row> rows = new HashMap<>();
        List<RowChange> updates = new ArrayList<>();
        for (long key = 0; key < KEY_COUNT; key++) {
            rows.put(key, Row.of(key, 0L, key));
            updates.add(new RowChange(KeyCodec.encode(key), rows.get(key), Row.of(key + 1, 0L, key)));
        }

        StatementChanges.orderChanges(Objects.requireNonNull(describeTable(defineTable(true))), 0, updates)
                .forEach(change -> applyChange(rows, change.oldRow(), change.newRow()));

        assertThat(rows).containsOnlyKeys(1L, 2L, 3L);
    }

    private static @Nullable PublishedTable describeTable(TableDefinition table) {
        Publication publication = new Publication(0, "all", true, Set.of(), Set.of(Publication.Operation.values()));
        return PublishedTable.describeTable(
                TABLE_ID,
                Catalog.INITIAL
                        .withDefinitions(TABLE_ID + 2, Map.of(TABLE_ID, table), Map.of())
                        .withPublications(Publications.NONE.withPublication(publication.name(), publication)));
    }

    private static boolean keepsKey(RowChange change) {
        return change.oldRow() != null
                && change.newRow() != null
                && change.oldRow().getLong(KEY) == change.newRow().getLong(KEY);
    }

    private static void applyChange(Map<Long, Row> rows, @Nullable Row oldRow, @Nullable Row newRow) {
        if (oldRow != null) {
            assertThat(rows.remove(oldRow.getLong(KEY))).isEqualTo(oldRow);
        }
        if (newRow != null) {
            assertThat(rows.put(newRow.getLong(KEY), newRow)).isNull();
        }
    }

    private static TableDefinition defineTable(boolean hasAddedKey) {
        List<ColumnDefinition> columns = List.of(
                ColumnDefinition.of("key", SqlType.INT8),
                ColumnDefinition.of("version", SqlType.INT8),
                ColumnDefinition.createHidden("$row_id", SqlType.INT8));
        return TableDefinition.create(
                        TABLE_ID, "events", TableKind.BASE, columns, List.of(hasAddedKey ? ROW_ID : KEY), "")
                .withUniqueConstraints(
                        hasAddedKey
                                ? List.of(new TableDefinition.UniqueConstraint(
                                        "events_pkey", List.of(KEY), TABLE_ID + 1, true, false))
                                : List.of());
    }
}
