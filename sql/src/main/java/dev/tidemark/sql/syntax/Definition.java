package dev.tidemark.sql.syntax;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.catalog.Publication;
import dev.tidemark.sql.catalog.UserDefinition;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement that changes the catalog. */
public sealed interface Definition extends StatementNode {
    /** {@code constraints} includes those that were written as part of a column. */
    record CreateTable(
            QualifiedName name, boolean ifNotExists, List<ColumnSpecification> columns, List<Constraint> constraints)
            implements Definition {}

    record CreateTableAs(
            QualifiedName name, boolean ifNotExists, List<String> columnNames, QueryNode query, boolean withData)
            implements Definition {}

    record CreateIndex(
            @Nullable String name,
            QualifiedName table,
            boolean unique,
            boolean ifNotExists,
            List<IndexKey> keys,
            List<String> includedNames,
            @Nullable ExpressionNode predicate)
            implements Definition {}

    record IndexKey(ExpressionNode value, boolean descending, boolean nullsFirst) {}

    record CreateView(
            QualifiedName name,
            boolean materialized,
            boolean resultTable,
            boolean orReplace,
            boolean ifNotExists,
            List<String> columnNames,
            QueryNode query,
            String queryText)
            implements Definition {}

    record Drop(ObjectKind kind, List<QualifiedName> names, boolean ifExists, boolean cascade) implements Definition {}

    record AlterTable(QualifiedName name, boolean ifExists, List<Alteration> alterations) implements Definition {}

    record CreateSequence(QualifiedName name, boolean ifNotExists, SequenceOptions options) implements Definition {}

    record AlterSequence(QualifiedName name, boolean ifExists, SequenceOptions options) implements Definition {}

    /** Renames an index or a sequence. */
    record RenameRelation(ObjectKind kind, QualifiedName name, boolean ifExists, String newName)
            implements Definition {}

    /** TRUNCATE with RESTART IDENTITY, which replaces sequences. */
    record TruncateAndRestart(DataStatement.Truncate truncate) implements Definition {}

    /** CREATE, ALTER or DROP PUBLICATION. */
    sealed interface PublicationChange extends Definition {}

    record CreatePublication(
            String name, boolean hasAllTables, List<QualifiedName> tables, Set<Publication.Operation> operations)
            implements PublicationChange {}

    /** A null {@code tableChange} or {@code operations} leaves that part as it is. */
    record AlterPublication(
            String name,
            @Nullable TableListChange tableChange,
            List<QualifiedName> tables,
            @Nullable Set<Publication.Operation> operations)
            implements PublicationChange {}

    record DropPublications(List<String> names, boolean ifExists) implements PublicationChange {}

    /** What ALTER PUBLICATION does with the tables that it names. */
    enum TableListChange {
        ADD,
        SET,
        DROP
    }

    /**
     * GRANT or REVOKE on relations.
     *
     * @param privileges null for ALL
     * @param names null for all tables and views, or all sequences
     */
    record GrantPrivileges(
            boolean isGranted,
            @Nullable Set<Privilege> privileges,
            boolean isOnSequences,
            @Nullable List<QualifiedName> names,
            List<String> granteeNames)
            implements Definition {}

    /** CREATE, ALTER or DROP of an enum or a domain. */
    sealed interface TypeChange extends Definition {}

    record CreateEnum(QualifiedName name, List<String> labels) implements TypeChange {}

    /** {@code value} has the base type, the default and the nullability. {@code constraints} are checks and a named NOT NULL. */
    record CreateDomain(QualifiedName name, ColumnSpecification value, List<Constraint> constraints)
            implements TypeChange {}

    /** ADD VALUE. Without {@code adjacentLabel}, the label is the last. */
    record AddLabel(
            QualifiedName name,
            String label,
            boolean ifNotExists,
            @Nullable String adjacentLabel,
            boolean isAfter) implements TypeChange {}

    record RenameType(QualifiedName name, String newName) implements TypeChange {}

    /** {@code kind} is TYPE or DOMAIN. */
    record DropTypes(ObjectKind kind, List<QualifiedName> names, boolean ifExists, boolean cascade)
            implements TypeChange {}

    /**
     * COMMENT ON the object {@code name}, or on one of its columns or constraints.
     *
     * @param kind null for any relation
     * @param text null to remove the comment
     */
    record Comment(
            @Nullable ObjectKind kind,
            QualifiedName name,
            @Nullable String columnName,
            @Nullable String constraintName,
            @Nullable String text)
            implements Definition {}

