package dev.tidemark.sql.function;

import com.google.common.base.Splitter;
import com.google.common.base.Verify;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Overloads by name and their implementations by identifier. It is filled during class initialization and read-only afterwards. */
final class OverloadTable<T> {
    private final ListMultimap<String, Signature> signatures = ArrayListMultimap.create();
    private final Map<String, T> implementations = new HashMap<>();

    /** Adds the overload that {@code declaration} describes as a {@link Signature}. Its name may list aliases, separated by spaces. */
    void addOverload(String declaration, T implementation) {
        int open = declaration.indexOf('(');
        for (String name : Splitter.on(' ').split(declaration.substring(0, open))) {
            Signature signature = Signature.parseDeclaration(name + declaration.substring(open));
            signatures
                    .get(name)
                    .removeIf(earlier -> earlier.parameters().equals(signature.parameters())
                            && signature.identifier().contains("#2"));
            signatures.put(name, signature);
            Verify.verify(
                    implementations.put(signature.identifier(), implementation) == null,
                    "%s is declared twice",
                    signature.identifier());
        }
    }

    List<Signature> getSignatures(String name) {
        return signatures.get(name);
    }

    Signature getSignature(String identifier) {
        return signatures.values().stream()
                .filter(signature -> signature.identifier().equals(identifier))
                .findFirst()
                .orElseThrow();
    }

    T getImplementation(String identifier) {
        T implementation = implementations.get(identifier);
        if (implementation == null) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "function " + identifier + " does not exist");
        }
        return implementation;
    }
}
