package dev.tidemark.sql.ddl;

import com.google.common.collect.Iterables;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.BindContext;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.binder.BoundQuery;
import dev.tidemark.sql.binder.BoundWrite;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.UserTypes;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.optimizer.Statistics;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.view.MaterializedViews;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Plans DDL. Names are resolved when a step is applied, so the result does not depend on a catalog version. */
public final class DdlPlanner {
    private final SystemCatalog systemCatalog;
    private final UnaryOperator<String> passwordEncoder;

    public DdlPlanner(SystemCatalog systemCatalog, UnaryOperator<String> passwordEncoder) {
        this.systemCatalog = systemCatalog;
        this.passwordEncoder = passwordEncoder;
    }

    public DdlPlan planDefinition(Definition definition) {
        DdlPlan ddl = planSteps(definition);
        return new DdlPlan(
                ddl.steps().stream().map(DdlPlanner::completeStep).toList(),
                ddl.settings(),
                ddl.administrative(),
                countMaxWrites(definition));
    }

    /** ALTER TABLE may run final checks of foreign keys, validate its rows, and validate each new foreign key. */
    private static int countMaxWrites(Definition definition) {
        return switch (definition) {
            case Definition.TruncateAndRestart truncate ->
                truncate.truncate().tables().size();
            case Definition.AlterTable alter ->
                2
                        + alter.alterations().stream()
                                .mapToInt(DdlPlanner::countForeignKeys)
                                .sum();
            default -> 1;
        };
    }

    private static int countForeignKeys(Definition.Alteration alteration) {
        return switch (alteration) {
            case Definition.Reference _, Definition.ValidateConstraint _ -> 1;
            case Definition.AddColumn add ->
                add.constraints().stream()
                        .mapToInt(DdlPlanner::countForeignKeys)
                        .sum();
            default -> 0;
        };
    }

    /** Adds what every change needs: stable names of sequences, resolved literals, and the storage of materialized views. */
    private static DdlStep completeStep(DdlStep step) {
        return (catalog, context) -> {
            DdlStep.Result result = step.apply(catalog, context);
            return result.catalog() == null
                    ? result
                    : new DdlStep.Result(
                            MaterializedViews.reconcileStorage(
                                    StoredLiterals.resolveLiterals(
                                            catalog,
                                            CommentEditor.removeStaleComments(
                                                    GrantEditor.removeStaleGrants(SequenceEditor.nameNewSequences(
                                                            catalog,
                                                            SequenceEditor.keepNames(catalog, result.catalog())))),
                                            context),
                                    context),
                            result.writes(),
                            result.notices(),
                            result.undo(),
                            result.writeCatalog(),
                            result.violationCounts());
        };
    }

