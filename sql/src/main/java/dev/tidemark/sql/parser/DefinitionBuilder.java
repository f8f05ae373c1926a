package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.parser.SqlParser.AddColumnContext;
import dev.tidemark.sql.parser.SqlParser.AddConstraintContext;
import dev.tidemark.sql.parser.SqlParser.AlterSystemContext;
import dev.tidemark.sql.parser.SqlParser.AlterTableContext;
import dev.tidemark.sql.parser.SqlParser.AlterUserContext;
import dev.tidemark.sql.parser.SqlParser.AlterationContext;
import dev.tidemark.sql.parser.SqlParser.ColumnConstraintContext;
import dev.tidemark.sql.parser.SqlParser.ColumnDefinitionContext;
import dev.tidemark.sql.parser.SqlParser.CreateIndexContext;
import dev.tidemark.sql.parser.SqlParser.CreateTableAsContext;
import dev.tidemark.sql.parser.SqlParser.CreateTableContext;
import dev.tidemark.sql.parser.SqlParser.CreateUserContext;
import dev.tidemark.sql.parser.SqlParser.CreateViewContext;
import dev.tidemark.sql.parser.SqlParser.DefinitionContext;
import dev.tidemark.sql.parser.SqlParser.DropConstraintContext;
import dev.tidemark.sql.parser.SqlParser.DropContext;
import dev.tidemark.sql.parser.SqlParser.DropUserContext;
import dev.tidemark.sql.parser.SqlParser.QualifiedNameContext;
import dev.tidemark.sql.parser.SqlParser.RenameContext;
import dev.tidemark.sql.parser.SqlParser.SetDefaultContext;
import dev.tidemark.sql.parser.SqlParser.SetNotNullContext;
import dev.tidemark.sql.parser.SqlParser.SettingAssignmentContext;
import dev.tidemark.sql.parser.SqlParser.TableConstraintContext;
import dev.tidemark.sql.parser.SqlParser.TableElementContext;
import dev.tidemark.sql.parser.SqlParser.UserOptionContext;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.ParsedStatement;
import dev.tidemark.sql.syntax.SequenceOptions;
import dev.tidemark.sql.syntax.StatementKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Builds one statement that changes the catalog. */
final class DefinitionBuilder {
    private static final Pattern STORAGE_PARAMETER =
            Pattern.compile("fillfactor|parallel_workers|(toast[._]|(log_)?(auto)?vacuum_).+");

    private static final Map<String, SqlType> SERIAL_TYPES = Map.of(
            "smallserial",
            SqlType.INT2,
            "serial2",
            SqlType.INT2,
            "serial",
            SqlType.INT4,
            "serial4",
            SqlType.INT4,
            "bigserial",
            SqlType.INT8,
            "serial8",
            SqlType.INT8);

    private final QueryBuilder queries = new QueryBuilder();
    private final ExpressionBuilder expressions = queries.getExpressions();

    ParsedStatement buildStatement(DefinitionContext context) {
        return describeStatement(context, buildDefinition(context));
    }

    ParsedStatement describeStatement(ParserRuleContext context, Definition node) {
        String commandTag = switch (node) {
            case Definition.CreateTable _ -> "CREATE TABLE";
            case Definition.CreateTableAs create -> create.withData() ? "SELECT" : "CREATE TABLE AS";
            case Definition.CreateIndex _ -> "CREATE INDEX";
            case Definition.CreateView create -> create.materialized() ? "CREATE MATERIALIZED VIEW" : "CREATE VIEW";
            case Definition.Drop drop -> "DROP " + drop.kind().toString().toUpperCase(Locale.ROOT);
            case Definition.AlterTable _ -> "ALTER TABLE";
            case Definition.CreateSequence _ -> "CREATE SEQUENCE";
            case Definition.AlterSequence _ -> "ALTER SEQUENCE";
            case Definition.RenameRelation rename -> "ALTER " + rename.kind().name();
            case Definition.TruncateAndRestart _ -> "TRUNCATE TABLE";
            case Definition.CreatePublication _ -> "CREATE PUBLICATION";
            case Definition.AlterPublication _ -> "ALTER PUBLICATION";
            case Definition.DropPublications _ -> "DROP PUBLICATION";
            case Definition.TypeChange change -> TypeStatementBuilder.getCommandTag(change);
            case Definition.Comment _ -> "COMMENT";
            case Definition.CreateUser _ -> "CREATE ROLE";
            case Definition.AlterUser _ -> "ALTER ROLE";
            case Definition.DropUser _ -> "DROP ROLE";
            case Definition.GrantPrivileges grant -> grant.isGranted() ? "GRANT" : "REVOKE";
            case Definition.GrantRoles grant -> grant.isGranted() ? "GRANT ROLE" : "REVOKE ROLE";
            case Definition.SetSettingDefault set -> set.userName() == null ? "ALTER SYSTEM" : "ALTER ROLE";
        };
        if (expressions.getParameterCount() > 0) {
            throw new SqlException(
                    SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + expressions.getParameterCount());
        }
        return new ParsedStatement(
                Tokens.getSourceText(context.getStart(), context.getStop()), node, StatementKind.DDL, commandTag, 0);
    }

