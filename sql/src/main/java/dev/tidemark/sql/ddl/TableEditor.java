package dev.tidemark.sql.ddl;

import com.google.common.collect.Iterables;
import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.binder.Guards;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.CommentTarget;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.SchemaReferences;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.function.ObjectIds;
import dev.tidemark.sql.function.SessionFunctions;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.ExpressionNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Changes the columns, constraints and indexes of one table, and collects what its existing rows must be checked for. */
final class TableEditor {

    private static final int MAX_KEY_COLUMN_COUNT = 32;
    private static final String PRIMARY_KEY_SUFFIX = "pkey";

    private final CatalogEditor catalog;
    private final Binder binder;
    private final RowValidation validation;
    private final TableRewrite rewrite;
    private TableDefinition table;

    TableEditor(CatalogEditor catalog, Binder binder, TableDefinition table) {
        this.catalog = catalog;
        this.binder = binder;
        this.table = table;
        this.validation = new RowValidation(table);
        this.rewrite = new TableRewrite(table);
    }

    /** Adds an empty table with {@code columns}. Its primary key is {@code primaryKey}, or else a hidden row id. */
    static TableEditor createTable(
            CatalogEditor catalog,
            Binder binder,
            String name,
            List<Definition.ColumnSpecification> columns,
            Definition.@Nullable Key primaryKey) {
        RelationNames.checkDistinctColumns(
                columns.stream().map(Definition.ColumnSpecification::name).toList());
        TableEditor editor = new TableEditor(
                catalog,
                binder,
                TableDefinition.create(catalog.allocateId(), name, TableKind.BASE, List.of(), List.of(), ""));
        columns.forEach(column -> editor.appendColumn(editor.defineColumn(column)));
        editor.table = GeneratedColumns.bindGenerations(editor.table, columns, binder);
        if (primaryKey == null) {
            editor.appendColumn(TableRewrite.ROW_ID);
        }
        List<Integer> keyColumns =
                primaryKey == null ? List.of(columns.size()) : editor.resolveKey(primaryKey.columnNames());
        keyColumns.forEach(position -> editor.replaceColumn(position, column -> column.withNotNull(true)));
        String keyName =
                editor.chooseIndexName(primaryKey == null ? null : primaryKey.name(), List.of(), PRIMARY_KEY_SUFFIX);
        editor.updateTable(TableDefinition.create(
                editor.table.id(), name, TableKind.BASE, editor.table.columns(), keyColumns, keyName));
        return editor;
    }

    TableDefinition getTable() {
        return table;
    }

    TableRewrite getRewrite() {
        return rewrite;
    }

    RowValidation getValidation() {
        return validation;
    }

    /** Applies {@code alterations} in PostgreSQL's order: removals, changes of type, new columns, and then the rest. */
    void applyAlterations(List<Definition.Alteration> alterations, StatementContext context) {
        // A table of release 0.2.0 or earlier has no such names yet.
        nameNotNullConstraints();
        TableDefinition original = table;
        alterations.stream()
                .sorted(Comparator.comparingInt(TableEditor::getPhase))
                .forEachOrdered(alteration -> {
                    TableDefinition earlier = table;
                    applyAlteration(alteration, context);
                    if (alteration instanceof Definition.DropColumn
                            || alteration instanceof Definition.DropConstraint) {
                        reconcileDependents(earlier, alteration.cascade());
                    }
                });
        ColumnChanges.checkDefaultsStayUsable(original, table);
        nameNotNullConstraints();
        reconcileDependents(table, false);
    }

    /** Drops or refuses the foreign keys and defaults that depend on what the table has lost since it was {@code earlier}. */
    private void reconcileDependents(TableDefinition earlier, boolean cascade) {
        ForeignKeyEditor.reconcileKeys(catalog, Map.of(earlier.id(), earlier), cascade);
        new SequenceEditor(catalog).reconcileSequences(cascade);
        table = Objects.requireNonNull(catalog.getTables().get(table.id()));
    }

