package dev.tidemark.core;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * A function of Linux's C library that returns an {@code int}, and that the JDK does not expose. Each affects only speed, so other
 * systems do without it. Any thread may call it.
 */
public final class NativeFunction {
    private final String name;
    private final @Nullable MethodHandle handle;

    /** {@code parameters} must match the declaration of the function {@code name}. */
    @SuppressWarnings("restricted")
    public NativeFunction(String name, MemoryLayout... parameters) {
        this.name = name;
        handle = "Linux".equals(System.getProperty("os.name"))
                ? Linker.nativeLinker()
                        .downcallHandle(
                                Linker.nativeLinker().defaultLookup().findOrThrow(name),
                                FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters))
                : null;
    }

    /** Returns the function's result, or -1 if this system is not Linux. */
    public int invoke(Object... arguments) {
        try {
            return handle == null ? -1 : (int) handle.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new LinkageError("calling " + name + " failed", e);
        }
    }
}