    private Definition buildDefinition(DefinitionContext context) {
        return switch (context) {
            case CreateTableContext create -> buildCreateTable(create);
            case CreateTableAsContext create ->
                new Definition.CreateTableAs(
                        Tokens.getQualifiedName(create.qualifiedName()),
                        create.ifNotExists() != null,
                        Tokens.getNames(create.nameList()),
                        queries.buildQuery(create.query()),
                        create.NO() == null);
            case CreateIndexContext create -> buildCreateIndex(create);
            case CreateViewContext create -> buildCreateView(create);
            case DropContext drop ->
                new Definition.Drop(
                        getObjectKind(drop),
                        drop.qualifiedName().stream()
                                .map(Tokens::getQualifiedName)
                                .toList(),
                        drop.ifExists() != null,
                        drop.CASCADE() != null);
            case AlterTableContext alter ->
                new Definition.AlterTable(
                        Tokens.getQualifiedName(alter.qualifiedName()),
                        alter.ifExists() != null,
                        alter.alteration().stream().map(this::buildAlteration).toList());
            case SqlParser.PublicationDefinitionContext definition ->
                PublicationBuilder.buildStatement(definition.publicationStatement());
            case SqlParser.TypeDefinitionContext definition ->
                TypeStatementBuilder.buildStatement(definition.typeStatement(), this);
            case SqlParser.CommentContext comment -> TypeStatementBuilder.buildComment(comment);
            case SqlParser.CreateSequenceContext create ->
                new Definition.CreateSequence(
                        Tokens.getQualifiedName(create.qualifiedName()),
                        create.ifNotExists() != null,
                        SequenceBuilder.buildOptions(create.sequenceOption(), false));
            case SqlParser.AlterSequenceContext alter ->
                new Definition.AlterSequence(
                        Tokens.getQualifiedName(alter.qualifiedName()),
                        alter.ifExists() != null,
                        SequenceBuilder.buildOptions(alter.sequenceOption(), false));
            case SqlParser.RenameRelationContext rename ->
                new Definition.RenameRelation(
                        getObjectKind(rename),
                        Tokens.getQualifiedName(rename.qualifiedName()),
                        rename.ifExists() != null,
                        Tokens.getName(rename.identifier()));
            case SqlParser.GrantPrivilegesContext grant -> GrantBuilder.buildPrivilegeGrant(grant);
            case SqlParser.GrantRolesContext grant -> GrantBuilder.buildRoleGrant(grant);
            case CreateUserContext create ->
                new Definition.CreateUser(
                        Tokens.getName(create.identifier()),
                        buildUserOptions(create.userOption(), create.ROLE() != null));
            case AlterUserContext alter ->
                alter.userOption().isEmpty()
                        ? buildSettingDefault(
                                Tokens.getName(alter.identifier()), alter.settingAssignment(), alter.qualifiedName())
                        : new Definition.AlterUser(
                                Tokens.getName(alter.identifier()), buildUserOptions(alter.userOption(), false));
            case DropUserContext drop ->
                new Definition.DropUser(Tokens.getName(drop.identifier()), drop.ifExists() != null);
            case AlterSystemContext alter ->
                buildSettingDefault(null, alter.settingAssignment(), alter.qualifiedName());
            default -> throw Tokens.createSyntaxError("syntax error", context.getStart());
        };
    }