    private static int getPhase(Definition.Alteration alteration) {
        return switch (alteration) {
            case Definition.DropColumn _, Definition.DropConstraint _ -> 0;
            case Definition.SetDefault set when set.value() == null -> 0;
            case Definition.SetNotNull set when !set.notNull() -> 0;
            case Definition.SetType _ -> 1;
            case Definition.AddColumn _ -> 2;
            case Definition.Reference _, Definition.ValidateConstraint _ -> 4;
            default -> 3;
        };
    }

    private void applyAlteration(Definition.Alteration alteration, StatementContext context) {
        switch (alteration) {
            case Definition.Constraint constraint -> addConstraint(constraint);
            case Definition.AddColumn add -> addColumn(add, context);
            case Definition.DropConstraint drop -> dropConstraint(drop.name(), drop.ifExists(), drop.cascade());
            case Definition.ValidateConstraint validate -> validateConstraint(validate.name());
            case Definition.DropColumn drop -> dropColumn(drop);
            case Definition.SetType set -> setType(set);
            case Definition.SetReplicaIdentity set ->
                catalog.setPublications(catalog.getPublications().withFullIdentity(table.id(), set.isFull()));
            case Definition.AlterIdentity alter ->
                new SequenceEditor(catalog)
                        .alterIdentity(table, RelationNames.getColumn(table, alter.columnName()), alter.options());
            case Definition.AddIdentity add -> {
                int position = RelationNames.getColumn(table, add.columnName());
                ColumnChanges.checkMayBecomeIdentity(table, position);
                replaceColumn(
                        position,
                        column -> new SequenceEditor(catalog).addIdentity(table, position, column, add.identity()));
            }
            case Definition.DropIdentity drop -> {
                int position = RelationNames.getColumn(table, drop.columnName());
                replaceColumn(position, _ -> ColumnChanges.dropIdentity(table, position, drop.ifExists()));
            }
            case Definition.RenameConstraint rename -> renameConstraint(rename.oldName(), rename.newName());
            case Definition.SetDefault set -> setDefault(set);
            case Definition.SetNotNull set ->
                setNotNull(RelationNames.getColumn(table, set.columnName()), set.notNull());
            case Definition.Rename rename -> updateTable(Renames.applyRename(catalog, table, rename));
        }
    }

    void addConstraint(Definition.Constraint constraint) {
        switch (constraint) {
            case Definition.Check check -> addCheck(check);
            case Definition.Reference reference -> addForeignKey(reference);
            case Definition.NotNull notNull -> addNotNull(notNull);
            case Definition.Key key when key.primary() -> addPrimaryKey(key);
            case Definition.Key key ->
                addKey(chooseIndexName(key.name(), key.columnNames(), "key"), resolveKey(key.columnNames()), false);
        }
    }

