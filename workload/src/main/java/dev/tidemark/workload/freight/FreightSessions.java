package dev.tidemark.workload.freight;

import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.load.ArrivalSchedule;
import dev.tidemark.workload.load.ClientPool;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The connections of one generator for corrections, pipelines, reads, ingest and expiry. They can run several loads in turn. */
final class FreightSessions {
    private static final double EXPIRIES_PER_SECOND = 4;

    private final FreightState state;
    private final boolean runsExpiry;
    private final RetryingClient expiryClient;
    private final List<SessionGroup> groups = new ArrayList<>();
    private final @Nullable SessionGroup burstGroup;

    /** Sessions that share a Poisson schedule, whose rate is a function of the correction rate. {@code sources} creates the request source of each. */
    private record SessionGroup(
            List<RetryingClient> clients, DoubleUnaryOperator rate, Function<RandomGenerator, RequestSource> sources) {}

    FreightSessions(ClientPool pool, FreightState state, RunOptions options) throws SQLException {
        this.state = state;
        GeneratorShare share = state.share();
        double fraction = share.estimateZipfFraction(state.dataset());
        int pipelineSessionCount = options.getSessionCountPerPipelineKind();
        groups.add(new SessionGroup(
                pool.openClients(share.divideSessions(options.getSessionCount() - 3 * pipelineSessionCount), false),
                correctionRate -> fraction * correctionRate,
                random -> new Corrections(state, random)));
        for (RequestKind kind : EnumSet.range(RequestKind.PIPELINE_BLIND, RequestKind.PIPELINE_ATOMIC)) {
            groups.add(new SessionGroup(
                    pool.openClients(share.divideSessions(pipelineSessionCount), kind == RequestKind.PIPELINE_ATOMIC),
                    _ -> fraction * options.getPipelineRate() / 3,
                    random -> new Pipelines(state, random, kind)));
        }
        groups.add(new SessionGroup(
                pool.openClients(share.divideSessions(options.getReadSessionCount()), false),
                correctionRate -> fraction * correctionRate * options.readsPerCorrection,
                random -> new Reads(state, random)));
        groups.add(openIngestGroup(pool, options, options.getIngestRate()));
        burstGroup = options.burstRate > 0
                ? openIngestGroup(pool, options, options.burstRate - options.getIngestRate())
                : null;
        expiryClient = pool.openClients(1, false).getFirst();
        runsExpiry = options.getIngestRate() > 0 && share.isFirst();
    }

    private SessionGroup openIngestGroup(ClientPool pool, RunOptions options, double eventsPerSecond)
            throws SQLException {
        return new SessionGroup(
                pool.openClients(state.share().divideSessions(options.getIngestSessionCount(eventsPerSecond)), false),
                _ -> eventsPerSecond / options.ingestBatchSize / state.share().count(),
                random -> new Ingest(state, random, options.ingestBatchSize));
    }

    /** Starts the sessions that raise the ingest rate to that of the burst. */
    void startBurst(OpenLoop load, SplittableRandom seeds) {
        startGroup(Objects.requireNonNull(burstGroup), load, 0, seeds);
    }

    private static void startGroup(SessionGroup group, OpenLoop load, double correctionRate, SplittableRandom seeds) {
        double ratePerSecond = group.rate.applyAsDouble(correctionRate);
        if (ratePerSecond > 0) {
            ArrivalSchedule schedule = ArrivalSchedule.createPoisson(System.nanoTime(), ratePerSecond);
            for (RetryingClient client : group.clients) {
                RandomGenerator random = seeds.split();
                load.startSession(client, schedule, group.sources.apply(random), random);
            }
        }
    }

    /** {@code correctionRate} is that of all generators together. The previous load must have stopped. */
    void startSessions(OpenLoop load, double correctionRate, SplittableRandom seeds) {
        groups.forEach(group -> startGroup(group, load, correctionRate, seeds));
        if (runsExpiry) {
            load.startSession(
                    expiryClient,
                    ArrivalSchedule.createPeriodic(System.nanoTime(), EXPIRIES_PER_SECOND),
                    () -> Ingest.createExpiry(state),
                    seeds.split());
        }
    }
}
