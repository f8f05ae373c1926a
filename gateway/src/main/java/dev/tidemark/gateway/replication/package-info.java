/** PostgreSQL's logical replication protocol: the commands of a replication connection, and the stream in the format of {@code pgoutput}. */
@NullMarked
package dev.tidemark.gateway.replication;

import org.jspecify.annotations.NullMarked;
