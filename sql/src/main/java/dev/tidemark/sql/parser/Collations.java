package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlException;
import dev.tidemark.sql.parser.SqlParser.CallContext;
import dev.tidemark.sql.parser.SqlParser.CollateContext;
import java.util.Set;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;

/** Accepts a COLLATE clause only where ignoring it changes no result. */
final class Collations {
    private static final Set<String> DEFAULT_COLLATIONS = Set.of("default", "pg_c_utf8");

    /** These also sort by code point, but know the case of ASCII letters only. */
    private static final Set<String> ASCII_COLLATIONS = Set.of("C", "POSIX", "ucs_basic");

    private static final Pattern CASE_FUNCTION = Pattern.compile("lower|upper|initcap|regexp_.*");

    private Collations() {}

    static void checkCollation(CollateContext context) {
        String name = Tokens.getQualifiedName(context.qualifiedName()).name();
        if (DEFAULT_COLLATIONS.contains(name)) {
            return;
        }
        if (!ASCII_COLLATIONS.contains(name)) {
            throw SqlException.createUnsupported("collation \"" + name + "\"");
        }
        for (ParserRuleContext parent = context.getParent(); parent != null; parent = parent.getParent()) {
            if (dependsOnLetterCase(parent)) {
                throw SqlException.createUnsupported(
                        "collation \"" + name + "\" in a case conversion or regular expression");
            }
        }
    }

    private static boolean dependsOnLetterCase(ParserRuleContext context) {
        return switch (context) {
            case CallContext call ->
                CASE_FUNCTION
                        .matcher(Tokens.getFunctionName(call.functionName()).name())
                        .matches();
            case SqlParser.LikeContext like -> like.ILIKE() != null;
            case SqlParser.BinaryContext binary -> binary.operator.getText().matches("!?(~|~~?\\*)");
            default -> false;
        };
    }
}
