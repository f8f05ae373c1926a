package dev.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HugePagesTest {
    @Test
    void selectsOnlyTheMappedPartsOfTheHeap() {
        String mappings = """
                40000000000-40004000000 rw-s 00000000 00:01 2051                         /memfd:java_heap (deleted)
                40004000000-40400000000 ---p 00000000 00:00 0
                403ffe00000-40400000000 rw-s 04000000 00:01 2051                         /memfd:java_heap (deleted)
                7f1c2a000000-7f1c2a800000 r--s 00000000 fe:00 917                        /data/worker/3/17.run
                7f1c2c000000-7f1c2c021000 rw-p 00000000 00:00 0
                """;
        assertThat(HugePages.parseHeapMappings(mappings.lines().toList()))
                .containsExactly(
                        new HugePages.Mapping(0x40000000000L, 64 << 20),
                        new HugePages.Mapping(0x403ffe00000L, 2 << 20));
    }
}
