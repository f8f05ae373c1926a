package dev.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.server.support.OperatorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            id           | ""                  | setting 'id' is missing; set it to a positive number
            id           | 0                   | setting 'id' = '0' is not an integer from 1 to 32767
            sql-port     | 70000               | setting 'sql-port' = '70000' is not an integer from 1 to 65535
            http-port    | 7432                | setting 'http-port' = '7432' is also another port of this node
            roles        | log,cache           | has the invalid element 'cache'; set it to a list of gateway, log and worker
            roles        | ,                   | setting 'roles' = ',' has no elements
            log-replicas | localhost           | has the invalid element 'localhost'; set it to the HOST:RPC_PORT list
            log-replicas | localhost:1,localhost:1 | repeats 'localhost:1'
            peer-routes  | localhost:1         | setting 'peer-routes' = 'localhost:1' has the invalid element
            bind-host    | 0.0.0.0             | setting 'bind-host' = '0.0.0.0' is not a loopback address
            host         | ::                  | run 'tidemark security init' and set 'security-dir'
            zone         | rack 1              | setting 'zone' = 'rack 1' is not 1 to 255 letters, digits
            sql_port     | 1                   | unknown setting 'sql_port'; use one of: id,
            """)
    void namesTheSettingAndTheFix(String key, String value, String expectedMessage) {
        assertThatThrownBy(() -> NodeConfig.parse(TestSettings.create(directory).set(NodeSetting.parseKey(key), value)))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void readsWhatItSaves() throws IOException {
        Settings settings = TestSettings.create(directory.resolve("données \\ #1"))
                .set(NodeSetting.PEER_ROUTES, "localhost:1=[::1]:2");
        settings.save(directory.resolve("node.properties"));
        assertThat(NodeConfig.parse(Settings.load(directory.resolve("node.properties"))))
                .isEqualTo(NodeConfig.parse(settings));
    }

    @Test
    void resolvesPathsAgainstTheDirectoryOfTheirSource() throws IOException {
        Path file = directory.resolve("conf/node.properties");
        TestSettings.create(Path.of("../data")).save(file);
        NodeConfig config = NodeConfig.parse(Settings.load(file).set(NodeSetting.PID_FILE, "node.pid"));
        assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
        assertThat(config.pidFile()).isEqualTo(Path.of("node.pid").toAbsolutePath());
    }

    @Test
    void acceptsTheSampleConfiguration() {
        NodeConfig config = NodeConfig.parse(Settings.load(Path.of("../config/node.properties")));
        assertThat(config.initialLogReplicas()).hasSize(3).contains(config.address());
    }

    @Test
    void documentsEverySetting() throws IOException {
        assertThat(Files.readString(Path.of("../docs/configuration.md")))
                .contains(Stream.of(NodeSetting.values())
                        .map(setting -> "| `" + setting.getKey() + "` |")
                        .toList());
    }
}
