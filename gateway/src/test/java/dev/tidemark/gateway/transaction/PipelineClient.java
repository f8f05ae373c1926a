package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.transaction.Command.Kind;
import java.util.List;
import java.util.SplittableRandom;

/** An application with one connection at a time. It submits requests, and then submits them again or looks them up. */
final class PipelineClient {
    private static final long MAX_SUBMISSION_DELAY_NANOS = 4_000_000;

    private final PipelineSimulation simulation;
    private final SplittableRandom random;
    private final String userName;
    private final boolean isAtomic;
    private SimulatedConnection connection;
    private SessionModel model;

    PipelineClient(PipelineSimulation simulation, String userName, boolean isAtomic) {
        this.simulation = simulation;
        this.userName = userName;
        this.isAtomic = isAtomic;
        random = simulation.platform.getRandom();
    }

    /** Runs a random request under the unique {@code name}. */
    void runRequest(String name) {
        long millis = simulation.cluster.getState().lastTimestamp() / 1_000 + (random.nextInt(16) == 0 ? 300 : 0);
        RequestScript script = RequestScript.draw(random, name, millis, isAtomic);
        if (script.requestId() == null) {
            submitRequest(script);
            if (connection == null) {
                lookUpOutcomes("status, commit_timestamp FROM tidemark.session_outcomes", model.getSessionId());
            }
            return;
        }
        if (random.nextInt(3) == 0) {
            simulation.platform.runInBackground(() -> {
                simulation.platform.sleep(
                        simulation.platform.drawDelayNanos(MAX_SUBMISSION_DELAY_NANOS), new Cancellation());
                submitElsewhere(userName, drawResubmission(script));
            });
        }
        submitRequest(script);
        while (random.nextInt(5) < (connection == null ? 4 : 2)) {
            switch (random.nextInt(12)) {
                case 0, 1, 2 -> lookUpOutcomes("status, commit_timestamps FROM tidemark.outcome", script.requestId());
                case 3 -> submitElsewhere(PipelineSimulation.OTHER_USER, script);
                case 4, 5 -> submitElsewhere(userName, drawResubmission(script));
                default -> submitRequest(drawResubmission(script));
            }
        }
    }

    /** Sends {@code sql}, which must succeed, by itself. */
    void executeDdl(String sql) {
        assertThat(sendPipeline(List.of(Command.create(Kind.DDL, sql, ""), Command.SYNC), true).errorState)
                .as(sql)
                .isNull();
    }

    void disconnect() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    private RequestScript drawResubmission(RequestScript script) {
        return random.nextInt(6) == 0 ? script.replaceWrite(random) : script;
    }

    private void submitElsewhere(String otherUserName, RequestScript script) {
        PipelineClient other = new PipelineClient(simulation, otherUserName, isAtomic);
        other.submitRequest(script);
        other.disconnect();
    }

    private void submitRequest(RequestScript script) {
        int assignmentIndex = Iterables.indexOf(script.commands(), command -> command.kind() == Kind.SET_ID);
        int sentCount = 0;
        for (List<Command> pipeline : script.listPipelines()) {
            Exchange exchange = sendPipeline(pipeline, script.isSimple());
            // Outside the block that was to assign the id, the rest would be another request.
            boolean lacksId = script.requestId() != null
                    && script.commands().getFirst().equals(Command.BEGIN)
                    && (assignmentIndex >= sentCount + exchange.completions.size()
                            || exchange.status == 'I'
                            || pipeline.contains(Command.COMMIT));
            sentCount += pipeline.size();
            if (connection != null
                    && exchange.errorState != null
                    && !lacksId
                    && !model.listSavepoints().isEmpty()) {
                exchange = sendPipeline(
                        List.of(Command.createRollbackTo(model.listSavepoints().getLast()), Command.SYNC), false);
            }
            if (connection == null || (exchange.errorState != null && (lacksId || !script.continuesAfterError()))) {
                break;
            }
        }
        if (connection != null && (script.requestId() != null || model.getStatus() != 'I')) {
            List<Command> cleanUp = model.getStatus() == 'I'
                    ? List.of(Command.RESET_ID, Command.SYNC)
                    : List.of(Command.ROLLBACK, Command.RESET_ID, Command.SYNC);
            if (sendPipeline(cleanUp, false).errorState != null) {
                disconnect();
            }
        }
    }

    private void lookUpOutcomes(String clauses, String id) {
        sendPipeline(
                List.of(Command.create(Kind.LOOK_UP, "SELECT %s('%s')".formatted(clauses, id), id), Command.SYNC),
                false);
    }

    private Exchange sendPipeline(List<Command> commands, boolean isSimple) {
        if (connection == null) {
            connection = simulation.openConnection(userName, isAtomic);
            model = simulation.addSession(
                    new SessionModel(connection.getSessionId(), userName, isAtomic, simulation::isCommitted));
        }
        Exchange exchange = connection.sendPipeline(commands, isSimple, simulation.getClientFaultProbability());
        try {
            model.followPipeline(exchange);
        } catch (AssertionError e) {
            throw new AssertionError("the last pipeline breaks a rule in " + model, e);
        }
        if (model.isUncertain()) {
            disconnect();
        }
        return exchange;
    }
}
