/**
 * Runs SOFAJRaft on our store and transport. {@link dev.tidemark.log.raft.RaftLog} assembles the parts, and no other
 * package sees a JRaft type.
 *
 * <p>JRaft has one thread that appends, one that writes to the disk and one that applies. The completion of an append can run on those
 * threads and under JRaft's lock, so it must not block.
 *
 * <ul>
 * <li>Raft starts only after the rejoin gate has admitted the replica.
 * <li>A read timestamp is confirmed by a majority after the read has begun. There is no leader lease.
 * <li>A failure of the state machine stops the process.
 * <li>Some classes use private fields and thread names of SOFAJRaft 1.4.1, which pins that version. Their tests fail if those change.
 * </ul>
 */
@NullMarked
package dev.tidemark.log.raft;

import org.jspecify.annotations.NullMarked;
