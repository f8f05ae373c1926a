/** Materialized views and subscriptions on real clusters. */
@NullMarked
package dev.tidemark.systemtests.views;

import org.jspecify.annotations.NullMarked;
