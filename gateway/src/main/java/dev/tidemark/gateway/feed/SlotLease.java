package dev.tidemark.gateway.feed;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.commit.slot.RestartPoint;
import dev.tidemark.commit.slot.Slot;
import dev.tidemark.commit.slot.SlotChange;
import dev.tidemark.commit.slot.SlotProtocol.SlotOwner;
import dev.tidemark.commit.slot.SlotProtocol.SlotRequest;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.cluster.Platform;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A session's exclusive use of a slot. A background thread renews it and logs the confirmations, so that neither waits for the client. */
public final class SlotLease implements AutoCloseable {
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int TICKS_PER_RENEWAL = 10;
    private static final long REQUEST_TIMEOUT_MILLIS = 3_000;
    private static final SqlError CLOSED =
            SqlError.of(SqlState.QUERY_CANCELED, "the lease of the replication slot has ended");

    private final SlotClient client;
    private final Slot slot;
    private final SlotOwner owner;
    private final Cancellation renewals = new Cancellation();
    private final Thread renewer;

    private volatile SlotChange.Confirm confirmation;
    private volatile @Nullable SqlError failure;
    private volatile Runnable tickListener = () -> {};

    SlotLease(SlotClient client, Slot slot, SlotOwner owner) {
        this.client = client;
        this.slot = slot;
        this.owner = owner;
        confirmation = new SlotChange.Confirm(slot.restart(), slot.confirmedPosition());
        renewer = Thread.ofVirtual().name("slot-lease").unstarted(this::renewUntilClosed);
        renewer.start();
    }

    /** Returns the slot as it was when the lease began. */
    public Slot getSlot() {
        return slot;
    }

    /** Makes the confirmation durable soon, and at the latest in {@link #close}. */
    public void confirmPosition(RestartPoint restart, long position) {
        confirmation = new SlotChange.Confirm(restart, position);
    }

    /** Sets what the background thread runs about ten times a second. */
    public void setTickListener(Runnable listener) {
        tickListener = listener;
    }

    /** Throws if the slot has been invalidated, dropped or taken by another session. */
    public void checkHeld() {
        if (failure instanceof SqlError error) {
            throw error.toException();
        }
    }

    SlotRequest createRequest(SlotChange.@Nullable Step step, boolean releasesLease) {
        return new SlotRequest(slot.name(), slot.id(), owner, step, releasesLease);
    }

    /** A restart point that advances by itself, because the tables are idle, is logged only with a renewal. */
    private void renewUntilClosed() {
        SlotChange.Confirm logged = confirmation;
        for (int tick = 1; !renewals.isCancelled() && failure == null; tick++) {
            try {
                Platform.SYSTEM.sleep(TICK_NANOS, renewals);
                tickListener.run();
                SlotChange.Confirm current = confirmation;
                if (current.position() != logged.position() || tick % TICKS_PER_RENEWAL == 0) {
                    // A request that close() interrupted could arrive after the release, and renew the lease.
                    client.sendRequest(createRequest(current.equals(logged) ? null : current, false), createTimeout());
                    logged = current;
                }
            } catch (SqlException e) {
                if (e.getState() != SqlState.QUERY_CANCELED && e.getState() != SqlState.CANNOT_CONNECT_NOW) {
                    failure = e.getError();
                }
            }
        }
    }

    /** If the leader does not answer, the lease expires, and the consumer receives the unconfirmed transactions again. */
    @Override
    public void close() {
        renewals.cancel(CLOSED);
        Uninterruptibles.joinUninterruptibly(renewer);
        try {
            client.sendRequest(createRequest(confirmation, true), createTimeout());
        } catch (SqlException e) {
            failure = e.getError();
        }
    }

    private static Cancellation createTimeout() {
        Cancellation timeout = new Cancellation();
        CompletableFuture.delayedExecutor(REQUEST_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .execute(() -> timeout.cancel(CLOSED));
        return timeout;
    }
}
