package dev.tidemark.sql.ddl;

import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableMap;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.CommentTarget;
import dev.tidemark.sql.catalog.Privileges;
import dev.tidemark.sql.catalog.Publications;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.catalog.Sequences;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.TypeDefinition;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.catalog.UserTypes;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.function.ObjectIds;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.value.Texts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Accumulates the changes of one DDL step. */
final class CatalogEditor {

    private final Catalog original;
    private final Map<Integer, TableDefinition> tables;
    private final Map<Integer, ViewDefinition> views;
    private final Map<Integer, SequenceDefinition> sequences;
    private final Map<Integer, TypeDefinition> types;
    private final Map<CommentTarget, String> comments;
    private final Map<String, UserDefinition> users;
    private final Map<String, String> settings;
    private final List<SqlError> notices = new ArrayList<>();
    private Publications publications;
    private Privileges privileges;
    private int nextId;

    /** A name in the namespace that tables, views and indexes share. {@code ownerId} is the id of the table or view. */
    record NamedRelation(Definition.ObjectKind kind, int ownerId) {}

    CatalogEditor(Catalog original) {
        this.original = original;
        tables = new TreeMap<>(original.tables());
        views = new TreeMap<>(original.views());
        sequences = new TreeMap<>(original.sequences());
        types = new TreeMap<>(original.types());
        comments = new LinkedHashMap<>(original.comments());
        users = new TreeMap<>(original.users());
        settings = new TreeMap<>(original.settings());
        publications = original.getPublications();
        privileges = original.getPrivileges();
        nextId = original.nextId();
    }

    /** Returns the catalog with the changes so far, as the next version. */
    Catalog buildCatalog() {
        return createCatalog(original.version() + 1);
    }

    private Catalog createCatalog(long version) {
        return new Catalog(
                version,
                nextId,
                Collections.unmodifiableMap(new TreeMap<>(tables)),
                Collections.unmodifiableMap(new TreeMap<>(views)),
                Collections.unmodifiableMap(new TreeMap<>(users)),
                Collections.unmodifiableMap(new TreeMap<>(settings)),
                Map.of(),
                original.clusterVersion(),
                publications,
                Collections.unmodifiableMap(new TreeMap<>(sequences)),
                privileges,
                ImmutableMap.copyOf(types),
                ImmutableMap.copyOf(comments));
    }

    DdlStep.Result buildResult(List<StatementPlan.Write> writes) {
        boolean isUnchanged = writes.isEmpty()
                && createCatalog(original.version())
                        .withRetiredNames(original.retiredNames())
                        .equals(original);
        return new DdlStep.Result(isUnchanged ? null : buildCatalog(), writes, List.copyOf(notices), null);
    }

    /** Returns the catalog before the step. */
    Catalog getOriginal() {
        return original;
    }

    int allocateId() {
        return nextId++;
    }

    /** Returns the first of {@code count} consecutive ids. */
    int allocateIds(int count) {
        nextId += count;
        return nextId - count;
    }

    Map<Integer, TableDefinition> getTables() {
        return tables;
    }

    Map<Integer, ViewDefinition> getViews() {
        return views;
    }

    Map<Integer, SequenceDefinition> getSequences() {
        return sequences;
    }

    Map<Integer, TypeDefinition> getTypes() {
        return types;
    }

    Map<CommentTarget, String> getComments() {
        return comments;
    }

    Map<String, UserDefinition> getUsers() {
        return users;
    }

    Map<String, String> getSettings() {
        return settings;
    }

    Privileges getPrivileges() {
        return privileges;
    }

    void setPrivileges(Privileges newPrivileges) {
        privileges = newPrivileges;
    }

    Publications getPublications() {
        return publications;
    }

    void setPublications(Publications newPublications) {
        publications = newPublications;
    }

    void putTable(TableDefinition table) {
        tables.put(table.id(), table);
    }

    void addNotice(SqlState state, String message) {
        notices.add(SqlError.of(state, message));
    }

    /** Throws the error, or only adds it as a notice if the statement has IF EXISTS or IF NOT EXISTS. */
    void reportConflict(boolean isTolerated, SqlState state, String message) {
        if (!isTolerated) {
            throw new SqlException(state, message);
        }
        addNotice(message.endsWith("already exists") ? state : SqlState.SUCCESSFUL_COMPLETION, message + ", skipping");
    }

