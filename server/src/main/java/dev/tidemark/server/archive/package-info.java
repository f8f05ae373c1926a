/**
 * The continuous archive, from which any past timestamp can be restored. One log replica at a time is the <em>archiver</em>.
 *
 * <ul>
 *   <li>A <em>segment</em> holds consecutive committed log entries.
 *   <li>A <em>chain</em> is a sequence of segments without a gap. Segments may overlap, and may end in entries that an override has lost.
 *   <li>A <em>base backup</em> holds one checkpoint of every partition. Unlike rows at one timestamp, a checkpoint includes the open stages
 *       and the history that later entries refer to.
 *   <li>A <em>marker</em> is an object whose name records that a base backup is verified, that an object is damaged, or that the leader's clock was set back.
 * </ul>
 *
 * <p>Only what has been read back from the store counts as restorable, and the retention deletes only what such a base backup replaces.
 *
 * <p>No object is ever changed, and the archive has no index. Readers derive the chains from the objects' names and check every link, so
 * nothing that a stale or concurrent archiver writes can make a restore wrong.
 */
@NullMarked
package dev.tidemark.server.archive;

import org.jspecify.annotations.NullMarked;
