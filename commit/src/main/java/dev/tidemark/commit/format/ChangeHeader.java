package dev.tidemark.commit.format;

import dev.tidemark.commit.slot.UpdateOrder.Part;
import java.util.List;

/**
 * The components of a {@link StatementChange} that the log and a page of changes encode as one number. Below cluster version 6, that number
 * equals {@code tableId}.
 */
public record ChangeHeader(int tableId, int versionIndex, Part part) {
    private static final List<Part> PARTS_BY_CODE = List.of(Part.WHOLE, Part.DELETION, Part.INSERTION);
    private static final int PART_BIT_COUNT = 2;
    private static final int PART_MASK = (1 << PART_BIT_COUNT) - 1;

    public long encode() {
        return ((long) versionIndex << PART_BIT_COUNT | PARTS_BY_CODE.indexOf(part)) << Integer.SIZE | tableId;
    }

    public static ChangeHeader decode(long encoded) {
        int highBits = (int) (encoded >>> Integer.SIZE);
        return new ChangeHeader((int) encoded, highBits >>> PART_BIT_COUNT, PARTS_BY_CODE.get(highBits & PART_MASK));
    }
}
