package dev.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;

class Utf8ChunksTest {
    @Property(tries = 100, seed = "260")
    void longTextEncodesAsItsBytesDo(@ForAll @Chars({'\1', 'a', '€'}) @StringLength(max = 12) String prefix) {
        String text = (prefix + "\ud83d\ude9a").repeat(Utf8Chunks.MAX_UNSPLIT_LENGTH);
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        ByteWriter actual = new ByteWriter(0);
        actual.writeString(text);
        ByteWriter expected = new ByteWriter(0);
        expected.writeBytes(bytes);

        assertThat(Bytes.wrap(actual.toByteArray())).isEqualTo(Bytes.wrap(expected.toByteArray()));
        assertThat(KeyCodec.encode(text)).isEqualTo(KeyCodec.encode(Bytes.wrap(bytes)));
    }
}
