package dev.tidemark.sql.function;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes the predicates that require a text to start with a prefix, which an index can serve. */
public final class TextPrefixes {
    private static final String LIKE = "~~(text,text)";
    private static final String LIKE_PREFIX = "$like_prefix(text)";

    private TextPrefixes() {}

    static void defineAll(FunctionRegistry registry) {
        registry.define(LIKE_PREFIX + ":text", LikePatterns::extractPrefix);
    }

    /** Returns a prefix test that {@code predicate} implies, or null. */
    public static Expression.@Nullable Call derivePrefixTest(Expression predicate) {
        if (!(predicate instanceof Expression.Call call && call.function().equals(LIKE))) {
            return Expressions.isPrefixTest(predicate) ? (Expression.Call) predicate : null;
        }
        Expression prefix = ConstantFolder.foldConstants(
                new Expression.Call(LIKE_PREFIX, List.of(call.arguments().getLast()), SqlType.TEXT));
        return prefix instanceof Expression.Constant(String text, SqlType _) && text.isEmpty()
                ? null
                : new Expression.Call(
                        Expressions.STARTS_WITH, List.of(call.arguments().getFirst(), prefix), SqlType.BOOLEAN);
    }
}
