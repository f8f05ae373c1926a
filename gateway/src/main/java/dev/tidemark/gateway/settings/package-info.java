/**
 * Session settings. Later sources override earlier ones: the built-in default, the cluster, the user, the start-up packet,
 * SET and SET LOCAL. As in PostgreSQL, a SET is undone if its transaction rolls back.
 */
@NullMarked
package dev.tidemark.gateway.settings;

import org.jspecify.annotations.NullMarked;
