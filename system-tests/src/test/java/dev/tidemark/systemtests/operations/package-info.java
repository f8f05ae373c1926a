/** Tests of the commands with which an operator starts, inspects, changes and secures a cluster. */
@NullMarked
package dev.tidemark.systemtests.operations;

import org.jspecify.annotations.NullMarked;
