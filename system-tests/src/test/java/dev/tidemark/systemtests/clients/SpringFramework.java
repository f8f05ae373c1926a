package dev.tidemark.systemtests.clients;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongToIntFunction;
import javax.sql.DataSource;
import org.springframework.dao.ConcurrencyFailureException;
import org.springframework.dao.DuplicateKeyException;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.core.simple.SimpleJdbcInsert;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.TransactionTemplate;

/** Spring's {@code TransactionTemplate} and {@code JdbcTemplate}. */
final class SpringFramework extends JavaFramework {
    @Override
    public String describeSchema(String url) {
        SimpleJdbcInsert insert = createRerouteInsert(new DriverManagerDataSource(url));
        insert.compile();
        return insert.getInsertString();
    }

    @Override
    public String useFeatures(String url) {
        DataSource source = new DriverManagerDataSource(url);
        JdbcTemplate jdbc = new JdbcTemplate(source);
        TransactionTemplate nested = new TransactionTemplate(new JdbcTransactionManager(source));
        nested.setPropagationBehavior(TransactionDefinition.PROPAGATION_NESTED);
        List<Object> results = new ArrayList<>();
        nested.executeWithoutResult(_ -> {
            results.add(jdbc.update("UPDATE shipments SET dock = dock + 1 WHERE truck_id = ?", 2));
            try {
                nested.executeWithoutResult(_ -> {
                    jdbc.update("DELETE FROM shipments");
                    jdbc.update("INSERT INTO depots (id, code, name) VALUES (4, 'NOR', 'second north')");
                });
            } catch (DuplicateKeyException failure) {
                results.add(findSqlState(failure));
            }
            results.add(jdbc.queryForList("SELECT * FROM depot_loads"));
        });
        TransactionTemplate readOnly = new TransactionTemplate(new JdbcTransactionManager(source));
        readOnly.setReadOnly(true);
        readOnly.setIsolationLevel(TransactionDefinition.ISOLATION_REPEATABLE_READ);
        readOnly.setTimeout(60);
        readOnly.executeWithoutResult(_ -> results.add(jdbc.queryForList("SELECT sum(dock) FROM shipments")));
        return results.toString();
    }

    @Override
    Class<? extends RuntimeException> getConflictClass() {
        return ConcurrencyFailureException.class;
    }

    @Override
    void attemptReroute(String url, LongToIntFunction docks, Runnable afterRead) {
        DataSource source = new DriverManagerDataSource(url);
        JdbcTemplate jdbc = new JdbcTemplate(source);
        SimpleJdbcInsert insert = createRerouteInsert(source);
        new TransactionTemplate(new JdbcTransactionManager(source)).executeWithoutResult(_ -> {
            List<Map<String, Object>> shipments =
                    jdbc.queryForList("SELECT id, depot_id FROM shipments WHERE truck_id = ? ORDER BY id", TRUCK_ID);
            afterRead.run();
            for (Map<String, Object> shipment : shipments) {
                long id = (Long) shipment.get("id");
                insert.executeAndReturnKey(Map.of(
                        "shipment_id", id, "from_depot_id", shipment.get("depot_id"), "to_depot_id", TARGET_DEPOT_ID));
                jdbc.update(
                        "UPDATE shipments SET depot_id = ?, dock = ?, version = version + 1 WHERE id = ?",
                        TARGET_DEPOT_ID,
                        docks.applyAsInt(id),
                        id);
            }
        });
    }

    private static SimpleJdbcInsert createRerouteInsert(DataSource source) {
        return new SimpleJdbcInsert(source).withTableName("reroutes").usingGeneratedKeyColumns("id");
    }
}
