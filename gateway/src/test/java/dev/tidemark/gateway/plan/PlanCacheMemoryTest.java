package dev.tidemark.gateway.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.LiveHeap;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.statement.Planner;
import dev.tidemark.sql.statement.PlannerFixture;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the weight of each kind of cached plan with the heap that it retains once its catalog has been replaced. */
class PlanCacheMemoryTest {
    private static final Codec<Catalog> CATALOG_CODEC = Codec.of(Catalog.class);
    private static final byte[] ENCODED_CATALOG = CATALOG_CODEC.encode(createCatalog());
    private static final long MEASURED_BYTES = 6 << 20;

    private final PlanCache emptyCache = createCache(0);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT status FROM shipments WHERE id = $1",
                "SELECT * FROM routes WHERE id = $1",
                "SELECT id FROM checked_0 WHERE id = $1",
                "SELECT * FROM held WHERE truck_id = $1 ORDER BY hold_id LIMIT 10",
                "SELECT * FROM loads",
                "SELECT depot_id, rank() OVER (ORDER BY count(*)), max(eta) FROM shipments GROUP BY 1",
                "SELECT * FROM shipments s WHERE NOT EXISTS (SELECT FROM holds WHERE shipment_id = s.id) FOR UPDATE",
                "INSERT INTO holds VALUES ($1, $2, $3, now())",
                "INSERT INTO routes (id) VALUES ($1)",
                "INSERT INTO checked_0 (id, depot_id) VALUES ($1, $2)",
                "INSERT INTO reroutes SELECT id, depot_id, 1 FROM shipments WHERE status = $1",
                "INSERT INTO depots VALUES ($1) ON CONFLICT (id) DO UPDATE SET id = 0",
                "UPDATE shipments SET version = version + 1 WHERE id = $1 RETURNING *",
                "UPDATE checked_0 SET weight_0 = 1 WHERE id = $1",
                "UPDATE trucks SET id = id + 1",
                "DELETE FROM holds WHERE created_at < $1",
                "DELETE FROM depots WHERE id = $1",
                "DELETE FROM trucks WHERE id = $1",
                "MERGE INTO trucks USING depots ON trucks.id = depots.id WHEN MATCHED THEN DELETE",
                "WITH gone AS (DELETE FROM trucks RETURNING id) INSERT INTO routes (id) SELECT id FROM gone",
                "TRUNCATE depots CASCADE",
                "COPY routes FROM STDIN",
                "COPY shipments TO STDOUT",
                "DECLARE c CURSOR FOR SELECT * FROM held",
                "EXPLAIN ANALYZE DELETE FROM trucks"
            })
    void weightCoversRetainedBytes(String text) {
        long weight = PlanCache.estimateEntryBytes(compilePlan(text));
        int planCount = (int) (MEASURED_BYTES / weight) + 1;

        long retainedBytes = LiveHeap.measureRetainedBytes(() ->
                IntStream.range(0, planCount).mapToObj(_ -> compilePlan(text)).toList());

        assertThat(weight * planCount).isGreaterThanOrEqualTo(retainedBytes);
    }

    @Test
    void retainsNoPrivateCatalogOfAnEarlierVersion() {
        PlanCache cache = createCache(64 << 20);

        long retainedBytes = LiveHeap.measureRetainedBytes(() -> {
            for (int version = 1; version <= 200; version++) {
                Catalog catalog = CATALOG_CODEC.decode(ENCODED_CATALOG).withVersion(version);
                cache.getPlan("CREATE TABLE migrations (id int)", List.of(), catalog);
                cache.getPlan("DELETE FROM holds", List.of(), catalog.toPrivate());
            }
            return cache;
        });

        assertThat(retainedBytes).isLessThan(MEASURED_BYTES);
    }

    /** Each plan has its own copy of the catalog and of the parse tree. */
    private CompiledStatement compilePlan(String text) {
        return emptyCache.getPlan(text, List.of(), CATALOG_CODEC.decode(ENCODED_CATALOG));
    }

    private static PlanCache createCache(long maxBytes) {
        return new PlanCache(new Planner(List.of(), password -> password), maxBytes, new SimpleMeterRegistry());
    }

    private static Catalog createCatalog() {
        PlannerFixture schema = PlannerFixture.createFreight().applyDdl("""
                CREATE MATERIALIZED VIEW loads AS
                  SELECT depot_id, count(*) FROM shipments s JOIN holds h ON h.shipment_id = s.id GROUP BY depot_id;
                CREATE TABLE depots (id int PRIMARY KEY);
                CREATE TABLE trucks (id int PRIMARY KEY)""");
        schema.applyDdl(
                "CREATE TABLE routes (id int PRIMARY KEY, " + listColumns(30, "depot_# int REFERENCES depots") + ")");
        String checkedColumns = listColumns(8, "weight_# int CHECK (weight_# BETWEEN 0 AND 1000)");
        for (int index = 0; index < 10; index++) {
            schema.applyDdl("CREATE TABLE checked_" + index + " (id int PRIMARY KEY, depot_id int REFERENCES depots,"
                    + " truck_id int REFERENCES trucks ON DELETE CASCADE ON UPDATE CASCADE, " + checkedColumns + ")");
        }
        return schema.getCatalog();
    }

    private static String listColumns(int count, String template) {
        return IntStream.range(0, count)
                .mapToObj(index -> template.replace("#", String.valueOf(index)))
                .collect(Collectors.joining(", "));
    }
}