    private DdlPlan planSteps(Definition definition) {
        return switch (definition) {
            case Definition.CreateTable create -> planStep((editor, context) -> createTable(editor, context, create));
            case Definition.CreateView create ->
                new DdlPlan(
                        List.of((catalog, execution) -> createStep(
                                        (editor, context) -> ViewEditor.createView(editor, context, create, execution))
                                .apply(catalog, execution)),
                        Map.of(),
                        false);
            case Definition.GrantPrivileges grant -> planStep((editor, _) -> GrantEditor.applyGrant(editor, grant));
            case Definition.TypeChange change ->
                new DdlPlan(
                        List.of((catalog, execution) -> createStep((editor, context) ->
                                        new TypeEditor(editor, new Binder(context)).applyStatement(change, execution))
                                .apply(catalog, execution)),
                        Map.of(),
                        false);
            case Definition.Comment comment -> planStep((editor, _) -> CommentEditor.setComment(editor, comment));
            case Definition.CreateSequence create ->
                planStep((editor, _) -> new SequenceEditor(editor).createSequence(create));
            case Definition.AlterSequence alter ->
                planStep((editor, _) -> new SequenceEditor(editor).alterSequence(alter));
            case Definition.RenameRelation rename
            when rename.kind() == Definition.ObjectKind.SEQUENCE ->
                planStep((editor, _) -> new SequenceEditor(editor).renameSequence(rename));
            case Definition.RenameRelation rename -> planStep((editor, _) -> Renames.renameIndex(editor, rename));
            case Definition.Drop drop
            when drop.kind() == Definition.ObjectKind.SEQUENCE ->
                planStep((editor, _) -> new SequenceEditor(editor).dropSequences(drop));
            case Definition.Drop drop ->
                planStep((editor, context) -> new ObjectDropper(editor, new Binder(context)).dropObjects(drop));
            case Definition.CreateTableAs create ->
                new DdlPlan(
                        List.of(
                                (catalog, _) -> createTableAs(catalog, create, false),
                                (catalog, _) -> createTableAs(catalog, create, true)),
                        Map.of(),
                        false);
            case Definition.CreateIndex create -> planCreateIndex(create);
            case Definition.AlterTable alter -> planAlterTable(alter);
            case Definition.TruncateAndRestart truncate ->
                new DdlPlan(List.of((catalog, _) -> truncateAndRestart(catalog, truncate.truncate())), Map.of(), false);
            case Definition.PublicationChange change ->
                planStep((editor, context) ->
                        new PublicationEditor(editor, context.getCatalog()).applyStatement(change));
            case Definition.Administration statement ->
                new DdlPlan(
                        List.of(createStep(
                                (editor, _) -> new UserEditor(editor).applyStatement(statement, passwordEncoder))),
                        statement instanceof Definition.SetSettingDefault set
                                ? Map.of(set.name(), Optional.ofNullable(set.value()))
                                : Map.of(),
                        true);
        };
    }

    private DdlPlan planStep(BiConsumer<CatalogEditor, BindContext> change) {
        return new DdlPlan(List.of(createStep(change)), Map.of(), false);
    }

    private DdlStep createStep(BiConsumer<CatalogEditor, BindContext> change) {
        return (catalog, _) -> {
            CatalogEditor editor = new CatalogEditor(catalog);
            change.accept(editor, createContext(catalog));
            return editor.buildResult(List.of());
        };
    }

    private BindContext createContext(Catalog catalog) {
        return new BindContext(catalog, systemCatalog, List.of());
    }

    private static void createTable(CatalogEditor editor, BindContext context, Definition.CreateTable create) {
        if (!editor.checkNewName(create.name(), create.ifNotExists())) {
            return;
        }
        List<Definition.Constraint> constraints = mergeEqualKeys(create.constraints());
        int primaryKeyIndex =
                Iterables.indexOf(constraints, constraint -> constraint instanceof Definition.Key key && key.primary());
        Definition.Key primaryKey = primaryKeyIndex < 0 ? null : (Definition.Key) constraints.remove(primaryKeyIndex);
        TableEditor table = TableEditor.createTable(
                editor, new Binder(context), create.name().name(), create.columns(), primaryKey);
        // A foreign key may reference a unique constraint of its own table, and has no rows to validate.
        constraints.sort(Comparator.comparing(Definition.Reference.class::isInstance));
        constraints.forEach(table::addConstraint);
        table.getTable().foreignKeys().forEach(key -> table.validateConstraint(key.name()));
        table.nameNotNullConstraints();
    }

    /** As in PostgreSQL, a UNIQUE constraint on the columns of the primary key or of an earlier one at most gives that its name. */
    private static List<Definition.Constraint> mergeEqualKeys(List<Definition.Constraint> constraints) {
        List<Definition.Constraint> merged = new ArrayList<>();
        for (Definition.Constraint constraint : constraints) {
            int index = Iterables.indexOf(
                    merged,
                    other -> other instanceof Definition.Key earlier
                            && constraint instanceof Definition.Key key
                            && earlier.columnNames().equals(key.columnNames())
                            && !(earlier.primary() && key.primary()));
            if (index >= 0
                    && merged.get(index) instanceof Definition.Key earlier
                    && constraint instanceof Definition.Key key) {
                Definition.Key kept = key.primary() ? key : earlier;
                Definition.Key other = key.primary() ? earlier : key;
                merged.set(
                        index,
                        new Definition.Key(
                                kept.name() != null ? kept.name() : other.name(), kept.primary(), kept.columnNames()));
            } else {
                merged.add(constraint);
            }
        }
        return merged;
    }

