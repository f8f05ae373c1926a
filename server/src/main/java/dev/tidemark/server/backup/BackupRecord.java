package dev.tidemark.server.backup;

import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One record of a backup file, which is a {@link Header}, any number of {@link Rows} and a {@link Trailer}. */
public sealed interface BackupRecord {
    /** {@code sequences} holds how many values of each sequence had been handed out. */
    @Tag(0xE6C9ACDC)
    record Header(long timestamp, Catalog catalog, Map<Integer, Long> sequences) implements BackupRecord {
        /** Returns the users' tables. All other stored tables are derived from them, except the outcomes. */
        List<TableDefinition> listTables() {
            return catalog.tables().values().stream()
                    .filter(table -> table.kind() == TableKind.BASE)
                    .sorted(Comparator.comparing(TableDefinition::name))
                    .toList();
        }
    }

    @Tag(0x8C6A33E8)
    record Rows(int tableId, List<Row> rows) implements BackupRecord {}

    /**
     * Ends the file.
     *
     * @param digests has an entry for the id of each table
     * @param outcomeHorizon from after the outcomes were read; absent up to release 0.2.0, whose backups have none
     */
    @Tag(0x92D48AB2)
    record Trailer(
            Map<Integer, TableDigest> digests, @Nullable OutcomeHorizon outcomeHorizon) implements BackupRecord {}
}
