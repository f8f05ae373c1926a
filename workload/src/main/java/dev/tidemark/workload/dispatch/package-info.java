/** Corrections that first check a capacity, a balance or a view, and reads of those views, on contended keys. */
@NullMarked
package dev.tidemark.workload.dispatch;

import org.jspecify.annotations.NullMarked;
