/** The {@code large} workload: single writes that join or aggregate millions of rows, alone and beside other writes. */
@NullMarked
package dev.tidemark.workload.large;

import org.jspecify.annotations.NullMarked;
