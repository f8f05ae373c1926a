/** Password authentication with SCRAM-SHA-256 (RFC 5802 and RFC 7677). The server stores verifiers, never passwords. */
@NullMarked
package dev.tidemark.gateway.auth;

import org.jspecify.annotations.NullMarked;