    private void addPrimaryKey(Definition.Key key) {
        if (ObjectIds.hasDeclaredPrimaryKey(table)
                || table.uniqueConstraints().stream().anyMatch(TableDefinition.UniqueConstraint::primary)) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "multiple primary keys for table \"" + table.name() + "\" are not allowed");
        }
        List<Integer> columns = resolveKey(key.columnNames());
        columns.forEach(position -> setNotNull(position, true));
        String name = chooseIndexName(key.name(), List.of(), PRIMARY_KEY_SUFFIX);
        if (TableReplacement.findObstacle(catalog, table) == null) {
            updateTable(rewrite.replacePrimaryKey(table, columns, checkConstraintName(name)));
        } else {
            // The rows stay partitioned by their row id.
            addKey(name, columns, true);
        }
    }

    void createIndex(Definition.CreateIndex create, StatementContext context) {
        TableDefinition.Index index = IndexOptions.bindIndex(create, table, binder, context);
        if (create.name() == null || catalog.checkNewName(create.name(), create.ifNotExists())) {
            String name = chooseIndexName(create.name(), IndexOptions.listKeyNames(create), "idx");
            if (create.unique()) {
                addUniqueConstraint(new TableDefinition.UniqueConstraint(name, List.of(), 0, false, true)
                        .withKeysOf(index, table.getColumnTypes()));
            }
            if (create.unique() || index.isComputed()) {
                validation.addIndex(index);
            }
            addIndex(index.withId(catalog.allocateId()).withName(name));
        }
    }

    /** Drops the index {@code name}, and the unique constraint of that name. */
    void dropIndex(String name) {
        table.uniqueConstraints().stream()
                .filter(constraint -> constraint.name().equals(name))
                .forEach(constraint -> catalog.getTables().remove(constraint.keyTableId()));
        updateTable(table.withIndexes(table.indexes().stream()
                        .filter(index -> !index.name().equals(name))
                        .toList())
                .withUniqueConstraints(table.uniqueConstraints().stream()
                        .filter(constraint -> !constraint.name().equals(name))
                        .toList()));
    }

    private ColumnDefinition defineColumn(Definition.ColumnSpecification specification) {
        ColumnDefinition column =
                binder.resolveColumn(specification.name(), specification.type()).withNotNull(specification.notNull());
        ColumnChanges.checkStorable(column.name(), column.type());
        if (specification.identity() instanceof Definition.Identity identity) {
            return new SequenceEditor(catalog)
                    .addIdentity(table, table.columns().size(), column, identity);
        }
        return specification.defaultValue() == null
                ? column
                : ColumnChanges.setDefault(column, binder.bindDefault(specification.defaultValue(), column));
    }

    /** Unless each row needs a value of its own, existing rows are not rewritten: they read the default's value at this moment. */
    private void addColumn(Definition.AddColumn add, StatementContext context) {
        if (RelationNames.findColumn(table, add.column().name()) >= 0) {
            catalog.reportConflict(
                    add.ifNotExists(),
                    SqlState.DUPLICATE_COLUMN,
                    "column \"" + add.column().name() + "\" of relation \"" + table.name() + "\" already exists");
            return;
        }
        getDependentViews()
                .checkNoViewHas(SchemaReferences::wholeRowTableIds, "adding a column to a table whose whole rows");
        ColumnDefinition column = defineColumn(add.column());
        Expression defaultValue = column.findEffectiveDefault();
        boolean isComputed = column.sequenceId() != null
                || add.column().generation() != null
                || (defaultValue != null
                        && (Expressions.isVolatile(defaultValue)
                                || Expressions.containsNode(defaultValue, SessionFunctions::isCall)));
        Object missingValue = defaultValue == null || isComputed
                ? null
                : ExpressionCompiler.compile(defaultValue).evaluate(Row.EMPTY, context);
        rewrite.addColumn(table.columns().size(), column, isComputed);
        appendColumn(column.withMissingValue(missingValue));
        updateTable(GeneratedColumns.bindGenerations(table, List.of(add.column()), binder));
        if (column.notNull() && missingValue == null) {
            requireNotNull(table.columns().size() - 1);
        }
        Guards.listViolations(column.domain(), new Expression.Constant(missingValue, column.type()))
                .forEach(violation ->
                        validation.addViolation(violation.condition(), Objects.requireNonNull(violation.error())));
        add.constraints().forEach(this::addConstraint);
    }

    /** The column keeps its position and its stored values, and becomes hidden. */
    private void dropColumn(Definition.DropColumn drop) {
        if (drop.ifExists() && RelationNames.findColumn(table, drop.name()) < 0) {
            catalog.reportConflict(true, SqlState.UNDEFINED_COLUMN, "column \"" + drop.name() + "\" does not exist");
            return;
        }
        int position = RelationNames.getColumn(table, drop.name());
        GeneratedColumns.checkMayDrop(table, position, drop.cascade());
        if (table.primaryKey().contains(position)) {
            dropConstraint(table.primaryKeyName(), false, drop.cascade());
        }
        if (table.columns().stream().filter(column -> !column.hidden()).count() == 1) {
            throw SqlException.createUnsupported("dropping the last column of a table");
        }
        getDependentViews()
                .checkNoViewHas(SchemaReferences::wholeRowTableIds, "dropping a column of a table whose whole rows");
        if (drop.cascade()) {
            new ObjectDropper(catalog, binder).dropViews(getDependentViews().findReaders(position));
        }
        getDependentViews().checkNoViewReads(position, SqlState.DEPENDENT_OBJECTS_STILL_EXIST);
        table.indexes().stream().filter(index -> index.dependsOn(position)).forEach(index -> dropIndex(index.name()));
        updateTable(table.withChecks(table.checks().stream()
                .filter(check -> !Expressions.collectColumns(check.predicate()).get(position))
                .toList()));
        // A running statement may hold old rows with the missing value, which later reads must still equal.
        replaceColumn(
                position,
                column -> ColumnDefinition.createHidden(ColumnDefinition.DROPPED_NAME_PREFIX + position, column.type())
                        .withMissingValue(column.missingValue()));
    }

    private void setType(Definition.SetType declared) {
        ColumnDefinition target = binder.resolveColumn(declared.columnName(), declared.type());
        Definition.SetType set = new Definition.SetType(declared.columnName(), target.type(), declared.value());
        int position = RelationNames.getColumn(table, set.columnName());
        getDependentViews().checkNoViewReads(position, SqlState.FEATURE_NOT_SUPPORTED);
        GeneratedColumns.checkMayChangeType(table, position);
        if (target.domain() == null && ColumnChanges.keepsStoredValues(table, position, set)) {
            replaceColumn(position, column -> ColumnChanges.widenType(column, set.type()));
        } else {
            updateTable(rewrite.convertColumn(table, position, set, binder));
        }
        replaceColumn(position, column -> column.withDomain(target.domain()));
    }

    private DependentViews getDependentViews() {
        return new DependentViews(catalog, table);
    }

    private void appendColumn(ColumnDefinition column) {
        if (!column.hidden()
                && table.columns().stream()
                                .filter(other -> !other.equals(TableRewrite.ROW_ID))
                                .count()
                        >= Limits.MAX_COLUMN_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_COLUMNS, "tables can have at most " + Limits.MAX_COLUMN_COUNT + " columns");
        }
        List<ColumnDefinition> columns = Relations.concat(table.columns(), List.of(column));
        if (column.missingValue() != null
                && Row.of(columns.stream().map(ColumnDefinition::missingValue).toArray())
                                .getEncoded()
                                .length
                        > Limits.MAX_ROW_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the defaults of the added columns exceed the row size limit of " + Limits.MAX_ROW_BYTES
                            + " bytes");
        }
        setColumns(columns);
    }

    /** A new table enters the catalog only once it has its primary key. */
    private void setColumns(List<ColumnDefinition> columns) {
        table = table.withColumns(columns);
        if (!table.primaryKey().isEmpty()) {
            catalog.putTable(table);
        }
    }

    private void replaceColumn(int position, UnaryOperator<ColumnDefinition> change) {
        setColumns(table.withColumn(position, change.apply(table.columns().get(position)))
                .columns());
    }

    private void setDefault(Definition.SetDefault set) {
        int position = RelationNames.getColumn(table, set.columnName());
        ColumnChanges.checkNotIdentity(table, position);
        if (table.columns().get(position).isGenerated()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "column \"" + set.columnName() + "\" is a generated column");
        }
        new SequenceEditor(catalog).detachSequence(table, position);
        ExpressionNode value = set.value();
        replaceColumn(
                position,
                column -> ColumnChanges.setDefault(
                        column.withSequence(null, false, false, null),
                        value == null ? null : binder.bindDefault(value, column)));
    }

    private void setNotNull(int position, boolean notNull) {
        ColumnDefinition column = table.columns().get(position);
        if (column.notNull() == notNull) {
            return;
        }
        if (notNull) {
            requireNotNull(position);
            return;
        }
        ColumnChanges.checkNotIdentity(table, position);
        if (table.primaryKey().contains(position)
                || table.uniqueConstraints().stream()
                        .anyMatch(constraint ->
                                constraint.primary() && constraint.columns().contains(position))) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION, "column \"" + column.name() + "\" is in a primary key");
        }
        if (column.isNeverNull()) {
            // The stored plan of a view may rely on the constraint.
            getDependentViews().checkNoViewReads(position, SqlState.FEATURE_NOT_SUPPORTED);
        }
        replaceColumn(position, _ -> column.withNotNull(false));
    }

    private void addNotNull(Definition.NotNull constraint) {
        int position = RelationNames.getColumn(table, constraint.columnName());
        setNotNull(position, true);
        String oldName = table.columns().get(position).notNullName();
        if (constraint.name() instanceof String name && !name.equals(oldName)) {
            if (oldName != null) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "column \"" + constraint.columnName() + "\" already has the not-null constraint \"" + oldName
                                + "\"");
            }
            replaceColumn(position, column -> column.withNotNullName(checkConstraintName(name)));
        }
    }

    /** Stores the generated names of the NOT NULL constraints, which must not follow a later RENAME. */
    void nameNotNullConstraints() {
        for (int position : RelationNames.getColumns(table, List.of())) {
            ColumnDefinition column = table.columns().get(position);
            if (column.notNull() && column.notNullName() == null) {
                String name = CatalogEditor.generateName(
                        table.name(), List.of(column.name()), "not_null", this::hasConstraint);
                replaceColumn(position, _ -> column.withNotNullName(name));
            }
        }
    }

    private int findNotNullColumn(String constraintName) {
        return Iterables.indexOf(table.columns(), column -> constraintName.equals(column.notNullName()));
    }

    private void requireNotNull(int position) {
        ColumnDefinition column = table.columns().get(position);
        replaceColumn(position, ColumnDefinition::withAddedNotNull);
        validation.addViolation(
                new Expression.IsNull(new Column(position, column.type())),
                SqlError.of(
                                SqlState.NOT_NULL_VIOLATION,
                                "column \"" + column.name() + "\" of relation \"" + table.name()
                                        + "\" contains null values")
                        .withTableName(table.name())
                        .withColumnName(column.name()));
    }

    private void renameConstraint(String oldName, String newName) {
        if (!hasConstraint(oldName)) {
            reportMissingConstraint(oldName, false);
        }
        checkConstraintName(newName);
        CommentEditor.renamePart(catalog, table.id(), CommentTarget.Part.CONSTRAINT, oldName, newName);
        updateTable(
                table.hasKeyConstraint(oldName)
                        ? Renames.renameIndex(catalog, table, oldName, newName)
                        : Renames.renameConstraint(table, oldName, newName));
    }

    private void addCheck(Definition.Check check) {
        Expression predicate = binder.bindCheck(check.predicate(), table);
        BitSet positions = Expressions.collectColumns(predicate);
        List<String> columnNames = positions.cardinality() == 1
                ? List.of(table.columns().get(positions.nextSetBit(0)).name())
                : List.of();
        String name = check.name() != null
                ? checkConstraintName(check.name())
                : CatalogEditor.generateName(table.name(), columnNames, "check", this::hasConstraint);
        updateTable(table.withChecks(
                Relations.concat(table.checks(), List.of(new TableDefinition.CheckConstraint(name, predicate)))));
        validation.addViolation(
                new Expression.Not(predicate),
                SqlError.of(
                                SqlState.CHECK_VIOLATION,
                                "check constraint \"" + name + "\" of relation \"" + table.name()
                                        + "\" is violated by some row")
                        .withTableName(table.name())
                        .withConstraintName(name));
    }

    private void addForeignKey(Definition.Reference reference) {
        String name = reference.name() != null
                ? checkConstraintName(reference.name())
                : CatalogEditor.generateName(table.name(), reference.columnNames(), "fkey", this::hasConstraint);
        ForeignKey key = ForeignKeyEditor.defineKey(catalog, table, reference, name);
        updateTable(table.withForeignKeys(Relations.concat(table.foreignKeys(), List.of(key))));
        if (key.validated()) {
            validation.addForeignKey(key);
        }
    }

    /** Only a foreign key can be NOT VALID. */
    void validateConstraint(String name) {
        if (!hasConstraint(name)) {
            reportMissingConstraint(name, false);
        }
        List<ForeignKey> keys = new ArrayList<>(table.foreignKeys());
        int index = Iterables.indexOf(keys, key -> key.name().equals(name) && !key.validated());
        if (index >= 0) {
            validation.addForeignKey(keys.set(index, keys.get(index).withValidation()));
            updateTable(table.withForeignKeys(keys));
        }
    }

    private void reportMissingConstraint(String name, boolean ifExists) {
        catalog.reportConflict(
                ifExists,
                SqlState.UNDEFINED_OBJECT,
                "constraint \"" + name + "\" of relation \"" + table.name() + "\" does not exist");
    }

    private void dropConstraint(String name, boolean ifExists, boolean cascade) {
        catalog.getComments().remove(CommentTarget.ofConstraint(table.id(), name));
        if (!hasConstraint(name)) {
            reportMissingConstraint(name, ifExists);
        } else if (table.foreignKeys().stream().anyMatch(key -> key.name().equals(name))) {
            updateTable(table.withForeignKeys(table.foreignKeys().stream()
                    .filter(key -> !key.name().equals(name))
                    .toList()));
        } else if (findNotNullColumn(name) >= 0) {
            setNotNull(findNotNullColumn(name), false);
        } else if (table.hasPrimaryKey(name)) {
            getDependentViews().dropUsersOfPrimaryKey(binder, name, cascade);
            appendColumn(TableRewrite.ROW_ID);
            updateTable(rewrite.replacePrimaryKey(table, List.of(table.columns().size() - 1), ""));
        } else if (table.checks().stream().anyMatch(check -> check.name().equals(name))) {
            updateTable(table.withChecks(table.checks().stream()
                    .filter(check -> !check.name().equals(name))
                    .toList()));
        } else {
            if (table.uniqueConstraints().stream()
                    .anyMatch(key -> key.primary() && key.name().equals(name))) {
                getDependentViews().dropUsersOfPrimaryKey(binder, name, cascade);
            }
            dropIndex(name);
        }
    }

    private void addKey(String name, List<Integer> columns, boolean primary) {
        addUniqueConstraint(
                new TableDefinition.UniqueConstraint(checkConstraintName(name), columns, 0, primary, false));
        addIndex(new TableDefinition.Index(catalog.allocateId(), name, columns));
    }

    private void addIndex(TableDefinition.Index index) {
        updateTable(table.withIndexes(Relations.concat(table.indexes(), List.of(index))));
    }

    /** Uses the pending key table for these columns if an earlier step has added one. */
    private void addUniqueConstraint(TableDefinition.UniqueConstraint template) {
        TableDefinition keyTable = PendingTables.findOrAdd(catalog, PendingTables.createKeyTable(table, template));
        TableDefinition.UniqueConstraint constraint = template.withStorage(template.name(), keyTable.id());
        updateTable(table.withUniqueConstraints(Relations.concat(table.uniqueConstraints(), List.of(constraint))));
        validation.addUniqueConstraint(constraint);
    }

    private List<Integer> resolveKey(List<String> columnNames) {
        checkKeyWidth(columnNames.size());
        return RelationNames.getColumns(table, columnNames);
    }

    static void checkKeyWidth(int columnCount) {
        if (columnCount > MAX_KEY_COLUMN_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_COLUMNS, "cannot use more than " + MAX_KEY_COLUMN_COUNT + " columns in an index");
        }
    }

    private String chooseIndexName(@Nullable String name, List<String> columnNames, String suffix) {
        // The index of a constraint also needs a name that no other constraint of the table has.
        return name == null && !suffix.equals("idx")
                ? CatalogEditor.generateName(
                        table.name(),
                        columnNames,
                        suffix,
                        candidate -> catalog.findRelation(candidate) != null || hasConstraint(candidate))
                : catalog.chooseIndexName(name, table.name(), columnNames, suffix);
    }

    private String checkConstraintName(String name) {
        if (hasConstraint(name)) {
            throw new SqlException(
                    SqlState.DUPLICATE_OBJECT,
                    "constraint \"" + name + "\" for relation \"" + table.name() + "\" already exists");
        }
        return name;
    }

    private boolean hasConstraint(String name) {
        return table.hasConstraint(name);
    }

    private static int countConstraints(TableDefinition table) {
        return table.indexes().size()
                + table.checks().size()
                + table.foreignKeys().size();
    }

    private void updateTable(TableDefinition changed) {
        if (countConstraints(changed) > Math.max(Limits.MAX_TABLE_CONSTRAINT_COUNT, countConstraints(table))) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "tables can have at most " + Limits.MAX_TABLE_CONSTRAINT_COUNT
                            + " indexes, foreign keys and check constraints");
        }
        table = changed;
        catalog.putTable(changed);
    }
}
