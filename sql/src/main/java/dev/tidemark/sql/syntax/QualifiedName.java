package dev.tidemark.sql.syntax;

import org.jspecify.annotations.Nullable;

/** The name of a relation or function. {@code schema} is null if the text omits it. */
public record QualifiedName(@Nullable String schema, String name, int position) {
    /** The only schema that holds users' objects. */
    public static final String PUBLIC_SCHEMA = "public";

    public static final String CATALOG_SCHEMA = "pg_catalog";

    /** Returns whether the name may refer to an object in {@code candidateSchema}, which must be on the search path. */
    public boolean canResolveIn(String candidateSchema) {
        return schema == null || schema.equals(candidateSchema);
    }

    @Override
    public String toString() {
        return schema == null ? name : schema + "." + name;
    }
}
