package dev.tidemark.commit.protocol;

import dev.tidemark.core.Bytes;
import java.util.List;

/**
 * What the statements of a request that is not staged add to immediate views, at the read timestamp.
 *
 * @param lookups the rows of the other inputs of joins that {@code deltas} depend on
 * @param deltas a change list for each statement that succeeds
 */
public record ViewChanges(CarriedReads lookups, List<Bytes> deltas) {}
