/**
 * The rejoin gate. An old disk cannot detect itself, so every start of a replica is untrusted: Raft does not run until
 * the peers have supplied a <em>restriction</em>, a term and an entry id that cover everything the replica may have promised
 * or acknowledged before. The replica then votes only for candidates whose log reaches the restriction.
 *
 * <p>One thread, {@code RejoinDriver}, runs the rounds of the gate, and any thread may answer a peer. The gate has no clock of its own, so
 * a simulation can drive it. Timeouts decide only when a rule is tried; docs/log.md argues that each is safe.
 */
@NullMarked
package dev.tidemark.log.rejoin;

import org.jspecify.annotations.NullMarked;
