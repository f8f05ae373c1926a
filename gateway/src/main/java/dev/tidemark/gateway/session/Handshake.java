package dev.tidemark.gateway.session;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.auth.Login;
import dev.tidemark.gateway.auth.ScramExchange;
import dev.tidemark.gateway.auth.ScramVerifier;
import dev.tidemark.gateway.feed.SlotClient;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.gateway.settings.StartupOptions;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.gateway.wire.FrontendMessage;
import dev.tidemark.gateway.wire.MessageReader;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.gateway.wire.MessageWriter.Authentication;
import dev.tidemark.gateway.wire.StartupPacket;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.UserDefinition;
import io.netty.handler.ssl.SslContext;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The start of a connection: encryption, authentication and the initial settings. Every error in it is fatal. */
final class Handshake {
    private static final String DATABASE_NAME = "tidemark";
    private static final long TIMEOUT_MILLIS = 30_000;

    /** A gateway that cannot reach the log refuses new sessions, so that clients try another. */
    private static final long CATALOG_TIMEOUT_MILLIS = 5_000;

    private static final long TICK_MILLIS = 100;

    private static final SqlError TIMEOUT =
            SqlError.of(SqlState.QUERY_CANCELED, "canceling authentication due to timeout");
    private static final SqlError UNAVAILABLE = SqlError.of(
            SqlState.CANNOT_CONNECT_NOW, "the cluster is starting up, or this gateway cannot reach the log leader");

    private final GatewayServices services;
    private final MessageReader reader;
    private final MessageWriter writer;
    private final SessionActivity activity;
    private final Runnable interruptCheck;

    Handshake(GatewayServices services, MessageReader reader, MessageWriter writer, SessionActivity activity) {
        this.services = services;
        this.reader = reader;
        this.writer = writer;
        this.activity = activity;
        this.interruptCheck = activity::checkNotTerminated;
    }

