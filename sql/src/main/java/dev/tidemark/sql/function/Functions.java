package dev.tidemark.sql.function;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import java.util.List;

/** Resolves names and operands to typed expressions. */
public final class Functions {
    public static final Functions BUILT_IN = new Functions(Catalog.INITIAL, (_, _) -> {});

    public Functions(Catalog catalog, ParameterTyper parameterTyper) {}

    public static boolean isAggregate(String name) {
        throw SqlException.createUnsupported(name);
    }

    public static boolean isSetReturning(String name) {
        throw SqlException.createUnsupported(name);
    }

    public Expression resolveFunction(String name, List<Expression> arguments) {
        throw SqlException.createUnsupported(name);
    }

    public Expression resolveOperator(String name, Expression left, Expression right) {
        throw SqlException.createUnsupported(name);
    }

    public Expression resolvePrefixOperator(String name, Expression operand) {
        throw SqlException.createUnsupported(name);
    }

    public Expression resolveComparison(ComparisonOperator operator, Expression left, Expression right) {
        throw SqlException.createUnsupported("comparison");
    }

    public Expression resolveQuantifiedOperator(String name, Expression left, Expression array, boolean isAll) {
        throw SqlException.createUnsupported(name);
    }

    public Expression resolveInList(Expression left, List<Expression> elements) {
        throw SqlException.createUnsupported("IN");
    }

    public Expression resolveSubscript(Expression container, Expression index) {
        throw SqlException.createUnsupported("subscript");
    }

    public ResolvedCall resolveAggregate(String name, List<Expression> arguments) {
        throw SqlException.createUnsupported(name);
    }

    public ResolvedCall resolveSetFunction(String name, List<Expression> arguments) {
        throw SqlException.createUnsupported(name);
    }

    public Expression castExpression(Expression operand, SqlType type, CastContext context) {
        throw SqlException.createUnsupported("cast");
    }

    public static boolean canCast(SqlType source, SqlType target, CastContext context) {
        throw SqlException.createUnsupported("cast");
    }

    public static SqlType findCommonType(String construct, List<SqlType> types) {
        throw SqlException.createUnsupported(construct);
    }
}
