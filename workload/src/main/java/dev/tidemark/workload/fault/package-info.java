/**
 * Seeded fault injection into a local cluster, through the public {@code tidemark cluster} commands, signals and the
 * nodes' data directories. The server has no fault switches.
 */
@NullMarked
package dev.tidemark.workload.fault;

import org.jspecify.annotations.NullMarked;
