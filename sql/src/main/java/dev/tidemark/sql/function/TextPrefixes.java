package dev.tidemark.sql.function;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Recognizes the predicates that require a text to start with a prefix, which an index can serve. */
public final class TextPrefixes {
    private static final String LIKE = "~~(text,text)";
    private static final String LIKE_PREFIX = "$like_prefix(text)";
    private static final String STARTS_WITH = "starts_with(text,text)";
    private static final Set<String> PREFIX_TESTS = Set.of(STARTS_WITH, "^@(text,text)");

    private TextPrefixes() {}

    static void defineAll(FunctionRegistry registry) {
        registry.define(LIKE_PREFIX + ":text", LikePatterns::extractPrefix);
    }

    /** Returns whether {@code expression} tests that its first argument starts with its second. Such a call never fails. */
    public static boolean isPrefixTest(Expression expression) {
        return expression instanceof Expression.Call call && PREFIX_TESTS.contains(call.function());
    }

    /** Returns a prefix test that {@code predicate} implies, or null. */
    public static Expression.@Nullable Call derivePrefixTest(Expression predicate) {
        if (!(predicate instanceof Expression.Call call && call.function().equals(LIKE))) {
            return isPrefixTest(predicate) ? (Expression.Call) predicate : null;
        }
        Expression prefix = Expressions.foldConstants(
                new Expression.Call(LIKE_PREFIX, List.of(call.arguments().getLast()), SqlType.TEXT));
        return prefix instanceof Expression.Constant(String text, SqlType _) && text.isEmpty()
                ? null
                : new Expression.Call(STARTS_WITH, List.of(call.arguments().getFirst(), prefix), SqlType.BOOLEAN);
    }
}
