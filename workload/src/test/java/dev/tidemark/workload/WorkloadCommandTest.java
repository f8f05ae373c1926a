package dev.tidemark.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.tidemark.workload.benchmark.CapacityCommand;
import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.ClusterUrl;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.dispatch.DispatchOptions;
import dev.tidemark.workload.dispatch.DispatchRunner;
import dev.tidemark.workload.freight.FreightReport;
import dev.tidemark.workload.freight.PeakTrial;
import dev.tidemark.workload.freight.RunFreightCommand;
import dev.tidemark.workload.load.SnakeCaseJson;
import dev.tidemark.workload.load.TimingOptions;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs the commands against PostgreSQL, in which triggers plant wrong behavior. */
class WorkloadCommandTest {
    @RegisterExtension
    static final PostgresExtension POSTGRES = new PostgresExtension();

    @Test
    void verifiesRepeatedFreightRuns(@TempDir Path directory) throws Exception {
        assertThat(initFreight()).isZero();
        assertThat(runFreight("--sweeps=0").violations()).isEmpty();
        Path csvFile = directory.resolve("latency.csv");
        FreightReport report = runFreight("--sweeps=2", "--latency-csv=" + csvFile);
        assertThat(report.violations()).isEmpty();
        assertThat(report.sweeps())
                .hasSize(2)
                .allSatisfy(sweep -> assertThat(sweep.rowCount()).isBetween(4000L, 4999L));
        assertThat(report.phases().get("steady")).containsKeys("correction", "pipeline_split", "read_view", "ingest");
        assertThat(SnakeCaseJson.MAPPER
                        .valueToTree(report)
                        .at("/phases/steady/correction/p99_millis")
                        .asDouble())
                .isPositive();
        assertThat(Files.readAllLines(csvFile)).anyMatch(line -> line.contains(",hold_update,"));
    }

    @Test
    void commandGroupsAcceptHelp() {
        assertThat(WorkloadCommand.executeCommand("init", "--help")).isZero();
        assertThat(WorkloadCommand.executeCommand("run", "--help")).isZero();
    }

    @Test
    void burstRaisesTheIngestRateAndVerifies() throws Exception {
        assertThat(initFreight()).isZero();
        FreightReport report = runFreight("--sweeps=0", "--ingest-rate=200", "--burst-rate=8000", "--burst-duration=1");
        assertThat(report.violations()).isEmpty();
        // The schedules have 2 batches and 40 on average, whatever the speed of the server.
        assertThat(report.getLatency("burst", "ingest").count()).isBetween(15L, 80L);
    }

    @Test
    void stepsScaleEachRateAndVerify() throws Exception {
        assertThat(initFreight()).isZero();
        FreightReport report =
                runFreight("--sweeps=0", "--correction-rate=100", "--steps=2:0:0,0:3:0,probe:1", "--step-duration=1");
        assertThat(report.violations()).isEmpty();
        assertThat(report.getLatency("step 1 at 2:0:0", "correction").count()).isGreaterThan(140);
        assertThat(report.getLatency("step 1 at 2:0:0", "read").count()).isZero();
        assertThat(report.getLatency("step 2 at 0:3:0", "read").count()).isGreaterThan(220);
        assertThat(report.phases().get("step 2 at 0:3:0"))
                .doesNotContainKeys("update_by_key", "pipeline_split", "ingest");
        assertThat(report.getLatency("step 3 at probe:1", "probe").count()).isGreaterThan(140);
        assertThat(report.phases().get("step 3 at probe:1")).containsOnlyKeys("correction", "read", "probe");
        assertThatThrownBy(() -> runFreight("--steps=1:2")).hasMessageContaining("--steps must be");
    }

