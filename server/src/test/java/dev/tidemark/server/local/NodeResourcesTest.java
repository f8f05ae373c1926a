package dev.tidemark.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NodeResourcesTest {
    @Test
    void onlySmallNodesAllowACollectorThreadForEachProcessor() {
        assertThat(new NodeResources(1024, 4).formatJvmOptions()).contains("-XX:ConcGCThreads=4");
        assertThat(new NodeResources(1024, 5).formatJvmOptions()).noneMatch(option -> option.contains("ConcGCThreads"));
    }
}
