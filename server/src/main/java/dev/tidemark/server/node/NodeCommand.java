package dev.tidemark.server.node;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.core.FailStop;
import dev.tidemark.core.ThreadScheduling;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.config.NodeSetting;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.support.JdkCheck;
import dev.tidemark.server.support.OperatorException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark node}. */
@Command(
        name = "node",
        description = "Run one node until it receives SIGTERM. Flags override the configuration file.",
        sortOptions = false,
        modelTransformer = NodeCommand.SettingFlags.class)
public final class NodeCommand implements Callable<Integer> {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(20);

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "a file of KEY=VALUE lines, with the flags below as keys")
    private @Nullable Path configFile;

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        JdkCheck.checkVersion(Runtime.version());
        Settings settings = configFile == null ? new Settings() : Settings.load(configFile);
        for (NodeSetting setting : NodeSetting.values()) {
            String value = Objects.requireNonNull(spec)
                    .findOption("--" + setting.getKey())
                    .getValue();
            if (value != null) {
                settings.set(setting, value);
            }
        }
        NodeConfig config = NodeConfig.parse(settings);
        if (Files.isRegularFile(config.dataDirectory())) {
            throw new OperatorException(
                    "setting '%s' = '%s' is not a directory", NodeSetting.DATA_DIR.getKey(), config.dataDirectory());
        }
        if (config.pidFile() != null && Files.isDirectory(config.pidFile())) {
            throw new OperatorException(
                    "setting '%s' = '%s' is a directory", NodeSetting.PID_FILE.getKey(), config.pidFile());
        }
        Thread.setDefaultUncaughtExceptionHandler(NodeCommand::handleUncaughtException);
        HugePages.startCollapsing();
        ThreadScheduling.markInteractive();
        NodeServer node;
        try {
            node = new NodeServer(config);
        } catch (IOException | UncheckedIOException failure) {
            System.err.println("tidemark: the node cannot start: " + failure);
            return FailStop.EXIT_STATUS;
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node), "shutdown"));
        new CountDownLatch(1).await();
        return 0;
    }

    /** A virtual thread serves one session, but the node cannot work without any of its platform threads. */
    private static void handleUncaughtException(Thread thread, Throwable failure) {
        if (thread.isVirtual()) {
            LoggerFactory.getLogger(NodeCommand.class).error("{} failed", thread, failure);
        } else {
            haltNode("thread " + thread.getName() + " failed", failure);
        }
    }

    /** A refused directory has the same exit status as at the start, although only the cluster's answer has revealed it. */
    static void haltNode(String reason, Throwable failure) {
        if (Throwables.getRootCause(failure) instanceof OperatorException refusal) {
            System.err.println("tidemark: " + refusal.getMessage());
            Runtime.getRuntime().halt(CommandLine.ExitCode.SOFTWARE);
        }
        FailStop.halt(reason, failure);
    }

    /** Closing only shortens failover and recovery, so a component that does not close in time is abandoned. */
    private static void stopNode(NodeServer node) {
        Thread closer = Thread.ofPlatform().daemon().name("close-node").start(node::close);
        Uninterruptibles.joinUninterruptibly(closer, SHUTDOWN_TIMEOUT);
    }

    /** Adds a flag for each {@link NodeSetting}. */
    static final class SettingFlags implements IModelTransformer {
        @Override
        public CommandSpec transform(CommandSpec command) {
            for (NodeSetting setting : NodeSetting.values()) {
                String defaultValue = setting.getDefaultValue();
                String note = defaultValue == null
                        ? " (required)"
                        : defaultValue.isEmpty() ? "" : " (default: " + defaultValue + ")";
                command.addOption(OptionSpec.builder("--" + setting.getKey())
                        .type(String.class)
                        .paramLabel("VALUE")
                        .description(setting.getDescription() + note)
                        .build());
            }
            return command;
        }
    }
}