    /** The first step adds the pending table, and the last one gives it its name and rows. */
    private DdlStep.Result createTableAs(Catalog catalog, Definition.CreateTableAs create, boolean isLastStep) {
        CatalogEditor editor = new CatalogEditor(catalog);
        if (!editor.checkNewName(create.name(), create.ifNotExists())) {
            return editor.buildResult(List.of());
        }
        BindContext context = createContext(catalog);
        BoundQuery query = new Binder(context).bindDefinitionQuery(create.query(), create.columnNames());
        if (!context.getLockedQueries().listRows().isEmpty()) {
            throw SqlException.createUnsupported("a locking clause with CREATE TABLE AS");
        }
        List<Definition.ColumnSpecification> columns = IntStream.range(
                        0, query.names().size())
                .mapToObj(index -> new Definition.ColumnSpecification(
                        query.names().get(index), query.getDeclaredType(catalog, index), false, null, null, null))
                .toList();
        String name = create.name().name();
        TableDefinition template = TableEditor.createTable(
                        new CatalogEditor(catalog), new Binder(context), name, columns, null)
                .getTable()
                .withIdentity(PendingTables.NEW_TABLE_PREFIX + name, TableKind.SYSTEM);
        if (!isLastStep) {
            return PendingTables.addOnly(catalog, template);
        }
        TableDefinition pending = PendingTables.findOrAdd(editor, template);
        PendingTables.checkPresent(catalog, pending.id());
        editor.putTable(pending.withIdentity(name, TableKind.BASE));
        return editor.buildResult(
                create.withData() ? List.of(planFill(createContext(editor.buildCatalog()), create)) : List.of());
    }

    /** The plan runs once, so it gets the rewrites of an INSERT. It has no row counts, because each repetition of the step must plan the same write. */
    private static StatementPlan.Write planFill(BindContext context, Definition.CreateTableAs create) {
        BoundWrite write = new Binder(context)
                .bindWrite(new DataStatement.Insert(
                        DataStatement.Target.of(create.name()), List.of(), false, create.query(), null, null));
        return write.createPlan(new Optimizer(context.getPlanning(), Statistics.create(Map.of(), 0), write.tableId()));
    }

    private DdlStep.Result truncateAndRestart(Catalog catalog, DataStatement.Truncate truncate) {
        CatalogEditor editor = new CatalogEditor(catalog);
        BindContext context = createContext(catalog);
        Binder binder = new Binder(context);
        List<StatementPlan.Write> writes = binder.planTruncate(truncate);
        writes.forEach(write -> new SequenceEditor(editor).restartSequences(catalog.getTable(write.tableId())));
        return editor.buildResult(writes);
    }

    private DdlPlan planCreateIndex(Definition.CreateIndex create) {
        DdlPlan onTable = planTableChange(
                create.table(), false, create.unique(), (table, context) -> table.createIndex(create, context));
        if (create.unique()) {
            return onTable;
        }
        DdlStep step = (catalog, context) ->
                RelationNames.findView(catalog, create.table()) instanceof ViewDefinition view && view.materialized()
                        ? createStep((editor, _) -> ViewEditor.createIndex(editor, view, create))
                                .apply(catalog, context)
                        : onTable.steps().getFirst().apply(catalog, context);
        return new DdlPlan(List.of(step), Map.of(), false);
    }

