package dev.tidemark.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;

/** The retry loop that the Java applications share. */
abstract class JavaFramework implements Framework {
    static final long TRUCK_ID = 1;
    static final int TARGET_DEPOT_ID = 2;

    private static final long LAST_SHIPMENT_ID = 20;
    private static final int DEFAULT_DOCK = 7;
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** Makes one attempt. {@code docks} maps a shipment's id to its new dock. */
    abstract void attemptReroute(String url, LongToIntFunction docks, Runnable afterRead);

    /** Returns the class of exception that the manual tells applications to catch for 40001. */
    abstract Class<? extends RuntimeException> getConflictClass();

    @Override
    public final String runReroute(String url, int lastDock, @Nullable String concurrentSql) {
        List<String> outcomes = new ArrayList<>();
        do {
            try {
                attemptReroute(url, id -> id == LAST_SHIPMENT_ID ? lastDock : DEFAULT_DOCK, () -> {
                    if (concurrentSql != null && outcomes.isEmpty()) {
                        new JdbcTemplate(new DriverManagerDataSource(url)).execute(concurrentSql);
                    }
                });
                outcomes.add("committed");
            } catch (RuntimeException failure) {
                outcomes.add(findSqlState(failure));
                if (outcomes.getLast().equals("40001")) {
                    assertThat(failure).isInstanceOf(getConflictClass());
                }
            }
        } while (outcomes.getLast().equals("40001") && outcomes.size() < MAX_ATTEMPT_COUNT);
        return String.join(" ", outcomes);
    }

    static String findSqlState(RuntimeException failure) {
        SQLException cause =
                Iterables.getFirst(Iterables.filter(Throwables.getCausalChain(failure), SQLException.class), null);
        if (cause == null) {
            throw failure;
        }
        return cause.getSQLState();
    }
}