    @Test
    void reportsEachPlantedDefect() throws Exception {
        assertThat(initFreight()).isZero();
        executeSql("DROP TRIGGER events_by_depot_insert ON shipment_events");
        plantTrigger(
                "lose_update",
                "UPDATE ON shipments",
                "IF NEW.id % 3 = 0 THEN NEW.version = OLD.version; END IF; RETURN NEW");
        plantTrigger("lose_event", "INSERT ON shipment_events", "RETURN CASE WHEN NEW.id % 50 <> 0 THEN NEW END");
        plantTrigger("skip_expiry", "DELETE ON shipment_events", "RETURN CASE WHEN OLD.id % 50 <> 0 THEN OLD END");
        plantTrigger("lose_hold", "INSERT ON holds", "RETURN NULL");
        plantTrigger("skip_sweep", "DELETE ON holds", "RETURN CASE WHEN OLD.id % 50 <> 0 THEN OLD END");
        plantTrigger("change_reroute", "INSERT ON reroutes", "NEW.shipment_id = 1; RETURN NEW");
        plantTrigger("lose_order", "INSERT ON dispatch_orders", "RETURN CASE WHEN NEW.id % 7 <> 0 THEN NEW END");
        assertThat(runFreight("--sweeps=1").violationCounts())
                .containsKeys(
                        "stale_version",
                        "final_version",
                        "event_count",
                        "expiry",
                        "hold_count",
                        "sweep_count",
                        "sweep_skipped",
                        "reroutes",
                        "pipeline_loss",
                        "view");
        assertThat(WorkloadCommand.executeCommand(
                        "run",
                        "freight",
                        "--url=" + POSTGRES.getUrl(),
                        "--scale=0.02",
                        "--warmup=0",
                        "--duration=1",
                        "--sweeps=0"))
                .isEqualTo(1);
    }

    @Test
    void capacitySearchVerifiesItsTrialsAndReportsNoCapacityAfterAViolation() throws Exception {
        assertThat(initFreight()).isZero();
        CapacityCommand.CapacityReport report = runCapacity("--no-search");
        assertThat(report.violations()).isEmpty();
        assertThat(report.trials()).singleElement().satisfies(trial -> {
            assertThat(trial.latencies()).containsKeys("ingest", "expiry");
            assertThat(trial.latencies().get("read").count())
                    .isGreaterThan(3 * trial.latencies().get("correction").count());
            assertThat(report.capacity()).isEqualTo(trial.missedLimits().isEmpty() ? 100 : 0);
        });

        plantTrigger("lose_event", "INSERT ON shipment_events", "RETURN CASE WHEN NEW.id % 50 <> 0 THEN NEW END");
        CapacityCommand.CapacityReport faulty = runCapacity("--no-search");
        assertThat(faulty.violations()).isNotEmpty();
        assertThat(faulty.capacity()).isZero();
    }

    @Test
    void capacityRunsTheListedRatesInOrder() throws Exception {
        assertThat(initFreight()).isZero();
        CapacityCommand.CapacityReport report = runCapacity("--rates=60,30");
        assertThat(report.violations()).isEmpty();
        assertThat(report.trials()).extracting(PeakTrial::correctionRate).containsExactly(60.0, 30.0);
    }

    private static CapacityCommand.CapacityReport runCapacity(String trialOption) throws SQLException, IOException {
        return CommandLine.populateCommand(
                        new CapacityCommand(),
                        "--url=" + POSTGRES.getUrl(),
                        "--scale=0.1",
                        "--rate=100",
                        "--sessions=12",
                        "--warmup=0",
                        "--duration=2",
                        trialOption)
                .findCapacity();
    }

    @Test
    void keepsTableThatInitDidNotCreate() throws SQLException {
        executeSql("CREATE SCHEMA user_data; CREATE TABLE user_data.holds AS SELECT 7 AS id");
        assertThat(WorkloadCommand.executeCommand(
                        "init", "freight", "--url=" + POSTGRES.getUrl() + "?currentSchema=user_data", "--scale=0.001"))
                .isEqualTo(3);
        assertThat(executeSql("SELECT id FROM user_data.holds").getLong(0)).isEqualTo(7);
    }

    @Test
    void verifiesMicrobenchmarksThroughBothDrivers() {
        assertThat(WorkloadCommand.executeCommand(
                        "run",
                        "micro",
                        "--url=" + POSTGRES.getUrl(),
                        "--rows=5000",
                        "--sessions=2",
                        "--warmup=0",
                        "--duration=1",
                        "--benchmarks=update_zipf,blind_pipeline,ingest,copy_2000",
                        "--clients=jdbc_literal,pgbench_prepared"))
                .isZero();
    }

