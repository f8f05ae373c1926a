package dev.tidemark.worker.store;

import java.util.zip.CRC32C;

/** The checksum of stored bytes. */
final class Checksums {
    private Checksums() {}

    static int compute(byte[] array, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(array, offset, length);
        return (int) checksum.getValue();
    }
}
