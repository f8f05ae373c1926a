package dev.tidemark.gateway.replication;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.gateway.feed.FeedChange;
import dev.tidemark.gateway.feed.FeedReader;
import dev.tidemark.gateway.feed.FeedTransaction;
import dev.tidemark.gateway.feed.SlotLease;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.gateway.wire.FrontendMessage;
import dev.tidemark.gateway.wire.MessageReader;
import dev.tidemark.gateway.wire.OutputBuffer;
import dev.tidemark.sql.catalog.Publication.Operation;
import dev.tidemark.sql.value.FeedPositions;
import dev.tidemark.sql.value.ValueMeter;
import dev.tidemark.transport.loop.CarrierLoop;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** One START_REPLICATION: sends transactions as fast as the client reads them, and receives its confirmations. For the session's thread only. */
final class ReplicationStream {
    /** A stream that has caught up opens at most one window in this time, because each costs a request for every partition. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int FLUSH_BYTES = 64 << 10;

    /** The encoder's buffer can have twice the size of a message, and its values and the output are further copies. */
    private static final int MESSAGE_COPY_COUNT = 4;

    private static final int CHANGES_PER_INPUT_CHECK = 1024;
    private static final int STATUS_UPDATE_BYTES = 34;
    private static final int FLUSHED_POSITION_OFFSET = 9;
    private static final SqlError TIMEOUT = SqlError.of(
            SqlState.CONNECTION_FAILURE,
            "terminating the replication stream, because the client has sent nothing for wal_sender_timeout");

    private final SessionActivity activity;
    private final OutputBuffer output;
    private final MemoryContext memory;
    private final MessageReader reader;
    private final SlotLease lease;
    private final FeedReader feed;
    private final Runnable accessCheck;
    private final PgOutputEncoder encoder;
    private final RestartPoints restartPoints;
    private final long timeoutNanos;

    /** The client has been sent, or does not need, all messages up to this position. */
    private long sentPosition;
    /** What the client has reported as flushed, which may be ahead of this stream. */
    private long flushedPosition;

    private long changeCount;
    private long keepaliveNanos;
    private boolean isReplyDue = true;
    private boolean isFinished;

    /** Only the thread of the lease writes these two. */
    private long receivedBytes;

    private volatile long receiptNanos = System.nanoTime();

    ReplicationStream(
            SessionResources resources,
            MessageReader reader,
            SlotLease lease,
            FeedReader feed,
            PgOutputOptions options,
            Runnable accessCheck) {
        this.activity = resources.activity();
        this.output = resources.writer().getOutput();
        this.memory = resources.work().getMemory();
        this.reader = reader;
        this.lease = lease;
        this.feed = feed;
        this.accessCheck = accessCheck;
        encoder = new PgOutputEncoder(options, resources.settings().getValues().zone());
        restartPoints = new RestartPoints(lease.getSlot().restart());
        long timeoutMillis = resources.settings().getValues().getSenderTimeoutMillis();
        timeoutNanos = timeoutMillis == 0 ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
        sentPosition = lease.getSlot().confirmedPosition();
        flushedPosition = sentPosition;
    }

    /** Sends the unconfirmed transactions that end after {@code startPosition}, until the client ends the stream. */
    void streamFrom(long startPosition) {
        long skippedPosition = Math.max(startPosition, flushedPosition);
        lease.setTickListener(this::checkTimeout);
        try {
            for (exchangeMessages(); !isFinished; exchangeMessages()) {
                sendWindow(skippedPosition);
            }
        } catch (SqlException e) {
            if (e.getState() == SqlState.SNAPSHOT_TOO_OLD) {
                feed.fetchFeed();
            }
            // A client that disconnects has often just sent its last confirmation.
            receiveMessages();
            throw e;
        }
    }

    private void sendWindow(long skippedPosition) {
        long startNanos = System.nanoTime();
        boolean isLatest = feed.openWindow(Long.MAX_VALUE);
        accessCheck.run();
        while (feed.readTransaction() instanceof FeedTransaction transaction) {
            // After a few waits for pages, the thread would encode them on the event loop of other sessions.
            CarrierLoop.leaveLoop();
            if (transaction.getEndPosition() > skippedPosition) {
                sendTransaction(transaction);
            } else {
                exchangeMessagesIfDue();
            }
            if (isFinished) {
                return;
            }
            sentPosition = Math.max(sentPosition, transaction.getEndPosition());
            restartPoints.addPoint(feed.getRestartPoint());
        }
        sentPosition = Math.max(
                sentPosition,
                FeedPositions.getLastPosition(feed.getRestartPoint().timestamp()));
        restartPoints.addPoint(feed.getRestartPoint());
        exchangeMessages();
        if (isLatest && !isFinished) {
            Platform.SYSTEM.sleep(startNanos + POLL_INTERVAL_NANOS - System.nanoTime(), activity.getCancellation());
        }
    }

