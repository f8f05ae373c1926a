package dev.tidemark.commit.protocol;

import com.google.common.collect.Lists;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The encodings of some rows, each after its length, so that a reader which only hashes and stores them needs no object for each. Backups hold this layout. */
public record RowBlock(Bytes data) {
    private static final int MAX_LENGTH_BYTES = 5;

    public static RowBlock packRows(List<Row> rows) {
        int byteCount = 0;
        for (Row row : rows) {
            byteCount += MAX_LENGTH_BYTES + row.getEncoded().length;
        }
        ByteWriter writer = new ByteWriter(byteCount);
        rows.forEach(row -> writer.writeBytes(row.getEncoded()));
        return new RowBlock(Bytes.wrap(writer.toByteArray()));
    }

    /** Returns one update that holds the block of the rows of {@code page}, whose diffs must be 1. */
    public static List<Update> packPage(List<Update> page) {
        return List.of(new Update(Row.of(packRows(Lists.transform(page, Update::row)).data), 1));
    }

    /** Returns the block in a result of {@link #packPage}. */
    public static RowBlock fromPackedPage(List<Update> page) {
        return new RowBlock((Bytes) Objects.requireNonNull(page.getFirst().row().get(0)));
    }

    public List<Row> unpackRows() {
        List<Row> rows = new ArrayList<>();
        for (ByteReader reader = new ByteReader(data.getArray()); reader.hasRemaining(); ) {
            rows.add(Row.wrapEncoded(reader.readBytes()));
        }
        return rows;
    }
}
