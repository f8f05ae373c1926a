package dev.tidemark.sql.logical;

import dev.tidemark.sql.expression.Expression.Column;
import java.util.List;

/** A relation and some of its output columns, in the order that its consumer expects. */
public record Projection(Relation relation, List<Column> columns) {}
