/**
 * The {@code tidemark workload} command: load generators and checkers that use the database only as an ordinary JDBC
 * client and depend on no other module, so that they cannot share a defect with the code that they check.
 */
@NullMarked
package dev.tidemark.workload;

import org.jspecify.annotations.NullMarked;
