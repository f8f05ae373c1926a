package dev.tidemark.commit.protocol;

import dev.tidemark.commit.change.DrawnValue;
import dev.tidemark.commit.change.PlanDigest;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;

/** Everything needed to evaluate a statement again with the same random values, time and identities. */
public record Program(PlanDigest plan, StatementContext context, List<DrawnValue> sequenceValues) {
    private static final Codec<Program> CODEC = Codec.of(Program.class);

    public static Program decode(Bytes encoded) {
        return CODEC.decode(encoded.getArray());
    }

    public Bytes encode() {
        ByteWriter writer = new ByteWriter(96);
        CODEC.write(writer, this);
        return Bytes.wrap(writer.toByteArray());
    }
}
