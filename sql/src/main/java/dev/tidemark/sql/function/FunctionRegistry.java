package dev.tidemark.sql.function;

import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The scalar functions and operators. Each {@code define} method takes a {@link Signature} declaration and a body that
 * receives values in their Java representation. Unless its name says otherwise, a NULL argument yields NULL.
 */
public final class FunctionRegistry {
    private static final FunctionRegistry INSTANCE = createRegistry();

    private final OverloadTable<CallCompiler> overloads = new OverloadTable<>();

    /** Compiles one call, and may specialize on its argument types. */
    @FunctionalInterface
    interface CallCompiler {
        Evaluator compileCall(Expression.Call call, Evaluator[] arguments);
    }

    /** A body of one argument. */
    @FunctionalInterface
    interface Unary<A> {
        @Nullable
        Object apply(A first);
    }

    /** A body of two arguments. */
    @FunctionalInterface
    interface Binary<A, B> {
        @Nullable
        Object apply(A first, B second);
    }

    /** A body of three arguments. */
    @FunctionalInterface
    interface Ternary<A, B, C> {
        @Nullable
        Object apply(A first, B second, C third);
    }

    /** A body of any number of arguments. */
    @FunctionalInterface
    interface Variadic {
        @Nullable
        Object apply(Arguments arguments);
    }

    private FunctionRegistry() {}

    private static FunctionRegistry createRegistry() {
        FunctionRegistry registry = new FunctionRegistry();
        IntegerFunctions.defineAll(registry);
        FloatFunctions.defineAll(registry);
        NumericFunctions.defineAll(registry);
        BucketFunctions.defineAll(registry);
        StringFunctions.defineAll(registry);
        BinaryFunctions.defineAll(registry);
        PatternFunctions.defineAll(registry);
        TextPrefixes.defineAll(registry);
        DateTimeFunctions.defineAll(registry);
        TemporalBounds.defineAll(registry);
        PeriodFunctions.defineAll(registry);
        TextHashes.defineAll(registry);
        JsonFunctions.defineAll(registry);
        ArrayFunctions.defineAll(registry);
        StatisticsFunctions.defineAll(registry);
        SystemFunctions.defineAll(registry);
        return registry;
    }

    public static Evaluator compileCall(Expression.Call call, Evaluator[] arguments) {
        return Casts.isCast(call)
                ? Casts.compileCast(call, arguments)
                : INSTANCE.overloads.getImplementation(call.function()).compileCall(call, arguments);
    }

    static List<Signature> getSignatures(String name) {
        return INSTANCE.overloads.getSignatures(name);
    }

    void defineCompiler(String declaration, CallCompiler compiler) {
        overloads.addOverload(declaration, compiler);
    }

    void defineConstant(String declaration, @Nullable Object value) {
        defineCompiler(declaration, (_, _) -> (_, _) -> value);
    }

    /** Defines a function that returns its first argument. */
    void defineIdentity(String declaration) {
        defineCompiler(declaration, (_, arguments) -> arguments[0]);
    }

    @SuppressWarnings("unchecked")
    <A> void define(String declaration, Unary<A> body) {
        defineCompiler(declaration, (_, arguments) -> {
            Evaluator first = arguments[0];
            return (row, context) -> {
                Object value = first.evaluate(row, context);
                return value == null ? null : body.apply((A) value);
            };
        });
    }

    @SuppressWarnings("unchecked")
    <A, B> void define(String declaration, Binary<A, B> body) {
        defineCompiler(declaration, (_, arguments) -> {
            Evaluator first = arguments[0];
            Evaluator second = arguments[1];
            return (row, context) -> {
                Object left = first.evaluate(row, context);
                Object right = second.evaluate(row, context);
                return left == null || right == null ? null : body.apply((A) left, (B) right);
            };
        });
    }

    <A, B, C> void define(String declaration, Ternary<A, B, C> body) {
        defineVariadic(
                declaration,
                arguments -> body.apply(arguments.getValue(0), arguments.getValue(1), arguments.getValue(2)));
    }

    void defineVariadic(String declaration, Variadic body) {
        defineNullable(declaration, arguments -> arguments.containsNull() ? null : body.apply(arguments));
    }

    /** Defines a function whose body also receives NULL arguments. */
    void defineNullable(String declaration, Variadic body) {
        defineCompiler(
                declaration,
                (call, arguments) -> (row, context) ->
                        body.apply(new Arguments(ExpressionCompiler.evaluateAll(arguments, row, context), call)));
    }

    /**
     * Defines one overload per count of optional parameters. The body finds an omitted one by {@link Arguments#getOrDefault}.
     *
     * @param declaration a declaration with {@code %s} at the position of {@code optionalTypes}
     */
    void defineWithOptional(String declaration, List<String> optionalTypes, Variadic body) {
        for (int count = 0; count <= optionalTypes.size(); count++) {
            defineVariadic(
                    declaration.formatted(optionalTypes.stream()
                            .limit(count)
                            .map(type -> "," + type)
                            .collect(Collectors.joining())),
                    body);
        }
    }
}
