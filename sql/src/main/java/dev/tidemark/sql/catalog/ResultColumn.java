package dev.tidemark.sql.catalog;

import dev.tidemark.core.SqlType;

/** The name and type of one column of a result or of a system relation. */
public record ResultColumn(String name, SqlType type) {}
