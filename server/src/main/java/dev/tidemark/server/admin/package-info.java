/** The {@code tidemark cluster} commands. They reach nodes over the RPC port, with a node's credentials. */
@NullMarked
package dev.tidemark.server.admin;

import org.jspecify.annotations.NullMarked;
