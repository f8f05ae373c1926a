package dev.tidemark.log;

import dev.tidemark.core.Bytes;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;

/** A call that fails if a path drops large packets in either direction, which heartbeats do not show. It needs cluster version 0.6. */
public final class LargeProbe {
    /** Returns its request. Only a leader sends entries, so the connections of other nodes on this lane are otherwise idle. */
    public static final Endpoint<Bytes, Bytes> ENDPOINT =
            Endpoint.of("log.echoLargeProbe", Lane.REPLICATION, Bytes.class, Bytes.class);

    /** Exceeds a jumbo frame. */
    public static final Bytes PAYLOAD = Bytes.wrap(new byte[12_000]);

    public static final long TIMEOUT_MILLIS = 1_000;

    private LargeProbe() {}
}
