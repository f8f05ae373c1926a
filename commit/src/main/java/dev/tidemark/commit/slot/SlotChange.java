package dev.tidemark.commit.slot;

import dev.tidemark.core.codec.Tag;
import java.util.Set;

/** A change of the slot {@code name} with the id {@code slotId}. It has no effect on another slot of that name, or if it is repeated. */
public record SlotChange(String name, long slotId, SlotChange.Step step) {
    /** What happens to the slot. */
    public sealed interface Step {}

    /** Creates the slot after {@code timestamp}, unless its name is in use or a limit is reached. The leader fills in {@code term} and {@code timestamp}. */
    @Tag(1)
    public record Create(Set<String> publicationNames, long term, long timestamp) implements Step {}

    /** Notes that a consumer receives positions. A slot without publications gets these. */
    @Tag(2)
    public record StartStream(Set<String> publicationNames) implements Step {}

    @Tag(3)
    public record Confirm(RestartPoint restart, long position) implements Step {}

    @Tag(4)
    public record Invalidate(Slot.Invalidation reason) implements Step {}

    @Tag(5)
    public record Drop() implements Step {}

    /** Returns this change as the leader of {@code term} proposes it. */
    public SlotChange withTerm(long term) {
        return step instanceof Create create
                ? new SlotChange(name, slotId, new Create(create.publicationNames(), term, 0))
                : this;
    }

    /** Returns this change as the sequencer appends it at {@code timestamp}. */
    public SlotChange withTimestamp(long timestamp) {
        return step instanceof Create create
                ? new SlotChange(name, slotId, new Create(create.publicationNames(), create.term(), timestamp))
                : this;
    }
}
