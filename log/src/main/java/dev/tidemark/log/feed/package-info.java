/**
 * Delivers accepted entries from log replicas to workers by long poll, filtered by partition.
 */
@NullMarked
package dev.tidemark.log.feed;

import org.jspecify.annotations.NullMarked;
