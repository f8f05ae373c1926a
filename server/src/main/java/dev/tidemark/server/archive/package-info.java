/**
 * The continuous archive, from which any past timestamp can be restored. One log replica at a time is the <em>archiver</em>.
 *
 * <ul>
 *   <li>A <em>segment</em> holds consecutive committed log entries.
 *   <li>A <em>chain</em> is a sequence of segments without a gap. Segments may overlap, and may end in entries that an override has lost.
 *   <li>A <em>base backup</em> holds one checkpoint of every partition. Unlike rows at one timestamp, a checkpoint includes the open stages
 *       and the history that later entries refer to.
 * </ul>
 *
 * <p>No object is ever changed, and the archive has no index. Readers derive the chains from the objects' names and check every link, so
 * nothing that a stale or concurrent archiver writes can make a restore wrong.
 */
@NullMarked
package dev.tidemark.server.archive;

import org.jspecify.annotations.NullMarked;
