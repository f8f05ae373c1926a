package dev.tidemark.worker.store;

import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.AdditiveRows;
import org.jspecify.annotations.Nullable;

/** How the values of one key in different layers, or in different delta runs, combine. */
public sealed interface ValueKind {
    ValueKind REPLACING = new Replacing();

    /** Returns the sum of two deltas of one key, or null if they cancel. */
    byte @Nullable [] addDeltas(byte @Nullable [] left, byte @Nullable [] right);

    /** The newest value wins. A delta is a {@link DiffList} of values. */
    record Replacing() implements ValueKind {
        @Override
        public byte @Nullable [] addDeltas(byte @Nullable [] left, byte @Nullable [] right) {
            if (left == null || right == null) {
                return left == null ? right : left;
            }
            return DiffList.add(left, right);
        }
    }

    /**
     * Values and deltas are additive rows. A version holds the sum of its own layer up to its timestamp, and a read adds
     * the layers. A write therefore reads only the memtable, and a read decodes one version per layer.
     */
    record Additive(int keyWidth) implements ValueKind {
        @Override
        public byte @Nullable [] addDeltas(byte @Nullable [] left, byte @Nullable [] right) {
            if (left == null || right == null) {
                return left == null ? right : left;
            }
            byte[] integerSum = IntegerSums.tryAdd(left, right, keyWidth);
            if (integerSum != null) {
                return integerSum.length == 0 ? null : integerSum;
            }
            Row sum = AdditiveRows.add(Row.wrapEncoded(left), Row.wrapEncoded(right), keyWidth);
            return sum == null ? null : sum.getEncoded();
        }
    }
}
