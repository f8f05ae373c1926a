package dev.tidemark.commit.change;

import dev.tidemark.commit.format.KeyBounds;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * Locates the rows of a page that one ascending scan of a key range has produced.
 *
 * @param keyColumns the columns of the key, as in {@link RowReference}
 * @param primaryKeys bounds of the primary keys of all rows that the scan has visited
 * @param rowNumbers for each row of the page, its number among the visited rows
 */
public record ScanPositions(
        int partition, long timestamp, List<Integer> keyColumns, KeyBounds primaryKeys, IntList rowNumbers) {}
