package dev.tidemark.core.codec;

import com.google.common.base.Preconditions;
import com.google.common.hash.Hashing;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Resolves the {@link Tag} of each alternative of a sealed interface or an enum. */
public final class Tags {
    private Tags() {}

    public static Map<Integer, Class<?>> getSubtypesByTag(Class<?> sealedType) {
        Map<Integer, Class<?>> subtypes = new LinkedHashMap<>();
        listImplementations(sealedType)
                .distinct()
                .forEach(subtype -> putUnique(subtypes, subtype, subtype.getSimpleName(), subtype));
        return subtypes;
    }

    public static Map<Integer, Enum<?>> getConstantsByTag(Class<?> enumType) {
        Map<String, Field> fields = new LinkedHashMap<>();
        Arrays.stream(enumType.getFields()).forEach(field -> fields.put(field.getName(), field));
        Map<Integer, Enum<?>> constants = new LinkedHashMap<>();
        for (Object value : enumType.getEnumConstants()) {
            Enum<?> constant = (Enum<?>) value;
            putUnique(constants, Preconditions.checkNotNull(fields.get(constant.name())), constant.name(), constant);
        }
        return constants;
    }

    private static Stream<Class<?>> listImplementations(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Tags::listImplementations)
                : Stream.of(type);
    }

    private static <T> void putUnique(
            Map<Integer, T> alternativesByTag, AnnotatedElement declaration, String name, T alternative) {
        Tag annotation = declaration.getAnnotation(Tag.class);
        int tag = annotation != null
                ? annotation.value()
                : Hashing.murmur3_32_fixed().hashUnencodedChars(name).asInt();
        T previous = alternativesByTag.put(tag, alternative);
        Preconditions.checkArgument(previous == null, "%s and %s have the same tag %s", previous, alternative, tag);
    }
}
