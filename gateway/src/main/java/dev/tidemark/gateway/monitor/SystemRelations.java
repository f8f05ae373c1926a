package dev.tidemark.gateway.monitor;

import com.google.common.base.Suppliers;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.gateway.auth.UserDirectory;
import dev.tidemark.gateway.cluster.LeaderCaller;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.feed.SlotClient;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.pgcatalog.CatalogTable;
import dev.tidemark.sql.pgcatalog.PgCatalog;
import dev.tidemark.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The relations that a gateway computes: their definitions for the planner, and their rows. It is immutable once created. */
public final class SystemRelations {
    private static final String SCHEMA = "tidemark";

    private final List<SystemObject> objects = new ArrayList<>();
    private final Map<String, Function<Request, List<Row>>> readers = new HashMap<>();
    private final Map<String, Function<Catalog, List<Row>>> catalogTables = new HashMap<>();

    /** One read of a relation by a session. {@code roleReader} asks the log leader for the latest catalog, and {@code catalogResolver} adds the DDL of the open transaction to one. */
    public record Request(
            Row arguments,
            SessionActivity activity,
            Supplier<UserDefinition.Role> roleReader,
            BooleanSupplier mayReadAllTables,
            SessionSettings settings,
            UnaryOperator<Catalog> catalogResolver) {
        UserDefinition.Role readRole() {
            return roleReader.get();
        }

        Catalog readCatalog(Coordinator coordinator) {
            return catalogResolver.apply(coordinator.refreshCatalog(getCancellation()));
        }

        String getTextArgument() {
            if (!(arguments.get(0) instanceof String text)) {
                throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "the argument must not be null");
            }
            return text;
        }

        /** Returns the only user whose sessions the reader may see and interrupt, or null for all. */
        @Nullable
        String getVisibleUser() {
            return readRole() == UserDefinition.Role.ADMINISTRATOR ? null : activity.getUserName();
        }

        Cancellation getCancellation() {
            return activity.getCancellation();
        }
    }

    private SystemRelations() {}

    public static SystemRelations create(
            Coordinator coordinator,
            SessionDirectory directory,
            LeaderClient leader,
            UserDirectory users,
            Transport transport) {
        SystemRelations relations = new SystemRelations();
        new OutcomeRelations(coordinator).defineRelations(relations);
        new SessionRelations(directory).defineRelations(relations);
        new ClusterRelations(coordinator, leader, users).defineRelations(relations);
        new SlotRelations(coordinator, new SlotClient(coordinator, LeaderCaller.of(leader)), users)
                .defineRelations(relations);
        for (CatalogTable table : PgCatalog.createTables(
                Suppliers.memoize(() -> new SystemCatalog(relations.getObjects()).describeRelations()))) {
            relations.objects.add(table.definition());
            relations.catalogTables.put(
                    table.definition().getQualifiedName(), table.reader().compose(users::includeInitialUser));
        }
        new StorageRelations(transport, coordinator).defineRelations(relations);
        PgCatalog.loadDefinitions().forEach(relations::defineObject);
        return relations;
    }

    public List<SystemObject> getObjects() {
        return List.copyOf(objects);
    }

    /** Returns null unless the rows of the relation depend only on the catalog, in which case {@link #readRelation} does not know it. */
    public @Nullable Function<Catalog, List<Row>> findCatalogTable(String qualifiedName) {
        return catalogTables.get(qualifiedName);
    }

    public List<Row> readRelation(String qualifiedName, Request request) {
        return Objects.requireNonNull(readers.get(qualifiedName), qualifiedName).apply(request);
    }

    /** Defines a table in the schema {@code tidemark}. {@code columns} is a list such as {@code "id int4, name text"}. */
    void defineTable(String name, String columns, Function<Request, List<Row>> reader) {
        defineRelation(new SystemObject.Table(SCHEMA, name, ResultColumn.parseColumns(columns)), reader);
    }

    /** Defines a function of one text argument, as {@link #defineTable} does a table. */
    void defineFunction(String name, String columns, Function<Request, List<Row>> reader) {
        defineFunction(name, List.of(SqlType.TEXT), columns, reader);
    }

    void defineFunction(String name, List<SqlType> argumentTypes, String columns, Function<Request, List<Row>> reader) {
        defineRelation(
                new SystemObject.TableFunction(SCHEMA, name, argumentTypes, ResultColumn.parseColumns(columns)),
                reader);
    }

    void defineRelation(SystemObject object, Function<Request, List<Row>> reader) {
        objects.add(object);
        readers.put(object.getQualifiedName(), reader);
    }

    /** Defines a view or macro, which the planner expands. */
    void defineObject(SystemObject object) {
        objects.add(object);
    }

    /** Returns the text of an enum constant in a view. */
    static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
