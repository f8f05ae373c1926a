package dev.tidemark.sql.copy;

import com.google.common.primitives.Shorts;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.value.ValueFormats;
import java.util.Arrays;
import java.util.List;

/** Writes the format that {@link BinaryCopyReader} reads. */
record BinaryCopyWriter(List<SqlType> types) implements CopyWriter {
    @Override
    public byte[] formatHeader() {
        return Arrays.copyOf(BinaryCopyReader.SIGNATURE.getArray(), BinaryCopyReader.HEADER_BYTES);
    }

    @Override
    public byte[] formatRow(Row row) {
        return ValueFormats.formatBinaryFields(Shorts.toByteArray((short) types.size()), row, types::get);
    }

    @Override
    public byte[] formatTrailer() {
        return Shorts.toByteArray((short) BinaryCopyReader.ABSENT);
    }
}