    private DdlPlan planAlterTable(Definition.AlterTable alter) {
        DdlPlan onTable = planTableChange(
                alter.name(),
                alter.ifExists(),
                alter.alterations().stream().anyMatch(DdlPlanner::mayNeedPendingTables),
                (table, context) -> table.applyAlterations(alter.alterations(), context));
        if (!(alter.alterations().getFirst() instanceof Definition.Rename
                || alter.alterations().getFirst() instanceof Definition.SetDefault)) {
            return onTable;
        }
        // PostgreSQL accepts these two for other relations too.
        List<DdlStep> steps = new ArrayList<>(onTable.steps());
        steps.set(0, (catalog, context) -> {
            if (new CatalogEditor(catalog).findRelation(alter.name().name())
                            instanceof CatalogEditor.NamedRelation relation
                    && relation.kind() != Definition.ObjectKind.TABLE) {
                throw SqlException.createUnsupported("ALTER TABLE on " + relation.kind() + " \"" + alter.name() + "\"");
            }
            return onTable.steps().getFirst().apply(catalog, context);
        });
        return new DdlPlan(steps, Map.of(), false);
    }

    private static boolean mayNeedPendingTables(Definition.Alteration alteration) {
        return switch (alteration) {
            case Definition.Key _, Definition.SetType _, Definition.DropConstraint _, Definition.DropColumn _ -> true;
            case Definition.AddColumn add ->
                add.column().identity() != null
                        || UserTypes.isReference(add.column().type())
                        || add.column().generation() != null
                        || (add.column().defaultValue() != null
                                && !(add.column().defaultValue() instanceof ExpressionNode.Literal))
                        || add.constraints().stream().anyMatch(DdlPlanner::mayNeedPendingTables);
            default -> false;
        };
    }

    private DdlPlan planTableChange(
            QualifiedName name,
            boolean ifExists,
            boolean hasTwoSteps,
            BiConsumer<TableEditor, StatementContext> change) {
        DdlStep lastStep = (catalog, context) ->
                changeTable(catalog, name, ifExists, table -> change.accept(table, context), true);
        if (!hasTwoSteps) {
            return new DdlPlan(List.of(lastStep), Map.of(), false);
        }
        return new DdlPlan(
                List.of(
                        (catalog, context) ->
                                changeTable(catalog, name, ifExists, table -> change.accept(table, context), false),
                        lastStep),
                Map.of(),
                false);
    }

    /** An earlier step tries the whole change, but keeps only the tables that the last one fills. */
    private DdlStep.Result changeTable(
            Catalog catalog, QualifiedName name, boolean ifExists, Consumer<TableEditor> change, boolean isLastStep) {
        CatalogEditor editor = new CatalogEditor(catalog);
        if (RelationNames.findView(catalog, name) instanceof ViewDefinition view && view.materialized()) {
            throw SqlException.createUnsupported("ALTER TABLE or a unique index on a materialized view");
        }
        if (ifExists && editor.findRelation(name.name()) == null) {
            editor.reportConflict(true, SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
            return editor.buildResult(List.of());
        }
        TableEditor table =
                new TableEditor(editor, new Binder(createContext(catalog)), RelationNames.getTable(catalog, name));
        change.accept(table);
        if (table.getRewrite().isRequired()) {
            TableReplacement replacement = new TableReplacement(
                    catalog,
                    editor,
                    table.getRewrite(),
                    editor.buildCatalog().getTable(table.getTable().id()),
                    systemCatalog);
            return isLastStep ? replacement.replaceTable(table.getValidation()) : replacement.addPendingTables();
        }
        TableDefinition.UniqueConstraint unique = table.getValidation().findUniqueConstraint(table.getTable());
        if (!isLastStep) {
            return unique == null
                    ? new DdlStep.Result(new CatalogEditor(catalog).buildCatalog(), List.of(), List.of(), null)
                    : PendingTables.addOnly(catalog, editor.buildCatalog().getTable(unique.keyTableId()));
        }
        if (unique != null) {
            PendingTables.checkPresent(catalog, unique.keyTableId());
        }
        return editor.buildResult(table.getValidation().planWrites(table.getTable(), catalog))
                .withWriteCatalog(catalog)
                .withViolationCounts(table.getValidation().planOrphanCounts(table.getTable(), catalog));
    }
}