    /** Returns the settings of the new session. */
    SessionSettings run() {
        activity.startTerminationTimer(TIMEOUT_MILLIS, TIMEOUT);
        StartupPacket.Startup startup = readStartup();
        Map<String, String> parameters = startup.parameters();
        negotiateVersion(startup);
        String userName = parameters.getOrDefault("user", "");
        if (userName.isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name specified in startup packet");
        }
        if (!services.coordinator().isReady()) {
            throw UNAVAILABLE.toException();
        }
        Catalog catalog = awaitCatalog();
        activity.startTerminationTimer(TIMEOUT_MILLIS, TIMEOUT);
        UserDefinition user = authenticateUser(userName, services.users().findUser(catalog, userName));
        if (catalog.getPrivileges().noLoginNames().contains(userName)) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "role \"" + userName + "\" is not permitted to log in");
        }
        String databaseName = parameters.getOrDefault("database", DATABASE_NAME);
        if (!databaseName.equals(DATABASE_NAME)) {
            throw SqlError.of(SqlState.INVALID_CATALOG_NAME, "database \"" + databaseName + "\" does not exist")
                    .withHint("The only database is \"" + DATABASE_NAME + "\".")
                    .toException();
        }
        Map<String, String> defaults = collectDefaults(catalog, user, parameters);
        boolean isPooled = isPgBouncer(parameters) || "on".equals(defaults.get(Setting.POOLED.getKey()));
        if (isPooled) {
            activity.markPooled();
            defaults.put(Setting.POOLED.getKey(), "on");
        }
        defaults.put(Setting.SESSION_ID.getKey(), activity.getSessionId());
        SessionSettings settings = new SessionSettings(
                defaults,
                isPooled,
                defaults.containsKey(Setting.POOLED.getKey())
                        ? () -> false
                        : new UndeclaredSession(services, activity)::lacksDeclaration);
        if (settings.getValues().getValue(Setting.REPLICATION).equals("on")) {
            SlotClient.checkPrivilege(user);
        }
        services.registry().admitSession(activity, new Login(userName, user.id(), catalog.version()));
        checkCredentialsUnchanged(activity.getLogin(), user);
        reader.endLogin();
        writer.writeAuthentication(Authentication.OK, "");
        writer.writeBackendKeyData(activity.getProcessId(), activity.getSecretKey());
        return settings;
    }

    /** PgBouncer sends the database first and the user last. libpq, pgJDBC, asyncpg and node-postgres send the user before it. */
    private static boolean isPgBouncer(Map<String, String> parameters) {
        List<String> names = List.copyOf(parameters.keySet());
        return names.indexOf("database") == 0 && names.getLast().equals("user");
    }

    private Catalog awaitCatalog() {
        activity.startTerminationTimer(TIMEOUT_MILLIS, UNAVAILABLE);
        Thread timer = Thread.startVirtualThread(this::terminateAfterCatalogTimeout);
        try {
            return services.coordinator().refreshCatalog(activity.getCancellation());
        } finally {
            timer.interrupt();
        }
    }

    /** Counts ticks on the session's own scheduler, because the time that it waits for a processor says nothing about the log. */
    private void terminateAfterCatalogTimeout() {
        try {
            for (long elapsedMillis = 0; elapsedMillis < CATALOG_TIMEOUT_MILLIS; elapsedMillis += TICK_MILLIS) {
                Thread.sleep(TICK_MILLIS);
            }
            activity.terminate(UNAVAILABLE);
        } catch (InterruptedException _) {
            // The catalog has arrived.
        }
    }

    private StartupPacket.Startup readStartup() {
        Set<StartupPacket.EncryptionRequest> requests = EnumSet.noneOf(StartupPacket.EncryptionRequest.class);
        SslContext tlsContext = services.tlsContext();
        while (true) {
            switch (reader.readStartupPacket(interruptCheck)) {
                case StartupPacket.Startup startup -> {
                    if (tlsContext != null && !requests.contains(StartupPacket.EncryptionRequest.TLS)) {
                        throw SqlError.of(
                                        SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                                        "this gateway accepts only TLS connections")
                                .withHint("Connect with sslmode=verify-full.")
                                .toException();
                    }
                    return startup;
                }
                case StartupPacket.CancelRequest cancel -> {
                    services.directory().cancelByKey(cancel.processId(), cancel.secretKey());
                    throw new ConnectionClosedException();
                }
                case StartupPacket.EncryptionRequest request -> {
                    if (!requests.add(request)) {
                        throw new SqlException(SqlState.PROTOCOL_VIOLATION, "repeated encryption request");
                    }
                    if (request == StartupPacket.EncryptionRequest.TLS && tlsContext != null) {
                        reader.startTls(tlsContext, activity.getCancellation(), activity::stopTimer);
                        activity.startTerminationTimer(TIMEOUT_MILLIS, TIMEOUT);
                    } else {
                        writer.getOutput().writeBytes(new byte[] {'N'});
                        writer.getOutput().flush();
                    }
                }
            }
        }
    }

    private void negotiateVersion(StartupPacket.Startup startup) {
        List<String> extensions = startup.parameters().keySet().stream()
                .filter(name -> name.startsWith(StartupOptions.EXTENSION_PREFIX))
                .toList();
        if (startup.minorVersion() > 0 || !extensions.isEmpty()) {
            writer.writeNegotiateProtocolVersion(extensions);
        }
    }

    private UserDefinition authenticateUser(String userName, @Nullable UserDefinition user) {
        String storedVerifier = user == null ? null : user.passwordVerifier();
        if (storedVerifier == null && !services.users().passwordRequired()) {
            if (user == null) {
                throw new SqlException(
                        SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "user \"" + userName + "\" does not exist");
            }
            return user;
        }
        List<ScramVerifier> verifiers = storedVerifier == null
                ? List.of(services.users().createDecoy(userName))
                : ScramVerifier.parseAll(storedVerifier);
        ScramExchange exchange = new ScramExchange(
                verifiers, exchangeMessages(Authentication.SASL, ScramExchange.MECHANISM_NAME + "\0\0"));
        String finalMessage =
                exchange.verifyProof(exchangeMessages(Authentication.SASL_CONTINUE, exchange.getServerFirstMessage()));
        if (finalMessage == null || user == null) {
            throw createPasswordFailure(userName);
        }
        writer.writeAuthentication(Authentication.SASL_FINAL, finalMessage);
        return user;
    }

    /** The client decides how long an exchange takes, and the user may be dropped or get a new password meanwhile. */
    private void checkCredentialsUnchanged(Login login, UserDefinition authenticated) {
        UserDefinition current =
                services.users().findUser(services.coordinator().getCatalog(), login);
        if (current == null || !Objects.equals(current.passwordVerifier(), authenticated.passwordVerifier())) {
            throw createPasswordFailure(login.userName());
        }
    }

    private static SqlException createPasswordFailure(String userName) {
        return new SqlException(
                SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + userName + "\"");
    }

    private byte[] exchangeMessages(Authentication kind, String data) {
        writer.writeAuthentication(kind, data);
        writer.getOutput().flush();
        if (reader.readMessage(interruptCheck) instanceof FrontendMessage.AuthenticationResponse(byte[] body)) {
            return body;
        }
        throw new SqlException(SqlState.PROTOCOL_VIOLATION, "expected a SASL response");
    }

    private Map<String, String> collectDefaults(Catalog catalog, UserDefinition user, Map<String, String> parameters) {
        Map<String, String> defaults = new HashMap<>(catalog.settings());
        defaults.putAll(user.settings());
        defaults.replaceAll(Setting::parseStoredDefault);
        defaults.putAll(StartupOptions.parseSettings(parameters));
        defaults.put(Setting.BACKEND_PID.getKey(), Integer.toString(activity.getProcessId()));
        defaults.put(Setting.SESSION_AUTHORIZATION.getKey(), user.name());
        defaults.put(Setting.IS_SUPERUSER.getKey(), user.role() == UserDefinition.Role.ADMINISTRATOR ? "on" : "off");
        return defaults;
    }
}
