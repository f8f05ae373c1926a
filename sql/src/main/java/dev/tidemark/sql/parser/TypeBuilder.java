package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.parser.SqlParser.SimpleTypeContext;
import dev.tidemark.sql.parser.SqlParser.TypeNameContext;
import dev.tidemark.sql.value.TypeNames;
import java.util.List;

/** Resolves type names. */
final class TypeBuilder {
    private TypeBuilder() {}

    static SqlType buildType(TypeNameContext context) {
        SqlType type = buildSimpleType(context.simpleType());
        return context.array == null ? type : type.toArrayType();
    }

    static SqlType buildSimpleType(SimpleTypeContext context) {
        List<Integer> modifiers = context.typeModifiers() == null
                ? List.of()
                : context.typeModifiers().INTEGER().stream()
                        .map(number -> Tokens.parseSaturatedInt(number.getText()))
                        .toList();
        return TypeNames.resolveType(getTypeName(context), modifiers);
    }

    static String getTypeName(SimpleTypeContext context) {
        if (context.qualifiedName() != null) {
            String name = Tokens.getQualifiedName(context.qualifiedName()).name();
            boolean isQuoted = context.qualifiedName().getStop().getType() == SqlLexer.QUOTED_IDENTIFIER;
            return isQuoted && name.equals("char") ? "\"char\"" : name;
        }
        if (context.DOUBLE() != null) {
            return "double precision";
        }
        if (context.VARYING() != null) {
            return "character varying";
        }
        return Tokens.getName(context) + (context.WITH() != null ? " with" : " without") + " time zone";
    }
}
