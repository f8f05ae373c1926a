package dev.tidemark.core.codec;

import com.google.common.base.Defaults;
import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record as a bit mask of its non-null components followed by those components. A component that is absent
 * from the mask reads as null, zero or false, which is how data from before the component existed stays readable.
 */
final class RecordCodec implements Codec<Object> {
    private final MethodHandle constructor;
    private final MethodHandle[] accessors;
    private final @Nullable Object[] defaults;
    /** Resolved on first use, because record types can be recursive. */
    private final Supplier<List<Codec<Object>>> componentCodecs;

    RecordCodec(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Preconditions.checkArgument(components.length < Long.SIZE, "%s has too many components", type);
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        accessors = new MethodHandle[components.length];
        defaults = new Object[components.length];
        try {
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            constructor = lookup.findConstructor(type, MethodType.methodType(void.class, types))
                    .asSpreader(Object[].class, types.length)
                    .asType(MethodType.methodType(Object.class, Object[].class));
            for (int index = 0; index < components.length; index++) {
                accessors[index] =
                        lookup.unreflect(components[index].getAccessor()).asType(MethodType.genericMethodType(1));
                defaults[index] = Defaults.defaultValue(types[index]);
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot derive a codec for " + type, e);
        }
        componentCodecs = Suppliers.memoize(() -> Arrays.stream(components)
                .map(component -> Codecs.getCodec(component.getGenericType()))
                .toList());
    }

    @Override
    public void write(ByteWriter writer, Object value) {
        @Nullable Object[] components = new Object[accessors.length];
        long mask = 0;
        for (int index = 0; index < components.length; index++) {
            components[index] = invoke(accessors[index], value);
            mask |= components[index] == null ? 0 : 1L << index;
        }
        writer.writeUnsigned(mask);
        List<Codec<Object>> codecs = componentCodecs.get();
        for (int index = 0; index < components.length; index++) {
            Object component = components[index];
            if (component != null) {
                codecs.get(index).write(writer, component);
            }
        }
    }

    @Override
    public Object read(ByteReader reader) {
        long mask = reader.readUnsigned();
        Preconditions.checkArgument(mask >>> defaults.length == 0, "component mask %s is from a newer format", mask);
        List<Codec<Object>> codecs = componentCodecs.get();
        @Nullable Object[] components = defaults.clone();
        for (int index = 0; index < components.length; index++) {
            if ((mask & (1L << index)) != 0) {
                components[index] = codecs.get(index).read(reader);
            }
        }
        try {
            return (Object) constructor.invokeExact(components);
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    private static @Nullable Object invoke(MethodHandle accessor, Object value) {
        try {
            return (Object) accessor.invokeExact(value);
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    private static RuntimeException propagate(Throwable failure) {
        Throwables.throwIfUnchecked(failure);
        return new IllegalStateException(failure);
    }
}
