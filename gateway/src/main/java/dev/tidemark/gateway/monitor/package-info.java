/** What operators see of a gateway: metrics, the activity of sessions on every gateway, and the system views. */
@NullMarked
package dev.tidemark.gateway.monitor;

import org.jspecify.annotations.NullMarked;
