package dev.tidemark.worker.store;

import java.util.concurrent.locks.ReentrantLock;

/** Lets the threads of a process decode only one large record at a time. A decoded catalog takes several times its encoded size. */
public final class LargeDecodings {
    private static final int MAX_CONCURRENT_BYTES = 1 << 20;
    private static final ReentrantLock LOCK = new ReentrantLock();

    /** Reads and decodes one record. */
    public interface Decoding<T, E extends Exception> {
        T run() throws E;
    }

    private LargeDecodings() {}

    public static <T, E extends Exception> T decode(long encodedBytes, Decoding<T, E> decoding) throws E {
        if (encodedBytes <= MAX_CONCURRENT_BYTES) {
            return decoding.run();
        }
        LOCK.lock();
        try {
            return decoding.run();
        } finally {
            LOCK.unlock();
        }
    }
}
