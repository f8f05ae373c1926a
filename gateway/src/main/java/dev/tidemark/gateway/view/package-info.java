/**
 * The dataflows that outlive a statement: the maintenance of materialized views over joins, and subscriptions.
 *
 * <p>Maintenance keeps no state outside stored tables, so any gateway can take it over. The assignment only avoids duplicate
 * work; correctness rests on the compare-and-set of each copy's progress row.
 */
@NullMarked
package dev.tidemark.gateway.view;

import org.jspecify.annotations.NullMarked;
