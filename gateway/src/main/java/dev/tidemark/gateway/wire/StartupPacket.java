package dev.tidemark.gateway.wire;

import java.util.Map;

/** The first packet of a connection, or the one after an encryption request. */
public sealed interface StartupPacket {
    record Startup(int minorVersion, Map<String, String> parameters) implements StartupPacket {}

    record CancelRequest(int processId, int secretKey) implements StartupPacket {}

    /** A request to encrypt the connection. */
    enum EncryptionRequest implements StartupPacket {
        TLS,
        GSS
    }
}
