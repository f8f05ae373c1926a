/** Starts and stops local Tidemark and PostgreSQL clusters through their command-line tools. */
@NullMarked
package dev.tidemark.workload.cluster;

import org.jspecify.annotations.NullMarked;
