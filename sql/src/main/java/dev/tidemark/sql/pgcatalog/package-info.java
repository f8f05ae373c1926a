/**
 * The part of {@code pg_catalog} and {@code information_schema} that psql and the drivers read. Tables are computed from
 * the {@link dev.tidemark.sql.catalog.Catalog} for each query. Views and functions are SQL text over those tables.
 */
@NullMarked
package dev.tidemark.sql.pgcatalog;

import org.jspecify.annotations.NullMarked;
