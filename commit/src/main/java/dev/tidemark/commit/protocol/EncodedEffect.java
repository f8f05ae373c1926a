package dev.tidemark.commit.protocol;

import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.core.Bytes;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;

/**
 * An {@link Effect} in the form that the sequencer copies into the log.
 *
 * @param changes a change list, see {@link ChangeCursor}
 * @param output the result of {@link StatementOutput#encode}
 * @param bounds those of some columns of {@code changes}
 * @param storedBytes the {@link ChangeCursor#estimateStoredBytes} of {@code changes}, which would cost the sequencer a pass over them
 */
public record EncodedEffect(Bytes changes, Bytes output, List<ColumnBounds> bounds, long storedBytes) {
    public EncodedEffect {
        bounds = bounds.isEmpty() ? List.of() : bounds;
    }

    public EncodedEffect(Bytes changes, Bytes output, List<ColumnBounds> bounds) {
        this(changes, output, bounds, ChangeCursor.estimateStoredBytes(changes));
    }

    public EncodedEffect(Bytes changes, Bytes output) {
        this(changes, output, List.of());
    }

    public static EncodedEffect encodeWithBounds(Effect effect, Catalog catalog) {
        return new EncodedEffect(
                ChangeCursor.encode(effect.changes()),
                effect.output().encode(),
                ColumnBounds.computeAll(effect.changes(), catalog));
    }

    public static EncodedEffect encode(Effect effect) {
        return new EncodedEffect(
                ChangeCursor.encode(effect.changes()), effect.output().encode());
    }

    public Effect decode() {
        return new Effect(new ChangeCursor(changes).decodeRemaining(), StatementOutput.decode(output));
    }
}
