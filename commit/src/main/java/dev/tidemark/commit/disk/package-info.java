/**
 * What nodes report about their disks, and the limits that the controller derives for the sequencer.
 *
 * <p>The <em>room</em> of a volume is its free space above a watermark, and is negative below it. An <em>allowance</em> is room in bytes of
 * log: how much the sequencer may admit before the next report. No result depends on either, because a refused write writes nothing.
 */
@NullMarked
package dev.tidemark.commit.disk;

import org.jspecify.annotations.NullMarked;
