/**
 * Runs SOFAJRaft on our store and transport. {@link dev.tidemark.log.raft.RaftLog} assembles the parts, and no other
 * package sees a JRaft type.
 */
@NullMarked
package dev.tidemark.log.raft;

import org.jspecify.annotations.NullMarked;