    /** A transaction without a change in the stream's publications has no messages. */
    private void sendTransaction(FeedTransaction transaction) {
        boolean hasBegun = false;
        long position = transaction.beginPosition();
        while (!isFinished && feed.readChange() instanceof FeedChange change) {
            position++;
            if (encoder.selectOperation(change) instanceof Operation operation) {
                if (!hasBegun) {
                    encoder.writeBegin(transaction);
                    hasBegun = true;
                }
                sendChange(position, operation, change);
            }
            exchangeMessagesIfDue();
        }
        if (hasBegun && !isFinished) {
            encoder.writeCommit(transaction);
        }
    }

    /** A large message waits for its memory, and keeps it until the client can take more. */
    private void sendChange(long position, Operation operation, FeedChange change) {
        long messageBytes = encoder.estimateMessageBytes(change);
        if (messageBytes < ValueMeter.LARGE_BYTES) {
            encoder.writeChange(position, operation, change);
            sentPosition = Math.max(sentPosition, position);
            return;
        }
        try (MemoryContext copies = memory.createChild()) {
            copies.acquireBytes(MESSAGE_COPY_COUNT * messageBytes);
            MemoryContext.UNTRACKED.run(() -> encoder.writeChange(position, operation, change));
            sentPosition = Math.max(sentPosition, position);
            exchangeMessages();
        }
    }

    private void exchangeMessagesIfDue() {
        if (++changeCount % CHANGES_PER_INPUT_CHECK == 0 || encoder.getByteCount() >= FLUSH_BYTES) {
            exchangeMessages();
        }
    }

    private void exchangeMessages() {
        receiveMessages();
        if (isFinished) {
            return;
        }
        activity.checkConnected();
        activity.getCancellation().throwIfCancelled();
        lease.checkHeld();
        accessCheck.run();
        long nowNanos = System.nanoTime();
        if (isReplyDue || nowNanos - keepaliveNanos >= KEEPALIVE_INTERVAL_NANOS) {
            encoder.writeKeepalive(sentPosition, nowNanos - receiptNanos > timeoutNanos / 2);
            keepaliveNanos = nowNanos;
            isReplyDue = false;
        }
        output.writeBytes(encoder.takeMessages());
        output.flush(activity.getCancellation());
        CarrierLoop.leaveLoop();
    }

    private void receiveMessages() {
        try {
            while (!isFinished && reader.hasMessage()) {
                switch (reader.readMessage(activity::checkNotTerminated)) {
                    case FrontendMessage.CopyData(byte[] data) -> receiveFeedback(data);
                    case FrontendMessage.Signal.COPY_DONE -> isFinished = true;
                    case FrontendMessage.Signal.TERMINATE -> throw new ConnectionClosedException();
                    default -> throw createProtocolViolation();
                }
            }
        } finally {
            long position = Math.min(flushedPosition, sentPosition);
            lease.confirmPosition(restartPoints.confirmPosition(position), position);
        }
    }

    /** Hot standby feedback concerns only physical replication. */
    private void receiveFeedback(byte[] data) {
        if (data.length == STATUS_UPDATE_BYTES && data[0] == 'r') {
            flushedPosition = Math.max(flushedPosition, ByteBuffer.wrap(data).getLong(FLUSHED_POSITION_OFFSET));
            isReplyDue |= data[STATUS_UPDATE_BYTES - 1] != 0;
        } else if (data.length == 0 || data[0] != 'h') {
            throw createProtocolViolation();
        }
    }

    /** It counts the bytes that arrive, because the session reads none while it waits for its client. */
    private void checkTimeout() {
        if (activity.getReceivedBytes() != receivedBytes) {
            receivedBytes = activity.getReceivedBytes();
            receiptNanos = System.nanoTime();
        } else if (System.nanoTime() - receiptNanos > timeoutNanos) {
            activity.terminate(TIMEOUT);
        }
    }

    private static ConnectionClosedException createProtocolViolation() {
        return new ConnectionClosedException(SqlState.PROTOCOL_VIOLATION, "unexpected message in a replication stream");
    }
}
