package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.core.UserType;
import dev.tidemark.sql.parser.SqlParser.SimpleTypeContext;
import dev.tidemark.sql.parser.SqlParser.TypeNameContext;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.value.TypeNames;
import java.util.List;

/** Resolves the names of built-in types. Any other name yields a {@linkplain UserTypes#isReference reference}. */
final class TypeBuilder {
    private TypeBuilder() {}

    static SqlType buildType(TypeNameContext context) {
        if (context.intervalUnit() != null) {
            throw SqlException.createUnsupported("an interval type with a range of fields");
        }
        SqlType type = buildSimpleType(context.simpleType());
        return context.array == null ? type : type.toArrayType();
    }

    /** Before a string, {@code char} has no length, instead of the length 1. */
    static SqlType buildLiteralType(SimpleTypeContext context) {
        SqlType type = buildSimpleType(context);
        return context.typeModifiers() == null ? type.withoutModifiers() : type;
    }

    private static SqlType buildSimpleType(SimpleTypeContext context) {
        List<Integer> modifiers = context.typeModifiers() == null
                ? List.of()
                : context.typeModifiers().INTEGER().stream()
                        .map(number -> Tokens.parseSaturatedInt(number.getText()))
                        .toList();
        String name = getTypeName(context);
        QualifiedName qualified =
                context.qualifiedName() == null ? null : Tokens.getQualifiedName(context.qualifiedName());
        if (qualified == null
                || !qualified.canResolveIn(QualifiedName.PUBLIC_SCHEMA)
                || (qualified.schema() == null && TypeNames.isBuiltIn(name))) {
            return TypeNames.resolveType(name, modifiers);
        }
        // The binder looks it up, and refuses the modifier.
        return new SqlType(
                TypeKind.ENUM, modifiers.isEmpty() ? -1 : 0, 0, false, new UserType(0, qualified.name(), null));
    }

    static String getTypeName(SimpleTypeContext context) {
        if (context.qualifiedName() != null) {
            QualifiedName name = Tokens.getQualifiedName(context.qualifiedName());
            if (QualifiedName.PUBLIC_SCHEMA.equals(name.schema())) {
                return name.toString();
            }
            if (!name.canResolveIn(QualifiedName.CATALOG_SCHEMA)) {
                throw "information_schema".equals(name.schema())
                        ? SqlException.createUnsupported("type " + name)
                        : new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
            }
            boolean isKeyword =
                    name.schema() == null && context.qualifiedName().getStop().getType() != SqlLexer.QUOTED_IDENTIFIER;
            return !isKeyword && name.name().equals("char") ? "\"char\"" : name.name();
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
