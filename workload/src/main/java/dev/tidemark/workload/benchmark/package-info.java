/** Closed-loop microbenchmarks through JDBC or pgbench, and the comparison of Tidemark with PostgreSQL. */
@NullMarked
package dev.tidemark.workload.benchmark;

import org.jspecify.annotations.NullMarked;
