package dev.tidemark.server.support;

/** Refuses the JDKs on which a node can hang. {@code bin/find-jdk.sh} applies the same rule. See journal/jdk-versions.md. */
public final class JdkCheck {
    /**
     * Earlier updates can leave a virtual thread parked forever (JDK-8369227), and event loops are virtual threads. Other feature
     * releases lack the private constructor that {@code VirtualThreads} calls, or may change it.
     */
    private static final Runtime.Version MIN_VERSION = Runtime.Version.parse("25.0.3");

    private JdkCheck() {}

    /** Throws {@link OperatorException} unless {@code version} is supported. */
    public static void checkVersion(Runtime.Version version) {
        if (version.feature() != MIN_VERSION.feature() || version.compareToIgnoreOptional(MIN_VERSION) < 0) {
            throw new OperatorException(
                    "JDK %s is not supported; install JDK %s or a later update of JDK %d, and set JAVA_HOME to its directory",
                    version, MIN_VERSION, MIN_VERSION.feature());
        }
    }
}