    @Test
    void generatorsShareTheLoadAndReportEachOthersViolations() throws Exception {
        assertThat(initFreight()).isZero();
        List<FreightReport> reports = runGenerators("correct", "--sweeps=1");
        assertThat(reports).allSatisfy(report -> {
            assertThat(report.violations()).isEmpty();
            assertThat(report.sweeps()).hasSize(1);
            assertThat(report.getLatency("steady", "correction").count())
                    .isPositive()
                    .isEqualTo(reports.getFirst()
                            .getLatency("steady", "correction")
                            .count());
        });

        // This is the hottest truck, which belongs to the last generator.
        plantTrigger(
                "skip_last_generator",
                "UPDATE ON shipments",
                "IF OLD.truck_id = 1262 THEN NEW.version = OLD.version; END IF; RETURN NEW");
        assertThat(runGenerators("faulty", "--sweeps=0"))
                .allSatisfy(report -> assertThat(report.violationCounts()).containsKey("final_version"));
    }

    private static List<FreightReport> runGenerators(String runName, String sweepOption) throws Exception {
        List<Future<FreightReport>> futures = new ArrayList<>();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (int index = 0; index < 3; index++) {
                String indexOption = "--generator-index=" + index;
                futures.add(executor.submit(
                        () -> runFreight("--generators=3", indexOption, "--run-name=" + runName, sweepOption)));
            }
        }
        return futures.stream().map(Future::resultNow).toList();
    }

    @Test
    void verifiesDispatchShapes() {
        assertThat(WorkloadCommand.executeCommand(
                        "run",
                        "dispatch",
                        "--url=" + POSTGRES.getUrl(),
                        "--parcels=10000",
                        "--sessions=4",
                        "--input-rate=100",
                        "--warmup=0",
                        "--duration=1"))
                .isZero();
    }

    @Test
    void reportsEachBrokenDispatchInvariant() throws Exception {
        DispatchRunner runner = new DispatchRunner(
                new Database(ClusterUrl.parse(POSTGRES.getUrl())),
                CommandLine.populateCommand(new DispatchOptions(), "--parcels=10000"),
                new TimingOptions(),
                new Violations());
        runner.loadTables();
        executeSql(
                "UPDATE dispatch_parcels SET weight = 99, volume = 99, declared_value = 99999, door = 1, priority = 1"
                        + " WHERE id < 2");
        executeSql("INSERT INTO dispatch_confirmations (sighting_id) VALUES (1), (1)");
        executeSql("INSERT INTO dispatch_settlements (account_id, cents) VALUES (99, 9001 * 1000)");
        executeSql("UPDATE dispatch_tasks SET status = 'taken', change_count = 2 WHERE id = 1");
        executeSql("DELETE FROM dispatch_parcels WHERE zone = 5");

        runner.checkTables();

        assertThat(runner.violations().getCounts())
                .containsOnlyKeys(
                        "trailer_weight",
                        "yard_volume",
                        "lane_value",
                        "door",
                        "priority",
                        "confirmation",
                        "task",
                        "balance",
                        "view");
    }

    @Test
    void rejectsInvalidOptions() {
        assertThat(WorkloadCommand.executeCommand("run", "freight", "--url=" + POSTGRES.getUrl(), "--sessions=0"))
                .isEqualTo(2);
        assertThat(WorkloadCommand.executeCommand("run", "history", "--url=" + POSTGRES.getUrl()))
                .isEqualTo(2);
    }

    private static int initFreight() {
        return WorkloadCommand.executeCommand("init", "freight", "--url=" + POSTGRES.getUrl(), "--scale=0.001");
    }

    private static FreightReport runFreight(String... options) throws SQLException, IOException {
        List<String> arguments = Lists.newArrayList(
                "--url=" + POSTGRES.getUrl(),
                "--scale=0.03",
                "--sessions=12",
                "--pipeline-rate=45",
                "--warmup=0",
                "--duration=2",
                "--after-sweep=0");
        arguments.addAll(List.of(options));
        return CommandLine.populateCommand(new RunFreightCommand(), arguments.toArray(String[]::new))
                .runWorkload();
    }

    private static void plantTrigger(String name, String event, String body) throws SQLException {
        executeSql("CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; END $$"
                .formatted(name, body));
        executeSql("CREATE TRIGGER %1$s BEFORE %2$s FOR EACH ROW EXECUTE FUNCTION %1$s()".formatted(name, event));
    }

    private static ClientResult executeSql(String text) throws SQLException {
        try (RetryingClient client = POSTGRES.connectToDatabase().openBulkClient()) {
            return client.read(Sql.of(text));
        }
    }
}
