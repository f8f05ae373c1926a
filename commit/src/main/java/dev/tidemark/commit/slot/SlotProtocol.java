package dev.tidemark.commit.slot;

import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls about slots that the log leader serves. Each may be repeated. */
public final class SlotProtocol {
    /** A lease that is not renewed for this long ends. */
    public static final long LEASE_TIMEOUT_MILLIS = 5_000;

    public static final Endpoint<Empty, SlotReport> GET_SLOTS =
            Endpoint.of("slot.get-slots", Lane.BULK, Empty.class, SlotReport.class);

    /** Takes or renews the lease of a slot, and then makes the change, if any. */
    public static final Endpoint<SlotRequest, Empty> USE_SLOT =
            Endpoint.of("slot.use-slot", Lane.CONTROL, SlotRequest.class, Empty.class);

    private SlotProtocol() {}

    /** The session that uses a slot. Only one does at a time, but no position depends on that. */
    public record SlotOwner(String sessionId, int processId) {}

    public record SlotRequest(
            String name, long slotId, SlotOwner owner, SlotChange.@Nullable Step step, boolean releasesLease) {}

    /**
     * The slots at {@code timestamp}.
     *
     * @param limitBytes a slot that retains more is invalidated
     */
    public record SlotReport(
            String logId, long timestamp, FeedState feed, Map<String, SlotStatus> statuses, long limitBytes) {
        /** Throws unless the slot exists. */
        public Slot getSlot(String name) {
            if (!(feed.slots().get(name) instanceof Slot slot)) {
                throw Slot.createMissingError(name);
            }
            return slot;
        }
    }

    /** {@code retainedBytes} is the most history that a worker keeps only because of the slot. */
    public record SlotStatus(@Nullable SlotOwner owner, long retainedBytes) {}
}
