package dev.tidemark.core.disk;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Recognizes ENOSPC and EDQUOT. Java reports them only by the text of {@code strerror}, which is in the language of the process. */
final class SpaceErrors {
    private static final int ENOSPC = 28;
    private static final int EDQUOT = "Linux".equals(System.getProperty("os.name")) ? 122 : 69;
    private static final List<String> MESSAGES = List.of(describeError(ENOSPC), describeError(EDQUOT));

    private SpaceErrors() {}

    static boolean isSpaceError(IOException failure) {
        return failure.getMessage() instanceof String message
                && MESSAGES.stream().anyMatch(message::contains);
    }

    @SuppressWarnings("restricted")
    private static String describeError(int errorNumber) {
        Linker linker = Linker.nativeLinker();
        try {
            MemorySegment text = (MemorySegment) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("strerror"),
                            FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT))
                    .invokeExact(errorNumber);
            byte[] bytes = text.reinterpret(Long.MAX_VALUE)
                    .getString(0, StandardCharsets.ISO_8859_1)
                    .getBytes(StandardCharsets.ISO_8859_1);
            return new String(bytes, Charset.forName(System.getProperty("native.encoding")));
        } catch (Throwable e) {
            throw new LinkageError("calling strerror failed", e);
        }
    }
}
