package dev.tidemark.sql.function;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.io.Resources;
import dev.tidemark.core.SqlType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The functions and operators of PostgreSQL that are missing here. A call gets "not supported" instead of "does not exist".
 * The resource lists, separated by white space, names that have no overload here, and the missing overloads of other names.
 */
final class UnsupportedFunctions {
    private static final Set<String> NAMES = new HashSet<>();
    private static final ListMultimap<String, Signature> OVERLOADS = ArrayListMultimap.create();

    static {
        for (String entry :
                Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().split(readResource())) {
            if (entry.endsWith(")")) {
                Signature signature = Signature.parseDeclaration(entry + ":void");
                OVERLOADS.put(signature.name(), signature);
            } else {
                NAMES.add(entry);
            }
        }
    }

    private UnsupportedFunctions() {}

    static boolean isKnown(String name, List<SqlType> argumentTypes) {
        return NAMES.contains(name)
                || !OverloadResolver.selectOverloads(OVERLOADS.get(name), argumentTypes)
                        .isEmpty();
    }

    private static String readResource() {
        try {
            return Resources.toString(
                    Resources.getResource(UnsupportedFunctions.class, "unsupported-functions.txt"),
                    StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
