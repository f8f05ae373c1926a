package dev.tidemark.core.codec;

import com.google.common.base.Preconditions;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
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
    private static final Map<Class<?>, DerivedCodec> CODECS = new ConcurrentHashMap<>();

    static {
        for (ScalarCodec.Kind kind : ScalarCodec.Kind.values()) {
            CODECS.put(kind.type, new ScalarCodec(kind));
        }
    }

    private Codecs() {}

    static DerivedCodec getCodec(Type type) {
        if (type instanceof ParameterizedType generic) {
            return createCollectionCodec(generic);
        }
        Class<?> boxedType = MethodType.methodType((Class<?>) type).wrap().returnType();
        DerivedCodec codec = CODECS.get(boxedType);
        if (codec == null) {
            codec = createCodec(boxedType);
            CODECS.put(boxedType, codec);
        }
        return codec;
    }

    static DerivedCodec createInterningCodec(Type type) {
        if (type instanceof ParameterizedType generic && generic.getRawType() == Map.class) {
            Type[] arguments = generic.getActualTypeArguments();
            return new InterningCodec(new MapCodec(getCodec(arguments[0]), createInterningCodec(arguments[1])));
        }
        return new InterningCodec(getCodec(type));
    }

    private static DerivedCodec createCodec(Class<?> type) {
        if (type.isRecord()) {
            return new RecordCodec(type);
        }
        if (type.isEnum()) {
            return new EnumCodec(type);
        }
        if (type.isSealed()) {
            return new SealedCodec(type);
        }
        throw new IllegalArgumentException("cannot derive a codec for " + type);
    }

    private static DerivedCodec createCollectionCodec(ParameterizedType type) {
        Type[] arguments = type.getActualTypeArguments();
        DerivedCodec elementCodec = getCodec(arguments[0]);
        if (type.getRawType() == Map.class) {
            return new MapCodec(elementCodec, getCodec(arguments[1]));
        }
        boolean isSet = type.getRawType() == Set.class;
        Preconditions.checkArgument(isSet || type.getRawType() == List.class, "cannot derive a codec for %s", type);
        return new CollectionCodec(elementCodec, isSet);
    }

    private static <T> T readTagged(ByteReader reader, Int2ObjectOpenHashMap<T> targetsByTag, Class<?> type) {
        int tag = reader.readFixedInt();
        T target = targetsByTag.get(tag);
        Preconditions.checkArgument(target != null, "unknown tag %s for %s", tag, type);
        return target;
    }

    private static final class EnumCodec extends DerivedCodec {
        private final Class<?> type;
        private final int[] tags;
        private final Int2ObjectOpenHashMap<Object> constantsByTag = new Int2ObjectOpenHashMap<>();

        EnumCodec(Class<?> type) {
            this.type = type;
            tags = new int[type.getEnumConstants().length];
            Tags.getConstantsByTag(type).forEach((tag, constant) -> {
                tags[constant.ordinal()] = tag;
                constantsByTag.put(tag.intValue(), constant);
            });
        }

        @Override
        public void write(ByteWriter writer, Object value) {
            writer.writeFixedInt(tags[((Enum<?>) value).ordinal()]);
        }

        @Override
        public Object read(ByteReader reader) {
            return readTagged(reader, constantsByTag, type);
        }
    }

    private static final class SealedCodec extends DerivedCodec {
        private final Class<?> type;
        private final IdentityHashMap<Class<?>, Variant> variants = new IdentityHashMap<>();
        private final Int2ObjectOpenHashMap<DerivedCodec> codecsByTag = new Int2ObjectOpenHashMap<>();

        private record Variant(int tag, DerivedCodec codec) {}

        SealedCodec(Class<?> type) {
            this.type = type;
            Tags.getSubtypesByTag(type).forEach((tag, subtype) -> {
                DerivedCodec codec = getCodec(subtype);
                variants.put(subtype, new Variant(tag, codec));
                codecsByTag.put(tag.intValue(), codec);
            });
        }

        @Override
        public void write(ByteWriter writer, Object value) {
            Variant variant = Objects.requireNonNull(variants.get(value.getClass()));
            writer.writeFixedInt(variant.tag());
            variant.codec().write(writer, value);
        }

        @Override
        public Object read(ByteReader reader) {
            return readTagged(reader, codecsByTag, type).read(reader);
        }
    }

    private static final class CollectionCodec extends DerivedCodec {
        private final DerivedCodec elementCodec;
        private final boolean isSet;

        CollectionCodec(DerivedCodec elementCodec, boolean isSet) {
            this.elementCodec = elementCodec;
            this.isSet = isSet;
        }

        @Override
        public void write(ByteWriter writer, Object value) {
            // One interface call, where an iterator needs two for each element.
            Object[] elements = ((Collection<?>) value).toArray();
            writer.writeUnsigned(elements.length);
            for (Object element : elements) {
                elementCodec.write(writer, element);
            }
        }

        @Override
        public Object read(ByteReader reader) {
            int count = reader.readCount();
            Collection<Object> elements = isSet ? LinkedHashSet.newLinkedHashSet(count) : new ArrayList<>(count);
            for (int index = 0; index < count; index++) {
                elements.add(elementCodec.read(reader));
            }
            return elements;
        }
    }

    private static final class MapCodec extends DerivedCodec {
        private final DerivedCodec keyCodec;
        private final DerivedCodec valueCodec;

        MapCodec(DerivedCodec keyCodec, DerivedCodec valueCodec) {
            this.keyCodec = keyCodec;
            this.valueCodec = valueCodec;
        }

        @Override
        public void write(ByteWriter writer, Object value) {
            Map<?, ?> map = (Map<?, ?>) value;
            int count = map.size();
            writer.writeUnsigned(count);
            if (count > 0) {
                map.forEach((key, element) -> {
                    keyCodec.write(writer, key);
                    valueCodec.write(writer, element);
                });
            }
        }

        @Override
        public Object read(ByteReader reader) {
            int count = reader.readCount();
            Map<Object, Object> map = LinkedHashMap.newLinkedHashMap(count);
            for (int index = 0; index < count; index++) {
                map.put(keyCodec.read(reader), valueCodec.read(reader));
            }
            return map;
        }
    }
}
