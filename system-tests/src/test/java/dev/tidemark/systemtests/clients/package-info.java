/** Tests that run real PostgreSQL clients, and the shipped examples, against a cluster. */
@NullMarked
package dev.tidemark.systemtests.clients;

import org.jspecify.annotations.NullMarked;
