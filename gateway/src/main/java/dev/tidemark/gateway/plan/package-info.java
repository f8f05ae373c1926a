/** Parsed and compiled statements, shared by the sessions of a gateway. */
@NullMarked
package dev.tidemark.gateway.plan;

import org.jspecify.annotations.NullMarked;
