/**
 * The SQL front end of a node. It keeps no durable state.
 *
 * <p>An UPDATE passes through the subpackages in this order: {@code wire} decodes it, {@code session} binds it to a plan from
 * {@code plan}, {@code pipeline} decides when it commits, {@code admission} lets it in, and {@code transaction} evaluates and commits it.
 * That package builds on {@code outcome}, {@code stage}, {@code read}, {@code statement} and {@code cluster}, and {@code coordinator} assembles them.
 */
@NullMarked
package dev.tidemark.gateway;

import org.jspecify.annotations.NullMarked;