    static Definition.ObjectKind getObjectKind(ParserRuleContext context) {
        if (context.getToken(SqlLexer.TYPE, 0) != null) {
            return Definition.ObjectKind.TYPE;
        }
        if (context.getToken(SqlLexer.DOMAIN, 0) != null) {
            return Definition.ObjectKind.DOMAIN;
        }
        if (context.getToken(SqlLexer.PUBLICATION, 0) != null) {
            return Definition.ObjectKind.PUBLICATION;
        }
        if (context.getToken(SqlLexer.SCHEMA, 0) != null) {
            return Definition.ObjectKind.SCHEMA;
        }
        if (context.getToken(SqlLexer.SEQUENCE, 0) != null) {
            return Definition.ObjectKind.SEQUENCE;
        }
        if (context.getToken(SqlLexer.VIEW, 0) != null) {
            return context.getToken(SqlLexer.MATERIALIZED, 0) != null
                    ? Definition.ObjectKind.MATERIALIZED_VIEW
                    : Definition.ObjectKind.VIEW;
        }
        return context.getToken(SqlLexer.TABLE, 0) != null ? Definition.ObjectKind.TABLE : Definition.ObjectKind.INDEX;
    }

    private Definition buildCreateTable(CreateTableContext context) {
        List<Definition.ColumnSpecification> columns = new ArrayList<>();
        List<Definition.Constraint> constraints = new ArrayList<>();
        for (TableElementContext element : context.tableElement()) {
            if (element.tableConstraint() != null) {
                constraints.add(buildConstraint(element.tableConstraint()));
            } else {
                columns.add(buildColumn(element.columnDefinition(), constraints));
            }
        }
        return new Definition.CreateTable(
                Tokens.getQualifiedName(context.qualifiedName()), context.ifNotExists() != null, columns, constraints);
    }

    /** Adds the column's key, check and named NOT NULL constraints to {@code constraints}. */
    private Definition.ColumnSpecification buildColumn(
            ColumnDefinitionContext context, List<Definition.Constraint> constraints) {
        return buildColumn(
                Tokens.getName(context.identifier()), context.typeName(), context.columnConstraint(), constraints);
    }

