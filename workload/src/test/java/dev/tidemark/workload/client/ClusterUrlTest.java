package dev.tidemark.workload.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterUrlTest {
    @Test
    void splitsHostsAndKeepsOptions() {
        assertThat(ClusterUrl.parse("jdbc:postgresql://127.0.0.1:1,[::1]:2/db?user=u@x")
                        .jdbcUrls())
                .containsExactly("jdbc:postgresql://127.0.0.1:1/db?user=u@x", "jdbc:postgresql://[::1]:2/db?user=u@x");
    }

    @Test
    void decodesCredentialsWithoutPrintingThem() {
        ClusterUrl url = ClusterUrl.parse("postgresql://ann:a%40b+c@127.0.0.1:1/db");
        assertThat(url.credentials()).isEqualTo(Map.of("user", "ann", "password", "a@b+c"));
        assertThat(url.jdbcUrls()).containsExactly("jdbc:postgresql://127.0.0.1:1/db");
        assertThat(url.toString()).doesNotContain("a@b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "mysql://h/db", "postgresql://h:1", "postgresql:///db", "postgresql://h,,g/db"})
    void rejectsMalformedUrl(String url) {
        assertThatThrownBy(() -> ClusterUrl.parse(url)).isInstanceOf(IllegalArgumentException.class);
    }
}
