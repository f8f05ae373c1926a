package dev.tidemark.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.TypeKind;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CodecTest {
    sealed interface Tree {}

    record Leaf(Object value, TypeKind kind) implements Tree {}

    record Branch(List<Tree> children, Map<String, Long> labels, Set<Bytes> keys) implements Tree {}

    record FirstVersion(String name) {}

    record SecondVersion(String name, int count, String comment) {}

    record ExtendedVersion(
            String name,
            @Since(ClusterVersion.V0_5) long count,
            @Since(ClusterVersion.V0_5) boolean isEnabled,
            @Since(ClusterVersion.V0_5) List<String> labels) {}

    sealed interface BeforeRename {
        @Tag(1)
        record Circle(ColorBeforeRename color) implements BeforeRename {}
    }

    sealed interface AfterRename {
        @Tag(1)
        record Disc(ColorAfterRename color) implements AfterRename {}
    }

    enum ColorBeforeRename {
        @Tag(7)
        GREY
    }

    enum ColorAfterRename {
        RED,
        @Tag(7)
        GRAY
    }

    sealed interface Ambiguous {
        @Tag(1)
        record First() implements Ambiguous {}

        @Tag(1)
        record Second() implements Ambiguous {}
    }

    @Test
    void measuresTheEncodingAndStopsAboveTheLimit() {
        Codec<ExtendedVersion> codec = Codec.of(ExtendedVersion.class);
        for (int labelCount : List.of(0, 1, 500)) {
            ExtendedVersion value =
                    new ExtendedVersion("\u00e9".repeat(3_000), 7, true, Collections.nCopies(labelCount, "label"));
            assertThat(codec.measureBytes(value, Long.MAX_VALUE)).isEqualTo(codec.encode(value).length);
        }
        ExtendedVersion terabyte = new ExtendedVersion("", 0, false, Collections.nCopies(1 << 20, "x".repeat(1 << 20)));
        assertThat(codec.measureBytes(terabyte, 10 << 20)).isBetween((10L << 20) + 1, 12L << 20);
    }

    @Test
    void taggedAlternativesCanBeRenamed() {
        byte[] encoded = Codec.of(BeforeRename.class).encode(new BeforeRename.Circle(ColorBeforeRename.GREY));
        assertThat(Codec.of(AfterRename.class).decode(encoded)).isEqualTo(new AfterRename.Disc(ColorAfterRename.GRAY));
    }

    @Test
    void duplicateTagIsRefused() {
        assertThatThrownBy(() -> Codec.of(Ambiguous.class)).hasMessageContaining("same tag 1");
    }

    @Test
    void recursiveSealedTypesRoundTrip() {
        Tree tree = new Branch(
                List.of(
                        new Leaf(null, TypeKind.TEXT),
                        new Leaf(new UUID(1, 2), TypeKind.UUID),
                        new Branch(List.of(), Map.of(), Set.of())),
                Map.of("a", -1L),
                Set.of(Bytes.EMPTY));
        assertThat(Codec.of(Tree.class).decode(Codec.of(Tree.class).encode(tree)))
                .isEqualTo(tree);
    }

    @Test
    void appendedComponentsReadAsDefaults() {
        assertThat(Codec.of(SecondVersion.class)
                        .decode(Codec.of(FirstVersion.class).encode(new FirstVersion("a"))))
                .isEqualTo(new SecondVersion("a", 0, null));
    }

    @Test
    void earlierReaderAcceptsAppendedComponentsOnlyWhileTheyHaveTheirDefaults() {
        Codec<ExtendedVersion> codec = Codec.of(ExtendedVersion.class);
        ExtendedVersion unused = new ExtendedVersion("a", 0, false, List.of());
        assertThat(codec.encode(unused)).isEqualTo(Codec.of(FirstVersion.class).encode(new FirstVersion("a")));
        assertThat(codec.decode(codec.encode(unused))).isEqualTo(unused);

        for (ExtendedVersion used : List.of(
                new ExtendedVersion("a", 1, false, List.of()),
                new ExtendedVersion("a", 0, true, List.of()),
                new ExtendedVersion("a", 0, false, List.of("b")))) {
            assertThat(codec.decode(codec.encode(used))).isEqualTo(used);
            assertThatThrownBy(() -> Codec.of(FirstVersion.class).decode(codec.encode(used)))
                    .hasMessageContaining("newer format");
        }
    }

    @Test
    void dataOfNewerFormatIsRefused() {
        byte[] encoded = Codec.of(SecondVersion.class).encode(new SecondVersion("a", 1, "b"));
        assertThatThrownBy(() -> Codec.of(FirstVersion.class).decode(encoded)).hasMessageContaining("newer format");
    }

    @Test
    void truncatedInputIsRefused() {
        byte[] encoded = Codec.of(Tree.class).encode(new Leaf("some text", TypeKind.TEXT));
        for (int length = 0; length < encoded.length; length++) {
            byte[] truncated = Arrays.copyOf(encoded, length);
            assertThatThrownBy(() -> Codec.of(Tree.class).decode(truncated))
                    .isInstanceOf(IndexOutOfBoundsException.class);
        }
    }
}
