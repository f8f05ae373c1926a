package dev.tidemark.core.codec;

import com.google.common.base.Defaults;
import com.google.common.base.Preconditions;
import com.google.common.base.Throwables;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record as a bit mask of its non-null components followed by those components. A component that is absent
 * from the mask reads as null, zero or false, which is how data from before the component existed stays readable. A component with
 * {@link Since} is absent while it has that value, which is how a reader from before it existed can read new data.
 */
final class RecordCodec extends DerivedCodec {
    private static final MethodHandle ADD_BIT = findStatic("addBit", long.class, long.class, long.class, Object.class);
    private static final MethodHandle OMIT_DEFAULT =
            findStatic("omitDefault", Object.class, Object.class, Object.class);
    private static final Map<Class<?>, Object> EMPTY_COLLECTIONS =
            Map.of(List.class, List.of(), Set.class, Set.of(), Map.class, Map.of());
    private static final MethodHandle WRITE_MASK = findStatic("writeMask", void.class, ByteWriter.class, long.class);
    private static final MethodHandle WRITE_COMPONENT =
            findStatic("writeComponent", void.class, DerivedCodec.class, ByteWriter.class, Object.class);

    private final MethodHandle constructor;
    private final MethodHandle[] accessors;
    private final @Nullable Object[] defaults;
    private final RecordComponent[] components;

    // Resolved on first use, because record types can be recursive. Threads that race compute equivalent values.
    private volatile DerivedCodec @Nullable [] componentCodecs;
    private volatile @Nullable MethodHandle encoder;

    RecordCodec(Class<?> type) {
        components = type.getRecordComponents();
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
                if (components[index].isAnnotationPresent(Since.class)) {
                    defaults[index] = EMPTY_COLLECTIONS.getOrDefault(types[index], defaults[index]);
                    accessors[index] =
                            MethodHandles.filterReturnValue(accessors[index], OMIT_DEFAULT.bindTo(defaults[index]));
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot derive a codec for " + type, e);
        }
    }

    @Override
    public void write(ByteWriter writer, Object value) {
        MethodHandle handle = encoder;
        if (handle == null) {
            handle = composeEncoder();
            encoder = handle;
        }
        try {
            handle.invokeExact(writer, value);
        } catch (Throwable e) {
            throw propagateFailure(e);
        }
    }

    @Override
    public Object read(ByteReader reader) {
        long mask = reader.readUnsigned();
        Preconditions.checkArgument(mask >>> defaults.length == 0, "component mask %s is from a newer format", mask);
        DerivedCodec[] codecs = getComponentCodecs();
        @Nullable Object[] values = new Object[codecs.length];
        for (int index = 0; index < values.length; index++) {
            values[index] = (mask & (1L << index)) != 0 ? codecs[index].read(reader) : defaults[index];
        }
        try {
            return (Object) constructor.invokeExact(values);
        } catch (Throwable e) {
            throw propagateFailure(e);
        }
    }

    private DerivedCodec[] getComponentCodecs() {
        DerivedCodec[] codecs = componentCodecs;
        if (codecs == null) {
            codecs = Arrays.stream(components)
                    .map(component -> component.isAnnotationPresent(Interned.class)
                            ? Codecs.createInterningCodec(component.getGenericType())
                            : Codecs.getCodec(component.getGenericType()))
                    .toArray(DerivedCodec[]::new);
            componentCodecs = codecs;
        }
        return codecs;
    }

    /**
     * Returns a handle of type {@code (ByteWriter, Object)void}. The JIT compiles it as one method in which the accessors and
     * codecs are constants, which a loop over them would call indirectly.
     */
    private MethodHandle composeEncoder() {
        MethodHandle mask = MethodHandles.dropArguments(MethodHandles.constant(long.class, 0L), 0, Object.class);
        MethodHandle writers = MethodHandles.empty(MethodType.methodType(void.class, ByteWriter.class, Object.class));
        for (int index = accessors.length - 1; index >= 0; index--) {
            MethodHandle addBit = MethodHandles.insertArguments(ADD_BIT, 0, 1L << index);
            mask = MethodHandles.foldArguments(MethodHandles.filterArguments(addBit, 1, accessors[index]), mask);
            MethodHandle writeComponent = WRITE_COMPONENT.bindTo(getComponentCodecs()[index]);
            writers = MethodHandles.foldArguments(
                    writers, MethodHandles.filterArguments(writeComponent, 1, accessors[index]));
        }
        return MethodHandles.foldArguments(writers, MethodHandles.filterArguments(WRITE_MASK, 1, mask));
    }

    static @Nullable Object omitDefault(@Nullable Object defaultValue, @Nullable Object component) {
        return Objects.equals(defaultValue, component) ? null : component;
    }

    static long addBit(long bit, long mask, @Nullable Object component) {
        return component == null ? mask : mask | bit;
    }

    static void writeMask(ByteWriter writer, long mask) {
        writer.writeUnsigned(mask);
    }

    static void writeComponent(DerivedCodec codec, ByteWriter writer, @Nullable Object component) {
        if (component != null) {
            codec.write(writer, component);
        }
    }

    private static MethodHandle findStatic(String name, Class<?> returnType, Class<?>... parameterTypes) {
        try {
            return MethodHandles.lookup()
                    .findStatic(RecordCodec.class, name, MethodType.methodType(returnType, parameterTypes));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot find RecordCodec." + name, e);
        }
    }

    private static RuntimeException propagateFailure(Throwable failure) {
        Throwables.throwIfUnchecked(failure);
        return new IllegalStateException(failure);
    }
}
