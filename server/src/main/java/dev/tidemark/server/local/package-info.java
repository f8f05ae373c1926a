/**
 * A cluster whose nodes are processes on this machine. Its directory holds {@code conf/}, {@code logs/}, {@code run/} and
 * one data directory per node; the files in {@code conf/} are its whole definition.
 */
@NullMarked
package dev.tidemark.server.local;

import org.jspecify.annotations.NullMarked;
