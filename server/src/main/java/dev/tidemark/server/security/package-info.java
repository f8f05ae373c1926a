/** The certificates and the first user's password of a cluster that is not confined to loopback. */
@NullMarked
package dev.tidemark.server.security;

import org.jspecify.annotations.NullMarked;
