package dev.tidemark.server.backup;

import com.github.luben.zstd.Zstd;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.protocol.RowBlock;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One record of a backup file, which is a {@link Header}, any number of {@link Block}s and a {@link Trailer}. */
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

    /** Some rows of one table. */
    interface Block {
        int tableId();

        List<Row> rows();

        default RowBlock toRowBlock() {
            return RowBlock.packRows(rows());
        }

        /** Returns the approximate size of the rows' encodings. */
        int byteCount();

        default boolean hasOutcomes() {
            return tableId() < SystemTables.FIRST_USER_ID;
        }
    }

    /** Files up to release 0.4.0 hold it as a record of its own. */
    @Tag(0x8C6A33E8)
    record Rows(int tableId, List<Row> rows) implements BackupRecord, Block {
        @Override
        public int byteCount() {
            return rows.stream().mapToInt(row -> row.getEncoded().length).sum();
        }
    }

    /** {@code data} is a zstd frame that holds a {@link RowBlock} of {@code byteCount} bytes. */
    @Tag(1)
    record CompressedRows(int tableId, int byteCount, Bytes data) implements BackupRecord, Block {
        private static final int COMPRESSION_LEVEL = 1;

        static CompressedRows compressBlock(int tableId, RowBlock block) {
            byte[] packed = block.data().getArray();
            return new CompressedRows(tableId, packed.length, Bytes.wrap(Zstd.compress(packed, COMPRESSION_LEVEL)));
        }

        @Override
        public RowBlock toRowBlock() {
            return new RowBlock(Bytes.wrap(Zstd.decompress(data.getArray(), byteCount)));
        }

        @Override
        public List<Row> rows() {
            return toRowBlock().unpackRows();
        }
    }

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