    Definition.ColumnSpecification buildColumn(
            String name,
            SqlParser.TypeNameContext typeName,
            List<ColumnConstraintContext> clauses,
            List<Definition.Constraint> constraints) {
        SqlType serialType = typeName.array != null || typeName.simpleType() == null
                ? null
                : SERIAL_TYPES.get(TypeBuilder.getTypeName(typeName.simpleType()));
        Definition.Identity identity = serialType == null ? null : Definition.Identity.SERIAL;
        Set<Boolean> notNullDeclarations = new HashSet<>();
        ExpressionNode defaultValue = null;
        ExpressionNode generation = null;
        for (ColumnConstraintContext constraint : clauses) {
            String constraintName = Tokens.findName(constraint.identifier());
            if (constraint.NULL() != null) {
                notNullDeclarations.add(constraint.NOT() != null);
                if (constraint.NOT() != null && constraintName != null) {
                    constraints.add(new Definition.NotNull(constraintName, name));
                }
            } else if (constraint.CHECK() != null) {
                constraints.add(
                        new Definition.Check(constraintName, expressions.buildExpression(constraint.expression())));
            } else if (constraint.reference() != null) {
                constraints.add(
                        ReferenceBuilder.buildReference(constraintName, List.of(name), constraint.reference(), true));
            } else if (constraint.PRIMARY() != null || constraint.UNIQUE() != null) {
                constraints.add(new Definition.Key(constraintName, constraint.PRIMARY() != null, List.of(name)));
            } else if (defaultValue != null || identity != null || generation != null) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, "multiple default values specified for column \"" + name + "\"");
            } else if (constraint.generation != null) {
                generation = expressions.buildExpression(constraint.generation);
            } else if (constraint.identity() != null) {
                identity = SequenceBuilder.buildIdentity(constraint.identity());
            } else {
                defaultValue = expressions.buildOperand(constraint.operand());
            }
        }
        if (identity != null) {
            notNullDeclarations.add(true);
        }
        if (notNullDeclarations.size() > 1) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, "conflicting NULL/NOT NULL declarations for column \"" + name + "\"");
        }
        SqlType type = serialType != null ? serialType : TypeBuilder.buildType(typeName);

        return new Definition.ColumnSpecification(
                name, type, notNullDeclarations.contains(true), defaultValue, identity, generation);
    }

    private Definition.Constraint buildConstraint(TableConstraintContext context) {
        String name = Tokens.findName(context.name);
        if (context.column != null) {
            return new Definition.NotNull(name, Tokens.getName(context.column));
        }
        if (context.reference() != null) {
            return ReferenceBuilder.buildReference(
                    name, Tokens.getNames(context.nameList()), context.reference(), context.VALID() == null);
        }
        return context.CHECK() != null
                ? new Definition.Check(name, expressions.buildExpression(context.expression()))
                : new Definition.Key(name, context.PRIMARY() != null, Tokens.getNames(context.nameList()));
    }

    private Definition buildCreateView(CreateViewContext create) {
        boolean materialized = create.MATERIALIZED() != null;
        if (!materialized && create.DATA() != null) {
            throw Tokens.createSyntaxError("syntax error", create.WITH().getSymbol());
        }
        Map<String, List<String>> options = Options.buildOptions(
                create.withOptions() == null ? List.of() : create.withOptions().option());
        boolean resultTable = materialized && Options.removeBoolean(options, "result_table", false);
        options.keySet()
                .removeIf(
                        name -> materialized && STORAGE_PARAMETER.matcher(name).matches());
        Options.checkEmpty(options, materialized ? "CREATE MATERIALIZED VIEW" : "CREATE VIEW");
        return new Definition.CreateView(
                Tokens.getQualifiedName(create.qualifiedName()),
                materialized,
                resultTable,
                create.REPLACE() != null,
                create.ifNotExists() != null,
                Tokens.getNames(create.nameList()),
                queries.buildQuery(create.query()),
                Tokens.getSourceText(create.query().getStart(), create.query().getStop()));
    }

    /** Directions, operator classes and storage parameters are dropped, because they affect no result. */
    static Definition.IndexKey buildIndexKey(SqlParser.IndexItemContext item, ExpressionBuilder expressions) {
        if (item.operatorClass != null
                && !item.operatorClass.getText().matches("(?i)(text|varchar|bpchar)_(pattern_)?ops")) {
            throw SqlException.createUnsupported("operator class \"" + item.operatorClass.getText() + "\"");
        }
        boolean descending = item.DESC() != null;
        return new Definition.IndexKey(
                Objects.requireNonNull(removeCollation(expressions.buildExpression(item.expression()))),
                descending,
                item.NULLS() != null ? item.FIRST() != null : descending);
    }

    private Definition buildCreateIndex(CreateIndexContext context) {

        String method = Tokens.findName(context.method);
        if (method != null && !method.equals("btree") && !method.equals("hash")) {
            throw SqlException.createUnsupported("index method \"" + method + "\"");
        }
        return new Definition.CreateIndex(
                Tokens.findName(context.name),
                Tokens.getQualifiedName(context.qualifiedName()),
                context.UNIQUE() != null,
                context.ifNotExists() != null,
                context.indexItem().stream()
                        .map(item -> buildIndexKey(item, expressions))
                        .toList(),
                Tokens.getNames(context.nameList()),
                context.where() == null
                        ? null
                        : expressions.buildExpression(context.where().expression()));
    }

    private Definition.Alteration buildAlteration(AlterationContext context) {
        return switch (context) {
            case AddConstraintContext add -> buildConstraint(add.tableConstraint());
            case AddColumnContext add -> {
                List<Definition.Constraint> constraints = new ArrayList<>();
                yield new Definition.AddColumn(
                        buildColumn(add.columnDefinition(), constraints), constraints, add.ifNotExists() != null);
            }
            case DropConstraintContext drop ->
                new Definition.DropConstraint(
                        Tokens.getName(drop.identifier()), drop.ifExists() != null, drop.CASCADE() != null);
            case SqlParser.ValidateConstraintContext validate ->
                new Definition.ValidateConstraint(Tokens.getName(validate.identifier()));
            case SqlParser.DropColumnContext drop ->
                new Definition.DropColumn(
                        Tokens.getName(drop.identifier()), drop.ifExists() != null, drop.CASCADE() != null);
            case SqlParser.SetTypeContext set ->
                new Definition.SetType(
                        Tokens.getName(set.identifier()),
                        TypeBuilder.buildType(set.typeName()),
                        removeCollation(expressions.buildOptional(set.expression())));
            case SqlParser.RestartIdentityContext restart ->
                new Definition.AlterIdentity(
                        Tokens.getName(restart.identifier()),
                        SequenceOptions.of(
                                SequenceOptions.Kind.RESTART, SequenceBuilder.parseNumber(restart.signedInteger())));
            case SqlParser.SetCacheContext set ->
                new Definition.AlterIdentity(
                        Tokens.getName(set.identifier()),
                        SequenceOptions.of(
                                SequenceOptions.Kind.CACHE, SequenceBuilder.parseNumber(set.signedInteger())));
            case SqlParser.AddIdentityContext add ->
                new Definition.AddIdentity(
                        Tokens.getName(add.identifier()), SequenceBuilder.buildIdentity(add.identity()));
            case SqlParser.DropIdentityContext drop ->
                new Definition.DropIdentity(Tokens.getName(drop.identifier()), drop.ifExists() != null);
            case SqlParser.RenameConstraintContext rename ->
                new Definition.RenameConstraint(Tokens.getName(rename.oldName), Tokens.getName(rename.newName));
            case SetDefaultContext set ->
                new Definition.SetDefault(
                        Tokens.getName(set.identifier()), expressions.buildOptional(set.expression()));
            case SetNotNullContext set ->
                new Definition.SetNotNull(Tokens.getName(set.identifier()), set.SET() != null);
            case SqlParser.SetReplicaIdentityContext set -> PublicationBuilder.buildReplicaIdentity(set);
            case RenameContext rename ->
                new Definition.Rename(Tokens.findName(rename.column), Tokens.getName(rename.newName));
            default -> throw Tokens.createSyntaxError("syntax error", context.getStart());
        };
    }

    private static @Nullable ExpressionNode removeCollation(@Nullable ExpressionNode node) {
        return node instanceof ExpressionNode.Collate collate ? collate.operand() : node;
    }

    /** As in PostgreSQL, CREATE ROLE gives neither privileges nor a login, unless its options do. */
    private static Definition.UserOptions buildUserOptions(List<UserOptionContext> options, boolean createsRole) {
        List<Boolean> logins = new ArrayList<>();
        List<UserDefinition.Role> roles = new ArrayList<>();
        List<@Nullable String> passwords = new ArrayList<>();
        List<Boolean> replications = new ArrayList<>();
        for (UserOptionContext option : options) {
            if (option.PASSWORD() != null) {
                passwords.add(
                        option.STRING() == null
                                ? null
                                : StringLiterals.decodeString(option.STRING().getSymbol()));
            } else if (option.READ() != null) {
                roles.add(option.ONLY() != null ? UserDefinition.Role.READ_ONLY : UserDefinition.Role.READ_WRITE);
            } else if (option.replication != null) {
                replications.add(option.REPLICATION() != null);
            } else if (option.login != null) {
                logins.add(option.LOGIN() != null);
            } else {
                roles.add(
                        option.RESTRICTED() != null
                                ? UserDefinition.Role.RESTRICTED
                                : UserDefinition.Role.ADMINISTRATOR);
            }
        }
        if (roles.size() > 1 || passwords.size() > 1 || replications.size() > 1 || logins.size() > 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
        }
        if (createsRole) {
            // The first element of each list counts, so these are defaults.
            roles.add(UserDefinition.Role.RESTRICTED);
            logins.add(false);
        }
        return new Definition.UserOptions(
                roles.isEmpty() ? null : roles.getFirst(),
                !passwords.isEmpty(),
                passwords.isEmpty() ? null : passwords.getFirst(),
                replications.isEmpty() ? null : replications.getFirst(),
                logins.isEmpty() ? null : logins.getFirst());
    }

    private static Definition buildSettingDefault(
            @Nullable String userName, @Nullable SettingAssignmentContext assignment, QualifiedNameContext resetName) {
        return assignment == null
                ? new Definition.SetSettingDefault(userName, SessionCommandBuilder.getSettingName(resetName), null)
                : new Definition.SetSettingDefault(
                        userName,
                        SessionCommandBuilder.getSettingName(assignment.qualifiedName()),
                        SessionCommandBuilder.getSettingValue(assignment));
    }
}
