/**
 * The rejoin gate. An old disk cannot detect itself, so every start of a replica is untrusted: Raft does not run until
 * the peers have supplied a <em>restriction</em>, a term and an entry id that cover everything the replica may have promised
 * or acknowledged before. The replica then votes only for candidates whose log reaches the restriction.
 */
@NullMarked
package dev.tidemark.log.rejoin;

import org.jspecify.annotations.NullMarked;
