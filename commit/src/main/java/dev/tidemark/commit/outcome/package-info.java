/** Transaction ids and their recorded outcomes. */
@NullMarked
package dev.tidemark.commit.outcome;

import org.jspecify.annotations.NullMarked;
