package dev.tidemark.gateway.auth;

import com.google.common.base.Joiner;
import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** What the server keeps of a password. Its text form is that of PostgreSQL's {@code pg_authid}. */
public record ScramVerifier(int iterationCount, Bytes salt, Bytes storedKey, Bytes serverKey) {
    static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    static final SecureRandom RANDOM = new SecureRandom();

    private static final int ITERATION_COUNT = 4096;
    private static final int SALT_BYTES = 16;
    private static final int KEY_BYTES = 32;
    private static final String PREFIX = MECHANISM.getName() + "$";

    private static final String SEPARATOR = " ";

    /** PostgreSQL stores a text of this form as a hash, and so never takes it for the password itself. */
    private static final Pattern MD5_HASH = Pattern.compile("md5[0-9a-f]{32}");

    public static ScramVerifier create(String password) {
        return createAll(password).getFirst();
    }

    /** Returns a verifier for each form of {@link PasswordNormalization}. They have the same salt. */
    private static List<ScramVerifier> createAll(String password) {
        if (password.isEmpty()) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "the password must not be empty");
        }
        byte[] salt = ScramFunctions.salt(SALT_BYTES, RANDOM);
        return PasswordNormalization.listForms(password).stream()
                .map(form -> deriveVerifier(form, salt))
                .toList();
    }

    private static ScramVerifier deriveVerifier(String normalizedPassword, byte[] salt) {
        byte[] saltedPassword;
        try {
            saltedPassword = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(new PBEKeySpec(
                            normalizedPassword.toCharArray(), salt, ITERATION_COUNT, KEY_BYTES * Byte.SIZE))
                    .getEncoded();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("PBKDF2WithHmacSHA256 is unavailable", e);
        }
        return new ScramVerifier(
                ITERATION_COUNT,
                Bytes.wrap(salt),
                Bytes.wrap(ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword))),
                Bytes.wrap(ScramFunctions.serverKey(MECHANISM, saltedPassword)));
    }

    /** Returns the verifiers to store for {@code PASSWORD 'text'}. psql's {@code \password} sends a finished verifier. */
    public static String encodePassword(String text) {
        if (MD5_HASH.matcher(text).matches()) {
            throw SqlException.createUnsupported("an MD5 hash as a password")
                    .getError()
                    .withHint("Give the password itself, or its SCRAM-SHA-256 verifier.")
                    .toException();
        }
        return text.startsWith(PREFIX)
                ? parse(text).toString()
                : Joiner.on(SEPARATOR).join(createAll(text));
    }

    /** Parses the result of {@link #encodePassword}. */
    public static List<ScramVerifier> parseAll(String text) {
        return Splitter.on(SEPARATOR)
                .splitToStream(text)
                .map(ScramVerifier::parse)
                .toList();
    }

    /**
     * Returns a verifier that no password matches, so that an exchange does not reveal whether a user exists. Its salt is a
     * function of {@code userName} and of this verifier's secret keys.
     */
    ScramVerifier createDecoy(String userName) {
        byte[] decoyKey = ScramFunctions.hmac(MECHANISM, serverKey.getArray(), storedKey.getArray());
        byte[] digest = ScramFunctions.hmac(MECHANISM, decoyKey, userName.getBytes(StandardCharsets.UTF_8));
        Bytes key = Bytes.wrap(ScramFunctions.salt(KEY_BYTES, RANDOM));
        return new ScramVerifier(ITERATION_COUNT, Bytes.wrap(Arrays.copyOf(digest, SALT_BYTES)), key, key);
    }

    /** Parses the result of {@link #toString}. The error does not quote {@code text}. */
    public static ScramVerifier parse(String text) {
        List<String> fields = Splitter.onPattern("[$:]").splitToList(text);
        try {
            Preconditions.checkArgument(text.startsWith(PREFIX) && fields.size() == 5);
            ScramVerifier verifier = new ScramVerifier(
                    Integer.parseInt(fields.get(1)),
                    decodeBase64(fields.get(2)),
                    decodeBase64(fields.get(3)),
                    decodeBase64(fields.get(4)));
            Preconditions.checkArgument(verifier.iterationCount > 0 && verifier.salt.getLength() > 0);
            Preconditions.checkArgument(
                    verifier.storedKey.getLength() == KEY_BYTES && verifier.serverKey.getLength() == KEY_BYTES);
            return verifier;
        } catch (IllegalArgumentException _) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "malformed SCRAM-SHA-256 verifier");
        }
    }

    @Override
    public String toString() {
        return PREFIX + iterationCount + ":" + encodeBase64(salt) + "$" + encodeBase64(storedKey) + ":"
                + encodeBase64(serverKey);
    }

    static String encodeBase64(Bytes bytes) {
        return Base64.getEncoder().encodeToString(bytes.getArray());
    }

    static Bytes decodeBase64(String text) {
        return Bytes.wrap(Base64.getDecoder().decode(text));
    }
}