    @Nullable
    NamedRelation findRelation(String name) {
        for (TableDefinition table : tables.values()) {
            if (table.kind() != TableKind.BASE) {
                continue;
            }
            if (table.name().equals(name)) {
                return new NamedRelation(Definition.ObjectKind.TABLE, table.id());
            }
            if ((ObjectIds.hasDeclaredPrimaryKey(table)
                            && table.primaryKeyName().equals(name))
                    || table.indexes().stream().anyMatch(index -> index.name().equals(name))) {
                return new NamedRelation(Definition.ObjectKind.INDEX, table.id());
            }
        }
        for (ViewDefinition view : views.values()) {
            if (view.name().equals(name)) {
                return new NamedRelation(getKind(view), view.id());
            }
            if (view.indexes().stream().anyMatch(index -> index.name().equals(name))) {
                return new NamedRelation(Definition.ObjectKind.INDEX, view.id());
            }
        }
        for (SequenceDefinition sequence : sequences.values()) {
            if (name.equals(sequence.name())) {
                return new NamedRelation(Definition.ObjectKind.SEQUENCE, sequence.id());
            }
        }
        return null;
    }

    static Definition.ObjectKind getKind(ViewDefinition view) {
        return view.materialized() ? Definition.ObjectKind.MATERIALIZED_VIEW : Definition.ObjectKind.VIEW;
    }

    /** Returns whether a relation may be created as {@code name}. A name in use is an error unless {@code ifNotExists}. */
    boolean checkNewName(QualifiedName name, boolean ifNotExists) {
        if (tables.size() + views.size() + sequences.size() >= Limits.MAX_RELATION_COUNT
                && findRelation(name.name()) == null) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the catalog can have at most " + Limits.MAX_RELATION_COUNT
                            + " tables and views, including sequences");
        }
        checkSchema(name);
        checkNoType(name.name());
        return checkNewName(name.name(), ifNotExists);
    }

    /** As in PostgreSQL, where each table has a type of its name, types share the namespace of tables and views. */
    void checkNoType(String name) {
        if (UserTypes.findByName(types.values(), name) != null) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "type \"" + name + "\" already exists");
        }
    }

    static void checkSchema(QualifiedName name) {
        if (!name.canResolveIn(QualifiedName.PUBLIC_SCHEMA)) {
            throw ObjectIds.SCHEMA_NAMES.containsValue(name.schema())
                    ? new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to create \"" + name + "\"")
                    : new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + name.schema() + "\" does not exist");
        }
    }

    boolean checkNewName(String name, boolean ifNotExists) {
        if (name.startsWith("$")) {
            throw new SqlException(
                    SqlState.RESERVED_NAME, "relation name \"" + name + "\" is reserved because it starts with \"$\"");
        }
        boolean isUnused = findRelation(name) == null && !isDerivedSequenceName(name);
        if (!isUnused) {
            reportConflict(ifNotExists, SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
        }
        return isUnused;
    }

    /** Returns whether the sequence of a column had {@code name} before the step, and that column's table still exists. */
    private boolean isDerivedSequenceName(String name) {
        return name.contains("_seq")
                && Sequences.listSequences(original).values().stream()
                        .anyMatch(sequence -> name.equals(sequence.name())
                                && !(sequences.get(sequence.id()) instanceof SequenceDefinition stored
                                        && stored.name() != null)
                                && sequence.owner() instanceof SequenceDefinition.Owner owner
                                && tables.containsKey(owner.tableId()));
    }

    /** Returns {@code name} if it is present and unused, or else a generated one. */
    String chooseIndexName(@Nullable String name, String ownerName, List<String> columnNames, String suffix) {
        if (name == null) {
            return generateName(ownerName, columnNames, suffix, candidate -> findRelation(candidate) != null);
        }
        checkNewName(name, false);
        return name;
    }

    /** Returns a name such as {@code table_column_suffix}, numbered if necessary so that {@code isUsed} is false for it. */
    static String generateName(String tableName, List<String> columnNames, String suffix, Predicate<String> isUsed) {
        for (int number = 0; ; number++) {
            String name =
                    joinNames(tableName, String.join("_", columnNames), "_" + suffix + (number == 0 ? "" : number));
            if (!isUsed.test(name)) {
                return name;
            }
        }
    }

    /** As in PostgreSQL, the longer of the two names is shortened until the result fits. */
    private static String joinNames(String tableName, String columnNames, String ending) {
        String separator = columnNames.isEmpty() ? "" : "_";
        int availableBytes = Limits.MAX_NAME_BYTES - separator.length() - ending.length();
        int columnBytes = Math.min(
                Utf8.encodedLength(columnNames),
                Math.max(availableBytes / 2, availableBytes - Utf8.encodedLength(tableName)));
        return Texts.truncateUtf8(tableName, availableBytes - columnBytes)
                + separator
                + Texts.truncateUtf8(columnNames, columnBytes)
                + ending;
    }

    List<ViewDefinition> findDependents(int id) {
        return views.values().stream()
                .filter(view -> view.dependencyIds().contains(id))
                .toList();
    }
}
