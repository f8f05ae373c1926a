/**
 * Online backup and restore. A backup is the catalog and the rows of all tables at one timestamp, without partitions,
 * indexes or view contents, so it fits a cluster of any size. The command reads and writes through its own statement
 * coordinator, as a gateway does.
 */
@NullMarked
package dev.tidemark.server.backup;

import org.jspecify.annotations.NullMarked;
