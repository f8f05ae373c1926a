package dev.tidemark.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a large component that many decoded records have in common, and that nobody modifies. Equal encodings of it, and of the values of
 * a map, decode to the same object for as long as that is reachable. It does not affect the encoding.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Interned {}
