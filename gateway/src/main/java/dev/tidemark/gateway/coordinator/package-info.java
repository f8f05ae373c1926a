/**
 * Assembles a gateway's access to the cluster, for sessions, view maintenance, backups and upgrades, and commits the system's own writes.
 * Any thread may call a {@link dev.tidemark.gateway.coordinator.Coordinator}. It keeps no durable state.
 */
@NullMarked
package dev.tidemark.gateway.coordinator;

import org.jspecify.annotations.NullMarked;
