package dev.tidemark.commit.protocol;

import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.core.Bytes;

/**
 * An {@link Effect} in the form that the sequencer copies into the log.
 *
 * @param changes a change list, see {@link ChangeCursor}
 * @param output the result of {@link StatementOutput#encode}
 */
public record EncodedEffect(Bytes changes, Bytes output) {
    public static EncodedEffect encode(Effect effect) {
        return new EncodedEffect(
                ChangeCursor.encode(effect.changes()), effect.output().encode());
    }

    public Effect decode() {
        return new Effect(new ChangeCursor(changes).decodeRemaining(), StatementOutput.decode(output));
    }
}
