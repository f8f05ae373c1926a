/** Shows the open bugs that need load, large inputs or idle clients. */
@NullMarked
package dev.tidemark.systemtests.load;

import org.jspecify.annotations.NullMarked;