    /** A statement that only an administrator may run. */
    sealed interface Administration extends Definition {}

    record CreateUser(String name, UserOptions options) implements Administration {}

    record AlterUser(String name, UserOptions options) implements Administration {}

    /** Makes each of {@code memberNames} a member of each of {@code roleNames}, or ends that. */
    record GrantRoles(boolean isGranted, List<String> roleNames, List<String> memberNames) implements Administration {}

    record DropUser(String name, boolean ifExists) implements Administration {}

    /** Sets the default of a setting for one user, or for the cluster if {@code userName} is null. A null {@code value} removes it. */
    record SetSettingDefault(
            @Nullable String userName,
            String name,
            @Nullable String value) implements Administration {}

    /** A null {@code password} removes the password if {@code setsPassword}. */
    record UserOptions(
            UserDefinition.@Nullable Role role,
            boolean setsPassword,
            @Nullable String password,
            @Nullable Boolean replication,
            @Nullable Boolean mayLogIn) {
        @Override
        public String toString() {
            return "UserOptions[role=" + role + "]";
        }
    }

    /** The kinds of named objects. */
    enum ObjectKind {
        TABLE,
        INDEX,
        VIEW,
        MATERIALIZED_VIEW,
        SEQUENCE,
        TYPE,
        DOMAIN,
        PUBLICATION,
        SCHEMA;

        public boolean isType() {
            return this == TYPE || this == DOMAIN;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', ' ');
        }
    }

    /** A column that takes its values from a sequence. It refuses explicit values if {@code generatedAlways}. */
    record Identity(boolean generatedAlways, boolean serial, SequenceOptions options) {
        public static final Identity SERIAL = new Identity(false, true, SequenceOptions.NONE);
    }

    record ColumnSpecification(
            String name,
            SqlType type,
            boolean notNull,
            @Nullable ExpressionNode defaultValue,
            @Nullable Identity identity,
            @Nullable ExpressionNode generation) {}

    /** One action of ALTER TABLE. */
    sealed interface Alteration {
        /** Returns whether it also drops the objects that depend on what it drops. */
        default boolean cascade() {
            return false;
        }
    }

    /** A table constraint; as an alteration it is added. */
    sealed interface Constraint extends Alteration {}

    /** PRIMARY KEY or UNIQUE. */
    record Key(@Nullable String name, boolean primary, List<String> columnNames) implements Constraint {}

    record Check(@Nullable String name, ExpressionNode predicate) implements Constraint {}

    /** A foreign key. Empty {@code parentColumnNames} stand for the primary key. */
    record Reference(
            @Nullable String name,
            List<String> columnNames,
            QualifiedName parent,
            List<String> parentColumnNames,
            ForeignKey.ReferentialAction onDelete,
            ForeignKey.ReferentialAction onUpdate,
            ForeignKey.Deferral deferral,
            boolean validated)
            implements Constraint {}

    record ValidateConstraint(String name) implements Alteration {}

    record NotNull(@Nullable String name, String columnName) implements Constraint {}

    record AddColumn(ColumnSpecification column, List<Constraint> constraints, boolean ifNotExists)
            implements Alteration {}

    record DropConstraint(String name, boolean ifExists, boolean cascade) implements Alteration {}

    record DropColumn(String name, boolean ifExists, boolean cascade) implements Alteration {}

    /** {@code value} is the USING clause. */
    record SetType(
            String columnName, SqlType type, @Nullable ExpressionNode value) implements Alteration {}

    /** RESTART or SET CACHE of an identity or serial column. */
    record AlterIdentity(String columnName, SequenceOptions options) implements Alteration {}

    record AddIdentity(String columnName, Identity identity) implements Alteration {}

    record DropIdentity(String columnName, boolean ifExists) implements Alteration {}

    record RenameConstraint(String oldName, String newName) implements Alteration {}

    record SetDefault(String columnName, @Nullable ExpressionNode value) implements Alteration {}

    record SetNotNull(String columnName, boolean notNull) implements Alteration {}

    /** Renames a column, or the table if {@code columnName} is null. */
    record Rename(@Nullable String columnName, String newName) implements Alteration {}

    record SetReplicaIdentity(boolean isFull) implements Alteration {}
}
