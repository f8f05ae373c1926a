package dev.tidemark.commit.change;

import dev.tidemark.commit.format.RowChange;
import java.util.List;

/**
 * The net changes to one table.
 *
 * @param additive whether the table is an accumulation, whose changes are added to its rows instead of replacing them
 */
public record TableChanges(int tableId, boolean additive, List<RowChange> changes) {}
