package dev.tidemark.core;

/**
 * The versions at which this release can serve, in ascending order. A cluster has one, which the catalog in its log holds, and which
 * only rises. A node may write a format, or bind a function, once that version has introduced it. Releases up to 0.4.0 stored none,
 * which reads as 0. See docs/compatibility.md.
 */
public enum ClusterVersion {
    /** Release 0.5.0. The number follows that of the protocol of release 0.4.0, so the two refuse each other's connections. */
    V0_5(5),
    /** Release 0.6.0. */
    V0_6(6);

    private final int number;

    ClusterVersion(int number) {
        this.number = number;
    }

    /** Returns the form that is stored and sent, which a node can compare even if it does not know the version. */
    public int getNumber() {
        return number;
    }
}
