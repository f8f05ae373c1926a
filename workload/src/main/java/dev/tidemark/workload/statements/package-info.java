/** A benchmark of the single statements of a dispatch application, beside PostgreSQL. */
@NullMarked
package dev.tidemark.workload.statements;

import org.jspecify.annotations.NullMarked;
