package dev.tidemark.systemtests.clients;

import static org.jooq.impl.DSL.field;
import static org.jooq.impl.DSL.name;
import static org.jooq.impl.DSL.table;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import org.jooq.CloseableDSLContext;
import org.jooq.DSLContext;
import org.jooq.Field;
import org.jooq.Record;
import org.jooq.Table;
import org.jooq.codegen.GenerationTool;
import org.jooq.exception.DataAccessException;
import org.jooq.exception.IntegrityConstraintViolationException;
import org.jooq.impl.DSL;
import org.jooq.meta.jaxb.Configuration;
import org.jooq.meta.jaxb.Database;
import org.jooq.meta.jaxb.Generator;
import org.jooq.meta.jaxb.Jdbc;
import org.jooq.meta.jaxb.Target;

/** jOOQ's code generator, run-time metadata and DSL. */
final class JooqFramework extends JavaFramework {
    private static final Field<Long> ID = field(name("id"), Long.class);
    private static final Field<Long> TRUCK = field(name("truck_id"), Long.class);
    private static final Field<Integer> DEPOT = field(name("depot_id"), Integer.class);
    private static final Field<Integer> DOCK = field(name("dock"), Integer.class);
    private static final Field<Long> VERSION = field(name("version"), Long.class);

    /** Returns the generated classes. The generator stops at the first catalog query that fails. */
    @Override
    public String describeSchema(String url) throws Exception {
        Path outputDirectory = Files.createTempDirectory("tidemark-jooq");
        try {
            GenerationTool.generate(new Configuration()
                    .withJdbc(new Jdbc().withUrl(url))
                    .withGenerator(new Generator()
                            .withDatabase(new Database().withInputSchema("public"))
                            .withTarget(new Target().withDirectory(outputDirectory.toString()))));
            StringBuilder sources = new StringBuilder();
            try (Stream<Path> files = Files.walk(outputDirectory)) {
                for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                    sources.append(Files.readString(file));
                }
            }
            // PostgreSQL reformats the query of a view, and puts more parentheses around a CHECK constraint.
            return sources.toString()
                    .replaceAll("(?s)(TableOptions\\.\\w*[vV]iew)\\(.*?, where\\)", "$1")
                    .replace("((dock > 0))", "(dock > 0)");
        } finally {
            MoreFiles.deleteRecursively(outputDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    @Override
    public String useFeatures(String url) {
        List<Object> results = new ArrayList<>();
        try (CloseableDSLContext database = DSL.using(url)) {
            Table<?> shipments = findTable(database, "shipments");
            results.add(List.of(shipments.fields()));
            results.add(shipments.getPrimaryKey());
            results.add(shipments.getIndexes());
            database.transaction(outer -> {
                results.add(outer.dsl()
                        .update(shipments)
                        .set(DOCK, DOCK.plus(1))
                        .where(ID.eq(1L))
                        .returningResult(DOCK)
                        .fetchSingle(DOCK));
                try {
                    outer.dsl().transaction(inner -> {
                        inner.dsl().deleteFrom(shipments).where(ID.gt(1L)).execute();
                        inner.dsl().update(shipments).set(DOCK, 0).execute();
                    });
                } catch (IntegrityConstraintViolationException failure) {
                    results.add(failure.sqlState());
                }
                results.add(outer.dsl()
                        .select(ID, DOCK)
                        .from(shipments)
                        .orderBy(ID)
                        .limit(2)
                        .forUpdate()
                        .fetch()
                        .formatCSV());
            });
            results.add(database.fetchCount(shipments));
        }
        return results.toString();
    }

    @Override
    Class<? extends RuntimeException> getConflictClass() {
        return DataAccessException.class;
    }

    @Override
    void attemptReroute(String url, LongToIntFunction docks, Runnable afterRead) {
        try (CloseableDSLContext database = DSL.using(url)) {
            Table<?> shipments = findTable(database, "shipments");
            database.transaction(configuration -> {
                DSLContext transaction = configuration.dsl();
                List<? extends Record> rows = transaction
                        .selectFrom(shipments)
                        .where(TRUCK.eq(TRUCK_ID))
                        .orderBy(ID)
                        .fetch();
                afterRead.run();
                for (Record row : rows) {
                    transaction
                            .insertInto(table(name("reroutes")))
                            .set(field(name("shipment_id")), row.get(ID))
                            .set(field(name("from_depot_id")), row.get(DEPOT))
                            .set(field(name("to_depot_id")), TARGET_DEPOT_ID)
                            .returningResult(ID)
                            .fetchSingle();
                    transaction
                            .update(shipments)
                            .set(DEPOT, TARGET_DEPOT_ID)
                            .set(DOCK, docks.applyAsInt(row.get(ID)))
                            .set(VERSION, VERSION.plus(1))
                            .where(ID.eq(row.get(ID)))
                            .execute();
                }
            });
        }
    }

    private static Table<?> findTable(DSLContext database, String tableName) {
        return database.meta().getTables(name("public", tableName)).getFirst();
    }
}
