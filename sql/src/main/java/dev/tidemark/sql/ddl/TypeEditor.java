package dev.tidemark.sql.ddl;

import com.google.common.base.Utf8;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.TypeDefinition;
import dev.tidemark.sql.catalog.UserTypes;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.SessionFunctions;
import dev.tidemark.sql.function.TypeFunctions;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.value.EnumValues;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates, alters and drops enums and domains. */
final class TypeEditor {
    /** A plan that converts text to an enum carries all of its labels. */
    private static final int MAX_LABEL_COUNT = 10_000;

    private final CatalogEditor catalog;
    private final Binder binder;

    TypeEditor(CatalogEditor catalog, Binder binder) {
        this.catalog = catalog;
        this.binder = binder;
    }

    /** {@code kind} is TYPE for any type, or DOMAIN. */
    static TypeDefinition getType(CatalogEditor catalog, QualifiedName name, Definition.ObjectKind kind) {
        TypeDefinition type = findType(catalog, name);
        if (type == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, describeMissingType(name));
        }
        if (kind == Definition.ObjectKind.DOMAIN && !(type instanceof TypeDefinition.Domain)) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a domain");
        }
        return type;
    }

    private static @Nullable TypeDefinition findType(CatalogEditor catalog, QualifiedName name) {
        return name.canResolveIn(QualifiedName.PUBLIC_SCHEMA)
                ? UserTypes.findByName(catalog.getTypes().values(), name.name())
                : null;
    }

    private static String describeMissingType(QualifiedName name) {
        return "type \"" + name + "\" does not exist";
    }

    void applyStatement(Definition.TypeChange change, StatementContext execution) {
        switch (change) {
            case Definition.CreateEnum create -> createEnum(create);
            case Definition.CreateDomain create -> createDomain(create, execution);
            case Definition.AddLabel add -> addLabel(add);
            case Definition.RenameType rename -> renameType(rename);
            case Definition.DropTypes drop -> dropTypes(drop);
        }
        Catalog changed = catalog.buildCatalog();
        catalog.getViews()
                .replaceAll((_, view) -> view.materialized()
                        ? view
                        : view.withStorage(refreshPlan(view.plan(), changed), view.fragments()));
    }

    private void createEnum(Definition.CreateEnum create) {
        int id = allocateId(create.name());
        Set<String> labels = new HashSet<>();
        for (String label : create.labels()) {
            checkLabel(label, labels.size());
            if (!labels.add(label)) {
                throw new SqlException(
                        SqlState.UNIQUE_VIOLATION, "enum label \"" + label + "\" is used more than once");
            }
        }
        putType(new TypeDefinition.Enumeration(id, create.name().name(), EnumValues.createValues(create.labels())));
    }

    private void createDomain(Definition.CreateDomain create, StatementContext execution) {
        int id = allocateId(create.name());
        String name = create.name().name();
        ColumnDefinition base =
                binder.resolveColumn(create.value().name(), create.value().type());
        ColumnChanges.checkStorable(name, base.type());
        Expression defaultValue = create.value().defaultValue() instanceof ExpressionNode node
                ? StoredLiterals.resolveLiterals(binder.bindDefault(node, base), execution)
                : base.findEffectiveDefault();
        if (defaultValue != null && Expressions.containsNode(defaultValue, SessionFunctions::isCall)) {
            throw SqlException.createUnsupported("nextval in the default of a domain");
        }
        TableDefinition scope = TableDefinition.create(0, name, TableKind.BASE, List.of(base), List.of(), "");
        String notNullName = create.value().notNull() ? name + "_not_null" : null;
        Map<String, TableDefinition.CheckConstraint> checks = new TreeMap<>();
        for (Definition.Constraint constraint : create.constraints()) {
            if (constraint instanceof Definition.NotNull notNull) {
                notNullName = notNull.name();
            } else if (constraint instanceof Definition.Check check) {
                String checkName = check.name() != null
                        ? check.name()
                        : CatalogEditor.generateName(name, List.of(), "check", checks::containsKey);
                Expression predicate =
                        StoredLiterals.resolveLiterals(binder.bindCheck(check.predicate(), scope), execution);
                if (checks.put(checkName, new TableDefinition.CheckConstraint(checkName, predicate)) != null) {
                    throw new SqlException(
                            SqlState.DUPLICATE_OBJECT,
                            "constraint \"" + checkName + "\" for domain \"" + name + "\" already exists");
                }
            }
        }
        TypeDefinition.Domain domain = new TypeDefinition.Domain(
                id, name, base.type(), base.domain(), notNullName, defaultValue, List.copyOf(checks.values()));
        if (domain.listLevels().size() + domain.listAllChecks().size() > Limits.MAX_TABLE_CONSTRAINT_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a domain can have at most " + Limits.MAX_TABLE_CONSTRAINT_COUNT + " levels and checks");
        }
        putType(domain);
    }

    private void addLabel(Definition.AddLabel add) {
        if (!(getType(catalog, add.name(), Definition.ObjectKind.TYPE) instanceof TypeDefinition.Enumeration type)) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, add.name() + " is not an enum");
        }
        List<String> labels = type.listLabels();
        if (labels.contains(add.label())) {
            catalog.reportConflict(
                    add.ifNotExists(), SqlState.DUPLICATE_OBJECT, "enum label \"" + add.label() + "\" already exists");
            return;
        }
        checkLabel(add.label(), labels.size());
        int index = add.adjacentLabel() == null ? labels.size() : labels.indexOf(add.adjacentLabel());
        if (index < 0) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "\"" + add.adjacentLabel() + "\" is not an existing enum label");
        }
        // Stored rows were derived from, or checked with, the earlier labels.
        checkNoStoredUse(
                node -> TypeFunctions.readsLabels(node, type.id()),
                true,
                "adding a label to type " + type.name(),
                "lists its labels or converts text to it");
        putType(new TypeDefinition.Enumeration(
                type.id(),
                type.name(),
                EnumValues.insertValue(type.values(), index + (add.isAfter() ? 1 : 0), add.label())));
    }

    private void renameType(Definition.RenameType rename) {
        if (!(getType(catalog, rename.name(), Definition.ObjectKind.TYPE) instanceof TypeDefinition.Enumeration type)) {
            throw SqlException.createUnsupported("renaming a domain");
        }
        checkNewName(rename.newName());
        List<ViewDefinition> views = listNamingViews(type);
        if (!views.isEmpty()) {
            // Its text must stay valid.
            throw SqlException.createUnsupported(
                    "renaming a type that view \"" + views.getFirst().name() + "\" names");
        }
        putType(new TypeDefinition.Enumeration(type.id(), rename.newName(), type.values()));
        Catalog changed = catalog.buildCatalog();
        for (TableDefinition table : listTables()) {
            TableDefinition retyped = table.withColumns(table.columns().stream()
                    .map(column -> column.withType(TypeFunctions.refreshType(column.type(), changed)))
                    .toList());
            catalog.putTable(StoredLiterals.mapExpressions(
                    retyped, expression -> TypeFunctions.refreshExpression(expression, changed)));
        }
    }

    private void dropTypes(Definition.DropTypes drop) {
        List<TypeDefinition> types = new ArrayList<>();
        for (QualifiedName name : drop.names()) {
            if (findType(catalog, name) == null) {
                catalog.reportConflict(drop.ifExists(), SqlState.UNDEFINED_OBJECT, describeMissingType(name));
            } else {
                types.add(getType(catalog, name, drop.kind()));
            }
        }
        types.forEach(type -> catalog.getTypes().remove(type.id()));
        types.forEach(type -> dropDependents(type, drop.cascade()));
    }

    private void dropDependents(TypeDefinition type, boolean cascade) {
        new ObjectDropper(catalog, binder).dropDependents(listNamingViews(type), "type " + type.name(), cascade);
        for (TypeDefinition other : List.copyOf(catalog.getTypes().values())) {
            if (other instanceof TypeDefinition.Domain domain
                    && hasType(domain.valueType(), domain.parent(), type)
                    && catalog.getTypes().remove(domain.id()) != null) {
                reportDependent(type, "type " + domain.name(), cascade);
                dropDependents(domain, true);
            }
        }
        for (TableDefinition table : listTables()) {
            for (ColumnDefinition column : table.columns()) {
                if (!column.hidden() && hasType(column.type(), column.domain(), type)) {
                    reportDependent(type, "column " + column.name() + " of table " + table.name(), cascade);
                    dropColumn(table.id(), column.name());
                }
            }
        }
        Predicate<Expression> hasType = node -> node.type().getUserTypeId() == type.id();
        if (findStoredUse(hasType, false) instanceof String user) {
            reportDependent(type, user, cascade);
            checkNoStoredUse(hasType, false, "dropping type " + type.name(), "has an expression of it");
        }
    }

    private void dropColumn(int tableId, String name) {
        TableEditor table = new TableEditor(
                catalog, binder, Objects.requireNonNull(catalog.getTables().get(tableId)));
        table.applyAlterations(List.of(new Definition.DropColumn(name, true, true)), StatementContext.EMPTY);
        if (table.getRewrite().isRequired()) {
            throw SqlException.createUnsupported("dropping the type of a column of a primary key");
        }
    }

    private static boolean hasType(SqlType valueType, TypeDefinition.@Nullable Domain domain, TypeDefinition type) {
        return valueType.getUserTypeId() == type.id() || (domain != null && domain.id() == type.id());
    }

    private void reportDependent(TypeDefinition type, String dependent, boolean cascade) {
        if (!cascade) {
            throw ObjectDropper.createDependencyError("type " + type.name(), List.of(dependent));
        }
        catalog.addNotice(SqlState.SUCCESSFUL_COMPLETION, "drop cascades to " + dependent);
    }

    private void checkNoStoredUse(Predicate<Expression> isUse, boolean includesViews, String action, String usage) {
        if (findStoredUse(isUse, includesViews) instanceof String user) {
            throw SqlException.createUnsupported(action + " while " + user + " " + usage)
                    .getError()
                    .withHint("Drop that definition first, and create it again afterwards.")
                    .toException();
        }
    }

    /** Describes a table, a domain or, if {@code includesViews}, a materialized view with a node that {@code isUse}. Returns null if there is none. */
    private @Nullable String findStoredUse(Predicate<Expression> isUse, boolean includesViews) {
        Predicate<Expression> hasUse = expression -> Expressions.containsNode(expression, isUse);
        for (TableDefinition table : listTables()) {
            if (listExpressions(table).anyMatch(hasUse)) {
                return "a default, check or index of table " + table.name();
            }
        }
        for (TypeDefinition type : catalog.getTypes().values()) {
            if (type instanceof TypeDefinition.Domain domain
                    && Stream.concat(
                                    Stream.ofNullable(domain.defaultValue()),
                                    domain.checks().stream().map(TableDefinition.CheckConstraint::predicate))
                            .anyMatch(hasUse)) {
                return "a default or check of domain " + domain.name();
            }
        }
        for (ViewDefinition view : catalog.getViews().values()) {
            if (includesViews
                    && view.materialized()
                    && Stream.concat(
                                    Stream.of(view.plan()),
                                    view.listFragments().stream().map(ViewFragment::rows))
                            .anyMatch(plan -> Plans.containsNode(
                                    plan,
                                    node -> Plans.listOwnExpressions(node).stream()
                                            .anyMatch(hasUse)))) {
                return "materialized view " + view.name();
            }
        }
        return null;
    }

    private static Stream<Expression> listExpressions(TableDefinition table) {
        Stream.Builder<Expression> expressions = Stream.builder();
        StoredLiterals.mapExpressions(table, expression -> {
            expressions.add(expression);
            return expression;
        });
        return expressions.build();
    }

    private List<TableDefinition> listTables() {
        return catalog.getTables().values().stream()
                .filter(table -> table.kind() == TableKind.BASE)
                .toList();
    }

    private List<ViewDefinition> listNamingViews(TypeDefinition type) {
        return catalog.getViews().values().stream()
                .filter(view -> view.schemaReferences() != null
                        && view.schemaReferences().typeIds().contains(type.id()))
                .toList();
    }

    private static Plan refreshPlan(Plan plan, Catalog changed) {
        return Plans.mapNode(
                plan,
                input -> refreshPlan(input, changed),
                expression -> TypeFunctions.refreshExpression(expression, changed));
    }

    /** Also reserves the OID of the array type. */
    private int allocateId(QualifiedName name) {
        CatalogEditor.checkSchema(name);
        checkNewName(name.name());
        if (catalog.getTypes().size() >= Limits.MAX_RELATION_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the catalog can have at most " + Limits.MAX_RELATION_COUNT + " types");
        }
        return catalog.allocateIds(2);
    }

    private void checkNewName(String name) {
        catalog.checkNoType(name);
        if (catalog.findRelation(name) instanceof CatalogEditor.NamedRelation relation
                && relation.kind() != Definition.ObjectKind.INDEX
                && relation.kind() != Definition.ObjectKind.SEQUENCE) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "type \"" + name + "\" already exists");
        }
    }

    private static void checkLabel(String label, int earlierCount) {
        if (Utf8.encodedLength(label) > Limits.MAX_NAME_BYTES) {
            throw new SqlException(
                    SqlState.INVALID_NAME,
                    "invalid enum label \"" + label + "\": it has more than " + Limits.MAX_NAME_BYTES + " bytes");
        }
        if (earlierCount >= MAX_LABEL_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "an enum can have at most " + MAX_LABEL_COUNT + " labels");
        }
    }

    private void putType(TypeDefinition type) {
        catalog.getTypes().put(type.id(), type);
    }
}
