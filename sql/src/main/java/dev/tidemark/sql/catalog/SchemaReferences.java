package dev.tidemark.sql.catalog;

import java.util.Set;

/**
 * The parts of other relations' definitions that a view's plan has as constants, and that therefore must not change while it exists.
 *
 * @param wholeRowTableIds the tables whose lists of columns it has, through a whole-row reference
 * @param regclassIds the relations whose names it has, through a {@code regclass} literal
 */
public record SchemaReferences(Set<Integer> wholeRowTableIds, Set<Integer> regclassIds) {}
