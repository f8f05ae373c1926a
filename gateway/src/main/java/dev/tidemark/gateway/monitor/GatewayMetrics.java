package dev.tidemark.gateway.monitor;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.syntax.StatementKind;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The meters of one gateway. Any thread may call it. */
public final class GatewayMetrics {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayMetrics.class);

    /** Fixed buckets are cheaper to record than percentiles, and can be summed over gateways. */
    private static final Duration[] LATENCY_BUCKETS = LongStream.of(1, 2, 5, 10, 20, 50, 100, 250, 1_000, 10_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final MeterRegistry meters;
    private final Map<StatementKind, Counter> statementCounters = new EnumMap<>(StatementKind.class);
    private final Counter transactionCounter;
    private final Counter roundStatementCounter;
    private final Timer commitTimer;

    public GatewayMetrics(MeterRegistry meters) {
        this.meters = meters;
        for (StatementKind kind : StatementKind.values()) {
            statementCounters.put(
                    kind,
                    meters.counter(
                            "tidemark.gateway.statements", "kind", kind.name().toLowerCase(Locale.ROOT)));
        }
        this.transactionCounter = meters.counter("tidemark.gateway.transactions");
        this.roundStatementCounter = meters.counter("tidemark.gateway.commit.statements");
        this.commitTimer = Timer.builder("tidemark.gateway.commit.latency")
                .description("The time of one commit round, including admission and retries")
                .serviceLevelObjectives(LATENCY_BUCKETS)
                .register(meters);
    }

    public void recordStatement(StatementKind kind) {
        Objects.requireNonNull(statementCounters.get(kind)).increment();
    }

    public void recordTransaction() {
        transactionCounter.increment();
    }

    public void recordCommitRound(int statementCount, long elapsedNanos) {
        roundStatementCounter.increment(statementCount);
        commitTimer.record(elapsedNanos, TimeUnit.NANOSECONDS);
    }

    public void recordError(SqlState state) {
        meters.counter("tidemark.gateway.errors", "sqlstate", state.getCode()).increment();
    }

    /** Returns the error that a client receives for {@code failure}, and logs the failure if it is a defect. */
    public static SqlError convertFailure(Throwable failure) {
        SqlError error = SqlError.fromFailure(failure);
        if (error.state() == SqlState.INTERNAL_ERROR) {
            LOGGER.error("internal error in a session", failure);
        }
        return error;
    }
}
