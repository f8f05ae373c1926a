package dev.tidemark.core.codec;

import com.google.common.base.Preconditions;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.ValueCodec;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Derives codecs from type declarations, so that messages, plans and the catalog need no hand-written serialization.
 *
 * <p>Supported are records, sealed interfaces of records, enums, {@code List}, {@code Set}, {@code Map}, boolean, int,
 * long, double, {@code String}, {@code byte[]}, {@link Bytes} and {@link Row}. {@code Object} means a SQL value. Input
 * can only instantiate types that the declaration reaches.
 *
 * <p>Enum constants and sealed subtypes are identified by their {@link Tag}, and record components by
 * position. Adding or reordering constants and subtypes, and appending record components, keeps old data readable.
 */
final class Codecs {
    private static final Map<Class<?>, Codec<Object>> CODECS = new ConcurrentHashMap<>();

    static {
        registerCodec(
                Boolean.class, (writer, value) -> writer.writeByte(value ? 1 : 0), reader -> reader.readByte() != 0);
        registerCodec(Integer.class, (writer, value) -> writer.writeSigned(value), reader -> (int) reader.readSigned());
        registerCodec(Long.class, ByteWriter::writeSigned, ByteReader::readSigned);
        registerCodec(
                Double.class,
                (writer, value) -> writer.writeFixedLong(Double.doubleToLongBits(value)),
                reader -> Double.longBitsToDouble(reader.readFixedLong()));
        registerCodec(String.class, ByteWriter::writeString, ByteReader::readString);
        registerCodec(byte[].class, ByteWriter::writeBytes, ByteReader::readBytes);
        registerCodec(
                Bytes.class,
                (writer, value) -> writer.writeBytes(value.getArray()),
                reader -> Bytes.wrap(reader.readBytes()));
        registerCodec(
                Row.class,
                (writer, value) -> writer.writeBytes(value.getEncoded()),
                reader -> Row.wrapEncoded(reader.readBytes()));
        registerCodec(
                Object.class, ValueCodec::writeValue, reader -> Objects.requireNonNull(ValueCodec.readValue(reader)));
    }

    private Codecs() {}

    static Codec<Object> getCodec(Type type) {
        if (type instanceof ParameterizedType generic) {
            return createCollectionCodec(generic);
        }
        Class<?> boxedType = MethodType.methodType((Class<?>) type).wrap().returnType();
        Codec<Object> codec = CODECS.get(boxedType);
        if (codec == null) {
            codec = createCodec(boxedType);
            CODECS.put(boxedType, codec);
        }
        return codec;
    }

    private static Codec<Object> createCodec(Class<?> type) {
        if (type.isRecord()) {
            return new RecordCodec(type);
        }
        if (type.isEnum()) {
            return createEnumCodec(type);
        }
        if (type.isSealed()) {
            return createSealedCodec(type);
        }
        throw new IllegalArgumentException("cannot derive a codec for " + type);
    }

    private static Codec<Object> createEnumCodec(Class<?> type) {
        Int2ObjectOpenHashMap<Object> constantsByTag = new Int2ObjectOpenHashMap<>();
        int[] tags = new int[type.getEnumConstants().length];
        Tags.getConstantsByTag(type).forEach((tag, constant) -> {
            tags[constant.ordinal()] = tag;
            constantsByTag.put(tag.intValue(), constant);
        });
        return new FunctionCodec(
                (writer, value) -> writer.writeFixedInt(tags[((Enum<?>) value).ordinal()]),
                reader -> readTagged(reader, constantsByTag, type));
    }

    private static Codec<Object> createSealedCodec(Class<?> type) {
        record Variant(int tag, Codec<Object> codec) {}
        Map<Class<?>, Variant> variants = new IdentityHashMap<>();
        Int2ObjectOpenHashMap<Codec<Object>> codecsByTag = new Int2ObjectOpenHashMap<>();
        Tags.getSubtypesByTag(type).forEach((tag, subtype) -> {
            Codec<Object> codec = getCodec(subtype);
            variants.put(subtype, new Variant(tag, codec));
            codecsByTag.put(tag.intValue(), codec);
        });
        return new FunctionCodec(
                (writer, value) -> {
                    Variant variant = Objects.requireNonNull(variants.get(value.getClass()));
                    writer.writeFixedInt(variant.tag());
                    variant.codec().write(writer, value);
                },
                reader -> readTagged(reader, codecsByTag, type).read(reader));
    }

    private static <T> T readTagged(ByteReader reader, Int2ObjectOpenHashMap<T> targetsByTag, Class<?> type) {
        int tag = reader.readFixedInt();
        T target = targetsByTag.get(tag);
        Preconditions.checkArgument(target != null, "unknown tag %s for %s", tag, type);
        return target;
    }

    private static Codec<Object> createCollectionCodec(ParameterizedType type) {
        Type[] arguments = type.getActualTypeArguments();
        Codec<Object> elementCodec = getCodec(arguments[0]);
        if (type.getRawType() == Map.class) {
            return createMapCodec(elementCodec, getCodec(arguments[1]));
        }
        boolean isSet = type.getRawType() == Set.class;
        Preconditions.checkArgument(isSet || type.getRawType() == List.class, "cannot derive a codec for %s", type);
        return new FunctionCodec(
                (writer, value) -> {
                    Collection<?> elements = (Collection<?>) value;
                    writer.writeUnsigned(elements.size());
                    for (Object element : elements) {
                        elementCodec.write(writer, element);
                    }
                },
                reader -> {
                    int count = reader.readCount();
                    Collection<Object> elements =
                            isSet ? LinkedHashSet.newLinkedHashSet(count) : new ArrayList<>(count);
                    for (int index = 0; index < count; index++) {
                        elements.add(elementCodec.read(reader));
                    }
                    return elements;
                });
    }

    private static Codec<Object> createMapCodec(Codec<Object> keyCodec, Codec<Object> valueCodec) {
        return new FunctionCodec(
                (writer, value) -> {
                    Map<?, ?> map = (Map<?, ?>) value;
                    writer.writeUnsigned(map.size());
                    map.forEach((key, element) -> {
                        keyCodec.write(writer, key);
                        valueCodec.write(writer, element);
                    });
                },
                reader -> {
                    int count = reader.readCount();
                    Map<Object, Object> map = LinkedHashMap.newLinkedHashMap(count);
                    for (int index = 0; index < count; index++) {
                        map.put(keyCodec.read(reader), valueCodec.read(reader));
                    }
                    return map;
                });
    }

    @SuppressWarnings("unchecked")
    private static <T> void registerCodec(
            Class<T> type, BiConsumer<ByteWriter, T> encoder, Function<ByteReader, T> decoder) {
        CODECS.put(type, new FunctionCodec((BiConsumer<ByteWriter, Object>) encoder, (Function<ByteReader, Object>)
                decoder));
    }

    private record FunctionCodec(BiConsumer<ByteWriter, Object> encoder, Function<ByteReader, Object> decoder)
            implements Codec<Object> {
        @Override
        public void write(ByteWriter writer, Object value) {
            encoder.accept(writer, value);
        }

        @Override
        public Object read(ByteReader reader) {
            return decoder.apply(reader);
        }
    }
}
