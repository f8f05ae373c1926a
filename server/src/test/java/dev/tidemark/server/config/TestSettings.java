package dev.tidemark.server.config;

import java.nio.file.Path;

/** Valid settings for tests to vary. */
public final class TestSettings {
    private TestSettings() {}

    public static Settings create(Path dataDirectory) {
        return new Settings()
                .set(NodeSetting.ID, 1)
                .set(NodeSetting.CLUSTER_NAME, "test")
                .set(NodeSetting.DATA_DIR, dataDirectory)
                .set(NodeSetting.LOG_REPLICAS, "127.0.0.1:7433");
    }
}
