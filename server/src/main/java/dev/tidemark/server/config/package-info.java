/** The settings of a node: their names and defaults, the file format and validation. */
@NullMarked
package dev.tidemark.server.config;

import org.jspecify.annotations.NullMarked;
