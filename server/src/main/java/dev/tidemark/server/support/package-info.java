/** What all commands of the server share: errors for the operator, polling, and durable and private files. */
@NullMarked
package dev.tidemark.server.support;

import org.jspecify.annotations.NullMarked;
