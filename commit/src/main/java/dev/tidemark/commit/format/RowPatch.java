package dev.tidemark.commit.format;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.ValueCodec;
import java.util.Arrays;

/**
 * Encodes a row as its difference from another of the same width. Each differing column is one edit: the number of bytes to copy
 * plus 1, the number of bytes to skip, and the bytes to insert. A 0 ends the edits, and the rest of the old row is copied.
 */
final class RowPatch {
    private RowPatch() {}

    /** Appends the patch from {@code oldRow} to {@code newRow}. Returns false, and appends nothing, unless it is the shorter. */
    static boolean tryWrite(ByteWriter writer, byte[] oldRow, byte[] newRow) {
        ByteReader oldValues = new ByteReader(oldRow);
        ByteReader newValues = new ByteReader(newRow);
        int width = oldValues.readCount();
        if (width != newValues.readCount()) {
            return false;
        }
        int startLength = writer.getLength();
        int copyOffset = 0;
        for (int column = 0; column < width; column++) {
            int oldOffset = oldValues.getPosition();
            int newOffset = newValues.getPosition();
            ValueCodec.skipValue(oldValues);
            ValueCodec.skipValue(newValues);
            int oldEnd = oldValues.getPosition();
            int newEnd = newValues.getPosition();
            if (!Arrays.equals(oldRow, oldOffset, oldEnd, newRow, newOffset, newEnd)) {
                writer.writeUnsigned(oldOffset - copyOffset + 1L);
                writer.writeUnsigned(oldEnd - oldOffset);
                writer.writeUnsigned(newEnd - newOffset);
                writer.writeRaw(newRow, newOffset, newEnd - newOffset);
                copyOffset = oldEnd;
            }
        }
        writer.writeUnsigned(0);
        if (writer.getLength() - startLength >= newRow.length) {
            writer.truncate(startLength);
            return false;
        }
        return true;
    }

    /** Returns whether {@code patch} replaces the value that starts {@code valueOffset} bytes into the old row. */
    static boolean replacesValue(ByteReader patch, int valueOffset) {
        int offset = 0;
        for (int copied = (int) patch.readUnsigned() - 1; copied >= 0; copied = (int) patch.readUnsigned() - 1) {
            offset += copied;
            if (offset >= valueOffset) {
                return offset == valueOffset;
            }
            offset += (int) patch.readUnsigned();
            patch.skip(patch.readCount());
        }
        return false;
    }

    /** Consumes the patch at {@code patch}, and returns the new row. The old row is at {@code oldOffset}; {@code array} holds both. */
    static byte[] applyPatch(byte[] array, int oldOffset, ByteReader patch, int newLength) {
        byte[] row = new byte[newLength];
        int source = oldOffset;
        int target = 0;
        for (int copied = (int) patch.readUnsigned() - 1; copied >= 0; copied = (int) patch.readUnsigned() - 1) {
            System.arraycopy(array, source, row, target, copied);
            source += copied + (int) patch.readUnsigned();
            int inserted = patch.readCount();
            System.arraycopy(array, patch.skip(inserted), row, target + copied, inserted);
            target += copied + inserted;
        }
        System.arraycopy(array, source, row, target, newLength - target);
        return row;
    }
}
