/**
 * Converts the data of earlier releases, and raises the {@link dev.tidemark.core.ClusterVersion}. Only the module {@code server} uses
 * it, at a start and in a restore, so no statement pays for it. {@link dev.tidemark.upgrade.ClusterUpgrade} lists the steps.
 */
@NullMarked
package dev.tidemark.upgrade;

import org.jspecify.annotations.NullMarked;
