package dev.tidemark.sql.statement;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.syntax.ParsedStatement;
import dev.tidemark.sql.syntax.SessionCommand;
import java.util.List;
import java.util.function.UnaryOperator;

/** Binds and optimizes statements. It is immutable, so any thread may call it. Equal inputs give equal plans. */
public final class Planner {
    /** Creates a planner. {@code passwordEncoder} turns a password into the verifier that the catalog stores. */
    public Planner(List<SystemObject> systemObjects, UnaryOperator<String> passwordEncoder) {}

    /** Plans {@code statement}. The types of parameters that are unknown in or missing from {@code declaredTypes} are inferred. */
    public PlannedStatement plan(ParsedStatement statement, Catalog catalog, List<SqlType> declaredTypes) {
        throw SqlException.createUnsupported("planning");
    }

    /** Returns the arguments of EXECUTE as expressions of {@code parameterTypes} that read no columns. */
    public List<Expression> bindArguments(SessionCommand.Execute execute, List<SqlType> parameterTypes) {
        throw SqlException.createUnsupported("planning");
    }
}
