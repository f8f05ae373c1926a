/**
 * The SQL front end of a node. It keeps no durable state.
 *
 * <p>An UPDATE passes through the subpackages in this order: {@code wire} decodes it, {@code session} binds it to a plan from
 * {@code plan}, {@code transaction} decides when it commits, {@code admission} lets it in, and {@code coordinator} runs it.
 */
@NullMarked
package dev.tidemark.gateway;

import org.jspecify.annotations.NullMarked;
