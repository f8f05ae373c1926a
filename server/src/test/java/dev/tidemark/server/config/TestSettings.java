package dev.tidemark.server.config;

import java.nio.file.Path;

/** Valid settings for tests to vary. */
public final class TestSettings {
    private TestSettings() {}

    public static Settings create(Path dataDirectory) {
        return new Settings()
                .set(Setting.ID, 1)
                .set(Setting.CLUSTER_NAME, "test")
                .set(Setting.DATA_DIR, dataDirectory)
                .set(Setting.LOG_REPLICAS, "127.0.0.1:7433");
    }
}
