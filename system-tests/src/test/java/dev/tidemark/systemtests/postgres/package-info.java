/** A real PostgreSQL server for tests, and the tests that compare values, functions and formats with it. */
@NullMarked
package dev.tidemark.systemtests.postgres;

import org.jspecify.annotations.NullMarked;
