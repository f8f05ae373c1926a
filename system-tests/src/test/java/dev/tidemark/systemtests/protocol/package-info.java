/** Transactions as clients of a real cluster see them, through pgJDBC and raw protocol messages. */
@NullMarked
package dev.tidemark.systemtests.protocol;

import org.jspecify.annotations.NullMarked;
