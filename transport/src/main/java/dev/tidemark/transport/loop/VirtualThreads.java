package dev.tidemark.transport.loop;

import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.util.concurrent.Executor;

/** Creates virtual threads with a scheduler of our own, for which JDK 25 has a constructor but no public method. */
final class VirtualThreads {
    private static final Constructor<?> BUILDER_CONSTRUCTOR = findBuilderConstructor();

    private VirtualThreads() {}

    /** Returns an unstarted thread whose slices {@code scheduler} runs, as it does those of the threads that it starts. */
    static Thread createThread(Executor scheduler, String name, Runnable task) {
        try {
            return ((Thread.Builder) BUILDER_CONSTRUCTOR.newInstance(scheduler))
                    .name(name)
                    .unstarted(task);
        } catch (ReflectiveOperationException failure) {
            throw new IllegalStateException("cannot create the virtual thread " + name, failure);
        }
    }

    private static Constructor<?> findBuilderConstructor() {
        try {
            Constructor<?> constructor = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            constructor.setAccessible(true);
            return constructor;
        } catch (NoSuchMethodException | InaccessibleObjectException failure) {
            throw new IllegalStateException(
                    "Tidemark needs JDK 25 with the option --add-opens=java.base/java.lang=ALL-UNNAMED", failure);
        }
    }
}
