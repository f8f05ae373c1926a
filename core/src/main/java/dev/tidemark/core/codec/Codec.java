package dev.tidemark.core.codec;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;

/** Converts values of one type to and from bytes. Implementations are stateless, so any thread may use them. */
public interface Codec<T> {
    void write(ByteWriter writer, T value);

    T read(ByteReader reader);

    default byte[] encode(T value) {
        ByteWriter writer = new ByteWriter(256);
        write(writer, value);
        return writer.toByteArray();
    }

    /** Returns the length of the encoding of {@code value}, or any number above {@code maxBytes} if it is longer than that. */
    default long measureBytes(T value, long maxBytes) {
        return ByteWriter.countBytes(writer -> write(writer, value), maxBytes);
    }

    default T decode(byte[] encoded) {
        return read(new ByteReader(encoded));
    }

    /** Returns the codec that {@link Codecs} derives from the declaration of {@code type}. */
    @SuppressWarnings("unchecked")
    static <T> Codec<T> of(Class<T> type) {
        return (Codec<T>) Codecs.getCodec(type);
    }
}
