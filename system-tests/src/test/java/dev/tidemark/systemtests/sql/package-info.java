/** Compares whole statements with PostgreSQL and with the sqllogictest corpus. */
@NullMarked
package dev.tidemark.systemtests.sql;

import org.jspecify.annotations.NullMarked;
