/** Replaces the plans and the storage of views that an earlier release has planned. {@code ViewUpgrade} is the entry point. */
@NullMarked
package dev.tidemark.upgrade.view;

import org.jspecify.annotations.NullMarked;
