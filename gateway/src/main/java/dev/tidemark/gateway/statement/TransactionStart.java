package dev.tidemark.gateway.statement;

import dev.tidemark.sql.expression.StatementContext;

/** The value of {@code now()} that the statements of one transaction or split pipeline share. A resubmission takes over that of its committed part. */
public final class TransactionStart {
    /** It is 0 if each statement has its own {@code now()}. */
    private volatile long micros;

    public TransactionStart(long micros) {
        this.micros = micros;
    }

    public long getMicros() {
        return micros;
    }

    /** {@code recordedMicros} is 0 if the outcome has no time. */
    public void adoptRecordedTime(long recordedMicros) {
        if (recordedMicros != 0) {
            micros = recordedMicros;
        }
    }

    /** Returns {@code context} with this time, which may have changed since its statement was queued. */
    StatementContext applyTo(StatementContext context) {
        long current = micros;
        return current == 0 || current == context.getTransactionStartMicros()
                ? context
                : new StatementContext(
                        context.parameters(),
                        context.startMicros(),
                        context.seed(),
                        context.settings(),
                        context.startMicros() - current);
    }
}
