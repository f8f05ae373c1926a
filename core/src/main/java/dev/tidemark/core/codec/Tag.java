package dev.tidemark.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number that identifies a subtype of a sealed interface, or an enum constant, in encoded data.
 *
 * <p>Every subtype that reaches a disk or the network must have one, which {@code StoredFormatTest} checks. A new subtype takes any
 * number that its interface has never used. Without this annotation the tag is a hash of the simple name, which suits enum constants
 * that keep their name.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Tag {
    int value();
}
