/** Overload protection. A request that finds no capacity is delayed for a bounded time and then refused with 53000. */
@NullMarked
package dev.tidemark.gateway.admission;

import org.jspecify.annotations.NullMarked;
