package dev.tidemark.workload.freight;

import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.ArrivalSchedule;
import dev.tidemark.workload.load.ClientPool;
import dev.tidemark.workload.load.TaskGroup;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The connections of one generator for corrections, pipelines, reads, ingest and expiry. They can run several loads in turn. */
final class FreightSessions {
    private static final double EXPIRIES_PER_SECOND = 4;
    private static final RequestSource.Request PROBE =
            new RequestSource.Request(RequestKind.PROBE, client -> client.read(Sql.of("SELECT 1")));

    private final FreightState state;
    private final boolean runsExpiry;
    private final RetryingClient expiryClient;
    private final List<SessionGroup> shortRequestGroups = new ArrayList<>();
    /** Preparing one of these requests takes up to a millisecond, for which a loop would delay its other sessions. */
    private final List<SessionGroup> longRequestGroups = new ArrayList<>();

    private final @Nullable SessionGroup burstGroup;

    /** Sessions that share a Poisson schedule, whose rate is a function of the load level. {@code sources} creates the request source of each. */
    private record SessionGroup(
            List<RetryingClient> clients,
            ToDoubleFunction<LoadLevel> rate,
            Function<RandomGenerator, RequestSource> sources) {}

    FreightSessions(ClientPool pool, FreightState state, RunOptions options) throws SQLException {
        this.state = state;
        GeneratorShare share = state.share();
        double fraction = state.trucks().requestFraction();
        int pipelineSessionCount = options.getSessionCountPerPipelineKind();
        shortRequestGroups.add(new SessionGroup(
                pool.openClients(divideSessions(options.getSessionCount() - 3 * pipelineSessionCount, fraction), false),
                level -> level.corrections() * fraction * options.getCorrectionRate(),
                random -> new Corrections(state, random)));
        for (RequestKind kind : EnumSet.range(RequestKind.PIPELINE_BLIND, RequestKind.PIPELINE_ATOMIC)) {
            longRequestGroups.add(new SessionGroup(
                    pool.openClients(
                            divideSessions(pipelineSessionCount, fraction), kind == RequestKind.PIPELINE_ATOMIC),
                    level -> level.pipelines() * fraction * options.getPipelineRate() / 3,
                    random -> new Pipelines(state, random, kind)));
        }
        shortRequestGroups.add(new SessionGroup(
                pool.openClients(divideSessions(options.getReadSessionCount(), fraction), false),
                level -> level.reads() * fraction * options.getCorrectionRate() * options.readsPerCorrection,
                random -> new Reads(state, random)));
        longRequestGroups.add(openIngestGroup(pool, options, options.getIngestRate()));
        burstGroup = options.burstRate > 0
                ? openIngestGroup(pool, options, options.burstRate - options.getIngestRate())
                : null;
        expiryClient = pool.openClients(1, false).getFirst();
        runsExpiry = options.getIngestRate() > 0 && share.isFirst();
    }

    /** A generator's sessions are proportional to its {@code fraction} of the requests, which depends on its hottest keys. */
    private static int divideSessions(int sessionCount, double fraction) {
        return (int) Math.ceil(sessionCount * fraction);
    }

    private SessionGroup openIngestGroup(ClientPool pool, RunOptions options, double eventsPerSecond)
            throws SQLException {
        return new SessionGroup(
                pool.openClients(
                        divideSessions(
                                options.getIngestSessionCount(eventsPerSecond),
                                1.0 / state.share().count()),
                        false),
                level -> level.ingest()
                        * eventsPerSecond
                        / options.ingestBatchSize
                        / state.share().count(),
                random -> new Ingest(state, random, options.ingestBatchSize));
    }

    /** Starts the sessions that raise the ingest rate to that of the burst. */
    void startBurst(OpenLoop load, SplittableRandom seeds) {
        startGroup(Objects.requireNonNull(burstGroup), TaskGroup.PLATFORM_THREADS, load, LoadLevel.FULL, seeds);
    }

    private static void startGroup(
            SessionGroup group, ThreadFactory threads, OpenLoop load, LoadLevel level, SplittableRandom seeds) {
        double ratePerSecond = group.rate.applyAsDouble(level);
        if (ratePerSecond > 0) {
            ArrivalSchedule schedule = ArrivalSchedule.createPoisson(System.nanoTime(), ratePerSecond);
            for (RetryingClient client : group.clients) {
                RandomGenerator random = seeds.split();
                RequestSource source = level.isProbe() ? () -> PROBE : group.sources.apply(random);
                RequestSource returningSource = () -> {
                    client.tryReturnToInitialHost();
                    return source.createRequest();
                };
                load.startSession(threads, client, schedule, returningSource, random);
            }
        }
    }

    /** The previous load must have stopped. */
    void startSessions(OpenLoop load, LoadLevel level, SplittableRandom seeds) {
        ThreadFactory loopThreads = load.startClientLoops(shortRequestGroups.stream()
                .mapToDouble(group -> group.rate.applyAsDouble(level))
                .sum());
        shortRequestGroups.forEach(group -> startGroup(group, loopThreads, load, level, seeds));
        if (level.isProbe()) {
            return;
        }
        longRequestGroups.forEach(group -> startGroup(group, TaskGroup.PLATFORM_THREADS, load, level, seeds));
        if (runsExpiry) {
            load.startSession(
                    TaskGroup.PLATFORM_THREADS,
                    expiryClient,
                    ArrivalSchedule.createPeriodic(System.nanoTime(), EXPIRIES_PER_SECOND),
                    () -> Ingest.createExpiry(state),
                    seeds.split());
        }
    }
}
