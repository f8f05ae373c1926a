package dev.tidemark.commit.format;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import org.jspecify.annotations.Nullable;

/** The change of one primary key. At least one of the rows is present. */
public record RowChange(
        Bytes key, @Nullable Row oldRow, @Nullable Row newRow) {}
