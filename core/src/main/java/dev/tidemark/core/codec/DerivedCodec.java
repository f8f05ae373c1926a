package dev.tidemark.core.codec;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;

/**
 * A codec that {@link Codecs} derives. Nested codecs call each other through this class, because a call through an interface
 * with many implementations searches a table; see journal/peak-mix-profile.md.
 */
abstract class DerivedCodec implements Codec<Object> {
    @Override
    public abstract void write(ByteWriter writer, Object value);

    @Override
    public abstract Object read(ByteReader reader);
}
