package dev.tidemark.server.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JdkCheckTest {
    @ParameterizedTest
    @CsvSource({
        "21.0.9, false", "25, false", "25.0.1, false", "25.0.2, false", "25.0.2.1, false",
        "25.0.3, true", "25.0.3.1, true", "25.0.4, true", "25.0.10, true", "26.0.3, false"
    })
    void nodeAndScriptAcceptTheSameVersions(String version, boolean isSupported, @TempDir Path javaHome)
            throws IOException, InterruptedException {
        assertThat(catchThrowable(() -> JdkCheck.checkVersion(Runtime.Version.parse(version + "+7-LTS"))) == null)
                .isEqualTo(isSupported);

        Files.writeString(javaHome.resolve("release"), "JAVA_VERSION=\"" + version + "\"\n");
        Path executable = Files.createDirectory(javaHome.resolve("bin")).resolve("java");
        assertThat(Files.createFile(executable).toFile().setExecutable(true)).isTrue();
        ProcessBuilder script = new ProcessBuilder("bash", "-c", "source ../bin/find-jdk.sh; echo \"$JAVA_HOME\"");
        script.environment().put("JAVA_HOME", javaHome.toString());
        Process process = script.start();
        String selectedHome = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        process.waitFor();

        assertThat(selectedHome.equals(javaHome.toString())).isEqualTo(isSupported);
    }
}
