/**
 * Parsed and compiled statements, shared by the sessions of a gateway.
 *
 * <p>A compiled statement is immutable, and any thread may use the cache. A plan is cached under the version of the catalog that produced
 * it, so DDL needs no invalidation.
 */
@NullMarked
package dev.tidemark.gateway.plan;

import org.jspecify.annotations.NullMarked;
