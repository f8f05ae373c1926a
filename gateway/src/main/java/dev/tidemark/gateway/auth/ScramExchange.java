package dev.tidemark.gateway.auth;

import com.ongres.scram.common.ScramFunctions;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.ValueFormats;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server's side of one SCRAM-SHA-256 exchange, without channel binding. */
public final class ScramExchange {
    public static final String MECHANISM_NAME = "SCRAM-SHA-256";

    private static final int NONCE_LENGTH = 24;
    private static final Pattern CLIENT_FIRST =
            Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[!-+\\--~]+)(,.*)?)");
    private static final Pattern CLIENT_FINAL = Pattern.compile(
            "(?<withoutProof>c=(?<binding>[^,]+),r=(?<nonce>[^,]+)(,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");

    private final List<ScramVerifier> verifiers;
    private final Matcher clientFirst;
    private final String nonce;

    /** Starts an exchange from the body of a SASLInitialResponse message. The proof may match any of {@code verifiers}, which share a salt. */
    public ScramExchange(List<ScramVerifier> verifiers, byte[] initialResponse) {
        byte[] name = (MECHANISM_NAME + "\0").getBytes(StandardCharsets.UTF_8);
        int dataOffset = name.length + Integer.BYTES;
        if (initialResponse.length < dataOffset || !Bytes.wrap(initialResponse).startsWith(Bytes.wrap(name))) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "the client selected an invalid SASL mechanism");
        }
        this.verifiers = verifiers;
        this.clientFirst = matchMessage(CLIENT_FIRST, initialResponse, dataOffset);
        this.nonce = clientFirst.group("nonce") + ScramFunctions.nonce(NONCE_LENGTH, ScramVerifier.RANDOM);
    }

    public String getServerFirstMessage() {
        ScramVerifier verifier = verifiers.getFirst();
        return "r=" + nonce + ",s=" + ScramVerifier.encodeBase64(verifier.salt()) + ",i=" + verifier.iterationCount();
    }

    /** Returns the server's final message, or null if the client's proof is wrong. */
    public @Nullable String verifyProof(byte[] response) {
        Matcher clientFinal = matchMessage(CLIENT_FINAL, response, 0);
        String binding = ScramVerifier.encodeBase64(
                Bytes.wrap(clientFirst.group("header").getBytes(StandardCharsets.UTF_8)));
        if (!clientFinal.group("binding").equals(binding)
                || !clientFinal.group("nonce").equals(nonce)) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "unexpected SCRAM nonce or channel binding");
        }
        String transcript =
                clientFirst.group("bare") + "," + getServerFirstMessage() + "," + clientFinal.group("withoutProof");
        byte[] proof = ScramVerifier.decodeBase64(clientFinal.group("proof")).getArray();
        for (ScramVerifier verifier : verifiers) {
            if (ScramFunctions.verifyClientProof(
                    ScramVerifier.MECHANISM, proof, verifier.storedKey().getArray(), transcript)) {
                return "v="
                        + ScramVerifier.encodeBase64(Bytes.wrap(ScramFunctions.serverSignature(
                                ScramVerifier.MECHANISM, verifier.serverKey().getArray(), transcript)));
            }
        }
        return null;
    }

    private static Matcher matchMessage(Pattern pattern, byte[] message, int offset) {
        Matcher matcher = pattern.matcher(ValueFormats.decodeUtf8(message, offset, message.length - offset));
        if (!matcher.matches()) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
        }
        return matcher;
    }
}
