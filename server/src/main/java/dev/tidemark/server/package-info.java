/**
 * The {@code tidemark} program. {@code config} reads settings, {@code node} assembles one process from the roles, {@code
 * local} runs a cluster on one machine, {@code admin} holds the operator's commands and {@code security} creates
 * credentials.
 */
@NullMarked
package dev.tidemark.server;

import org.jspecify.annotations.NullMarked;
