package dev.tidemark.sql.parser;

import com.google.common.base.Strings;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.syntax.Definition;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;

/** Builds the statements that define enums and domains, and COMMENT ON. */
final class TypeStatementBuilder {
    private TypeStatementBuilder() {}

    static Definition.TypeChange buildStatement(SqlParser.TypeStatementContext context, DefinitionBuilder definitions) {
        return switch (context) {
            case SqlParser.CreateEnumContext create ->
                new Definition.CreateEnum(
                        Tokens.getQualifiedName(create.qualifiedName()),
                        create.STRING().stream()
                                .map(TypeStatementBuilder::decodeString)
                                .toList());
            case SqlParser.CreateDomainContext create -> buildDomain(create, definitions);
            case SqlParser.AddLabelContext add ->
                new Definition.AddLabel(
                        Tokens.getQualifiedName(add.qualifiedName()),
                        decodeString(add.STRING(0)),
                        add.ifNotExists() != null,
                        add.STRING(1) == null ? null : decodeString(add.STRING(1)),
                        add.AFTER() != null);
            case SqlParser.RenameTypeContext rename ->
                new Definition.RenameType(
                        Tokens.getQualifiedName(rename.qualifiedName()), Tokens.getName(rename.identifier()));
            case SqlParser.DropTypesContext drop ->
                new Definition.DropTypes(
                        DefinitionBuilder.getObjectKind(drop),
                        drop.qualifiedName().stream()
                                .map(Tokens::getQualifiedName)
                                .toList(),
                        drop.ifExists() != null,
                        drop.CASCADE() != null);
            default -> throw Tokens.createSyntaxError("syntax error", context.getStart());
        };
    }

    static String getCommandTag(Definition.TypeChange change) {
        return switch (change) {
            case Definition.CreateEnum _ -> "CREATE TYPE";
            case Definition.CreateDomain _ -> "CREATE DOMAIN";
            case Definition.AddLabel _, Definition.RenameType _ -> "ALTER TYPE";
            case Definition.DropTypes drop -> "DROP " + drop.kind().name();
        };
    }

    private static Definition.TypeChange buildDomain(
            SqlParser.CreateDomainContext context, DefinitionBuilder definitions) {
        List<Definition.Constraint> constraints = new ArrayList<>();
        Definition.ColumnSpecification value =
                definitions.buildColumn("value", context.typeName(), context.columnConstraint(), constraints);
        if (value.identity() != null
                || value.generation() != null
                || !constraints.stream()
                        .allMatch(constraint ->
                                constraint instanceof Definition.Check || constraint instanceof Definition.NotNull)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "a domain can have only NOT NULL, DEFAULT and CHECK");
        }
        return new Definition.CreateDomain(Tokens.getQualifiedName(context.qualifiedName()), value, constraints);
    }

    static Definition.Comment buildComment(SqlParser.CommentContext context) {
        String text = context.STRING() == null ? null : Strings.emptyToNull(decodeString(context.STRING()));
        if (context.COLUMN() == null) {
            return new Definition.Comment(
                    context.CONSTRAINT() != null && context.DOMAIN() == null
                            ? null
                            : DefinitionBuilder.getObjectKind(context),
                    Tokens.getQualifiedName(context.qualifiedName()),
                    null,
                    Tokens.findName(context.identifier()),
                    text);
        }
        List<String> parts = Tokens.getNames(context.qualifiedName().identifier());
        Token start = context.qualifiedName().getStart();
        if (parts.size() == 1) {
            throw Tokens.createSyntaxError("column name must be qualified", start);
        }
        return new Definition.Comment(
                null,
                Tokens.createQualifiedName(parts.subList(0, parts.size() - 1), start),
                parts.getLast(),
                null,
                text);
    }

    private static String decodeString(TerminalNode literal) {
        return StringLiterals.decodeString(literal.getSymbol());
    }
}
