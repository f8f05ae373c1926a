package dev.tidemark.core.codec;

import dev.tidemark.core.ClusterVersion;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component that was appended to a released record. It is not written while it is null, zero, false or an empty collection,
 * so the encoding then equals that of the earlier release. Code may give it another value only once the cluster has reached {@link #value}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
    ClusterVersion value();
}
