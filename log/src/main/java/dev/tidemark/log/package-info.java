/**
 * The replicated log: one Raft group that orders entries without knowing what they contain.
 *
 * <p>Entries form a chain of timestamps. An entry is <em>accepted</em> only if it was proposed in the term that
 * replicates it and continues the chain; state machines and followers see accepted entries only.
 */
@NullMarked
package dev.tidemark.log;

import org.jspecify.annotations.NullMarked;
