package dev.tidemark.core.codec;

import com.google.common.collect.MapMaker;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import java.util.concurrent.ConcurrentMap;

/** Implements {@link Interned}. It compares encodings, because equal SQL values may print differently. */
final class InterningCodec extends DerivedCodec {
    /** A smaller value takes about as much memory as its entry here. */
    private static final int MIN_ENCODED_BYTES = 64;

    private final DerivedCodec delegate;
    private final ConcurrentMap<HashCode, Object> valuesByHash =
            new MapMaker().weakValues().makeMap();

    InterningCodec(DerivedCodec delegate) {
        this.delegate = delegate;
    }

    @Override
    public void write(ByteWriter writer, Object value) {
        delegate.write(writer, value);
    }

    @Override
    public Object read(ByteReader reader) {
        int startPosition = reader.getPosition();
        Object value = delegate.read(reader);
        return reader.getPosition() - startPosition < MIN_ENCODED_BYTES
                ? value
                : valuesByHash.computeIfAbsent(
                        Hashing.sha256().hashBytes(reader.wrapBytesSince(startPosition)), _ -> value);
    }
}
