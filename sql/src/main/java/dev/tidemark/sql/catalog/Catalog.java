package dev.tidemark.sql.catalog;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableMap;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.VersionRange;
import dev.tidemark.core.codec.Interned;
import dev.tidemark.core.codec.Since;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Intrinsics;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All definitions at one point of the log. The maps by id iterate in ascending order, so that plans and errors do not vary between catalogs.
 *
 * @param version increases by 1 with every change, and is negative in a {@linkplain #isPrivate private} catalog
 * @param nextId the id of the next object
 * @param settings cluster-wide defaults of session settings
 * @param retiredNames when each name last lost its meaning, within the history retention. It is derived as the log is applied.
 * @param clusterVersion the number of the {@link ClusterVersion}. A change of the catalog raises it, so every plan and commit has one.
 * @param publications null instead of {@link Publications#NONE}
 * @param sequences by id, without those that their columns describe. {@link Sequences} knows all.
 * @param privileges null instead of {@link Privileges#NONE}
 * @param types the enums and domains by id
 */
public record Catalog(
        long version,
        int nextId,
        @Interned Map<Integer, TableDefinition> tables,
        @Interned Map<Integer, ViewDefinition> views,
        @Interned Map<String, UserDefinition> users,
        @Interned Map<String, String> settings,
        @Interned Map<RetiredNames.Name, Long> retiredNames,
        @Since(ClusterVersion.V0_5) int clusterVersion,
        @Since(ClusterVersion.V0_5) @Interned @Nullable Publications publications,
        @Since(ClusterVersion.V0_5) @Interned Map<Integer, SequenceDefinition> sequences,
        @Since(ClusterVersion.V0_5) @Interned @Nullable Privileges privileges,
        @Since(ClusterVersion.V0_5) @Interned Map<Integer, TypeDefinition> types,
        @Since(ClusterVersion.V0_5) @Interned Map<CommentTarget, String> comments) {
    public static final Catalog INITIAL = new Catalog(
            0,
            SystemTables.FIRST_USER_ID,
            Map.of(
                    SystemTables.PERMANENT_OUTCOMES.id(),
                    SystemTables.PERMANENT_OUTCOMES,
                    SystemTables.VIEW_PROGRESS.id(),
                    SystemTables.VIEW_PROGRESS),
            Map.of(),
            Map.of(),
            Map.of());

    /** The version -1 stands for no catalog. */
    private static final AtomicLong LAST_PRIVATE_VERSION = new AtomicLong(-1);

    /** A catalog that was stored before names were tracked has no {@code retiredNames}, and one up to 0.2.0 lacks a system table. */
    public Catalog {
        retiredNames = Objects.requireNonNullElse(retiredNames, Map.of());
        publications = Publications.NONE.equals(publications) ? null : publications;
        views = sortById(views);
        sequences = sortById(Objects.requireNonNullElse(sequences, Map.of()));
        types = sortById(Objects.requireNonNullElse(types, Map.of()));
        comments = Objects.requireNonNullElse(comments, Map.of());
        privileges = Privileges.NONE.equals(privileges) ? null : privileges;
        if (!tables.containsKey(SystemTables.EXPIRING_OUTCOMES.id())) {
            tables = new TreeMap<>(tables);
            tables.put(SystemTables.EXPIRING_OUTCOMES.id(), SystemTables.EXPIRING_OUTCOMES);
        }
        tables = sortById(tables);
    }

    private static <T> Map<Integer, T> sortById(Map<Integer, T> definitions) {
        return Comparators.isInOrder(definitions.keySet(), Comparator.naturalOrder())
                ? definitions
                : ImmutableMap.copyOf(new TreeMap<>(definitions));
    }

    /** Creates a catalog without a cluster version. A successor of another one comes from {@link #withDefinitions}. */
    public Catalog(
            long version,
            int nextId,
            Map<Integer, TableDefinition> tables,
            Map<Integer, ViewDefinition> views,
            Map<String, UserDefinition> users,
            Map<String, String> settings) {
        this(version, nextId, tables, views, users, settings, Map.of(), 0, null, Map.of(), null, Map.of(), Map.of());
    }

    public Catalog withRetiredNames(Map<RetiredNames.Name, Long> names) {
        return createCopy(builder -> builder.retiredNames = names);
    }

    public Catalog withNextVersion() {
        return withVersion(version + 1);
    }

    public Catalog withVersion(long newVersion) {
        return createCopy(builder -> builder.version = newVersion);
    }

    /** Returns this catalog with a version that no other catalog of this process has, so that caches tell their plans apart. */
    public Catalog toPrivate() {
        return withVersion(LAST_PRIVATE_VERSION.decrementAndGet());
    }

    /** Returns whether only one transaction plans with this catalog. No other node knows it. */
    public boolean isPrivate() {
        return version < 0;
    }

    public Catalog withClusterVersion(int number) {
        return createCopy(builder -> builder.clusterVersion = number);
    }

    /** Returns this catalog with other relations, whose ids are below {@code newNextId}. */
    public Catalog withDefinitions(
            int newNextId, Map<Integer, TableDefinition> newTables, Map<Integer, ViewDefinition> newViews) {
        return createCopy(builder -> {
            builder.nextId = newNextId;
            builder.tables = newTables;
            builder.views = newViews;
            builder.retiredNames = Map.of();
        });
    }

    public Catalog withUsersAndSettings(Map<String, UserDefinition> newUsers, Map<String, String> newSettings) {
        return createCopy(builder -> {
            builder.users = newUsers;
            builder.settings = newSettings;
            builder.retiredNames = Map.of();
        });
    }

    public Catalog withSequences(Map<Integer, SequenceDefinition> newSequences) {
        return createCopy(builder -> builder.sequences = newSequences);
    }

    public Catalog withTypes(Map<Integer, TypeDefinition> newTypes) {
        return createCopy(builder -> builder.types = newTypes);
    }

    public Catalog withComments(Map<CommentTarget, String> newComments) {
        return createCopy(builder -> builder.comments = newComments);
    }

    public Privileges getPrivileges() {
        return Objects.requireNonNullElse(privileges, Privileges.NONE);
    }

    public Catalog withPrivileges(Privileges newPrivileges) {
        return createCopy(builder -> builder.privileges = newPrivileges);
    }

    public Publications getPublications() {
        return Objects.requireNonNullElse(publications, Publications.NONE);
    }

    public Catalog withPublications(Publications newPublications) {
        return createCopy(builder -> builder.publications = newPublications);
    }

    /** Returns whether every node supports what {@code required} has introduced, and always will. */
    public boolean hasReached(ClusterVersion required) {
        return clusterVersion >= required.getNumber();
    }

    /** Returns the start of the statement. Below {@link ClusterVersion#V0_6}, that is also the value of {@link Intrinsics#NOW}. */
    public Expression selectStatementStart() {
        return hasReached(ClusterVersion.V0_6) ? Intrinsics.STATEMENT_START : Intrinsics.NOW;
    }

    /** Returns whether the data of earlier releases has been converted far enough for this one to serve clients. */
    public boolean isUpgraded() {
        return clusterVersion >= VersionRange.SUPPORTED.min();
    }

    /** Returns whether the cluster has never had a relation or type. Only such a cluster can become the target of a restore. */
    public boolean isUnused() {
        return nextId == SystemTables.FIRST_USER_ID;
    }

    /** Returns whether a restore has started and not finished. */
    public boolean isRestoring() {
        return tables.values().stream().anyMatch(table -> table.kind() == TableKind.RESTORING);
    }

    public TableDefinition getTable(int tableId) {
        TableDefinition table = tables.get(tableId);
        if (table == null) {
            throw new SqlException(SqlState.UNDEFINED_TABLE, "relation with id " + tableId + " does not exist");
        }
        return table;
    }

    /** Returns the tables that have a foreign key to the table {@code parentTableId}, which may be among them, in the order of their ids. */
    public List<TableDefinition> listChildTables(int parentTableId) {
        return tables.values().stream()
                .filter(table -> table.foreignKeys().stream().anyMatch(key -> key.parentTableId() == parentTableId))
                .toList();
    }

    public ViewFragment getFragment(int fragmentId) {
        return views.values().stream()
                .flatMap(view -> view.listFragments().stream())
                .filter(fragment -> fragment.table().id() == fragmentId)
                .findFirst()
                .orElseThrow(() -> new SqlException(
                        SqlState.UNDEFINED_TABLE, "materialized view fragment " + fragmentId + " does not exist"));
    }

    private Catalog createCopy(Consumer<Builder> change) {
        Builder builder = new Builder();
        change.accept(builder);
        return new Catalog(
                builder.version,
                builder.nextId,
                builder.tables,
                builder.views,
                builder.users,
                builder.settings,
                builder.retiredNames,
                builder.clusterVersion,
                builder.publications,
                builder.sequences,
                builder.privileges,
                builder.types,
                builder.comments);
    }

    /** The components of a copy. */
    private final class Builder {
        private long version = version();
        private int nextId = nextId();
        private Map<Integer, TableDefinition> tables = tables();
        private Map<Integer, ViewDefinition> views = views();
        private Map<String, UserDefinition> users = users();
        private Map<String, String> settings = settings();
        private Map<RetiredNames.Name, Long> retiredNames = retiredNames();
        private int clusterVersion = clusterVersion();
        private @Nullable Publications publications = publications();
        private Map<Integer, SequenceDefinition> sequences = sequences();
        private @Nullable Privileges privileges = privileges();
        private Map<Integer, TypeDefinition> types = types();
        private Map<CommentTarget, String> comments = comments();
    }
}
