package dev.tidemark.core;

import java.util.zip.CRC32C;

/** The checksum of stored bytes. */
public final class Checksums {
    private Checksums() {}

    public static int compute(byte[] array, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(array, offset, length);
        return (int) checksum.getValue();
    }
}
