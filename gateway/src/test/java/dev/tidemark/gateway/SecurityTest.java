package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Bytes;
import dev.tidemark.gateway.admission.Admission;
import dev.tidemark.gateway.auth.ScramVerifier;
import dev.tidemark.gateway.auth.UserDirectory;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.UserDefinition;
import io.netty.handler.ssl.SslContext;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecurityTest extends GatewayFixture {
    private static final String PASSWORD = "c\u00f6rrect\u00a0horse";
    private static final String ENCODED_PASSWORD = "c%C3%B6rrect%C2%A0horse";

    private static void assertFailsWith(String code, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(code));
    }

    private static String queryValue(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            assertThat(rows.next()).isTrue();
            return rows.getString(1);
        }
    }

    private static void executeStatement(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private Gateway startSecureGateway(@Nullable SslContext tls) {
        return startSecureGateway(2, tls, ScramVerifier.create(PASSWORD));
    }

    private Gateway startSecureGateway(int nodeId, @Nullable SslContext tls, ScramVerifier initialVerifier) {
        UserDefinition administrator =
                new UserDefinition("tidemark", UserDefinition.Role.ADMINISTRATOR, initialVerifier.toString(), Map.of());
        return startGateway(
                new GatewayOptions(
                        nodeId,
                        GatewayOptions.createLoopback(nodeId, 0).listenAddress(),
                        tls,
                        true,
                        administrator,
                        10,
                        () -> "secret"),
                Admission.createDefault(coordinator.resources.memory(), meters));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER USER tidemark PASSWORD NULL",
                "ALTER USER tidemark PASSWORD ''",
                "ALTER USER tidemark PASSWORD 'changed'; ALTER USER tidemark PASSWORD NULL",
                "DROP USER tidemark; CREATE USER tidemark ADMINISTRATOR"
            })
    void neverRestoresTheInitialPassword(String statements) throws SQLException {
        Gateway secure = startSecureGateway(null);
        String initialCredentials = "user=tidemark&password=" + ENCODED_PASSWORD;
        executeStatement(connectJdbc(secure, initialCredentials), "CREATE USER deputy ADMINISTRATOR PASSWORD 'deputy'");
        connectJdbc(secure, initialCredentials);
        executeStatement(connectJdbc(secure, "user=deputy&password=deputy"), statements);
        assertFailsWith("28P01", () -> connectJdbc(secure, initialCredentials));
    }

    @Test
    void endsTheInitialPasswordWithItsCredentials() throws SQLException {
        String initialCredentials = "user=tidemark&password=" + ENCODED_PASSWORD;
        executeStatement(connectJdbc(startSecureGateway(null), initialCredentials), "CREATE USER reader");
        Gateway renewed = startSecureGateway(3, null, ScramVerifier.create("renewed"));
        assertFailsWith("28P01", () -> connectJdbc(renewed, initialCredentials));
        assertThat(queryValue(connectJdbc(renewed, "user=tidemark&password=renewed"), "SELECT current_user"))
                .isEqualTo("tidemark");
    }

    @Test
    void keepsAnAdministratorWhoCanLogIn() throws SQLException {
        Connection connection = connectJdbc(startSecureGateway(null), "user=tidemark&password=" + ENCODED_PASSWORD);
        executeStatement(connection, "CREATE USER no_password ADMINISTRATOR");
        for (String sql :
                List.of("ALTER USER tidemark PASSWORD NULL", "ALTER USER tidemark READ WRITE", "DROP USER tidemark")) {
            assertFailsWith("55000", () -> executeStatement(connection, sql));
        }
    }

    @Test
    void derivesDecoySaltsFromTheClusterSecret() {
        ScramVerifier verifier = ScramVerifier.create(PASSWORD);
        Bytes salt = getDecoySalt(verifier, "missing");
        assertThat(getDecoySalt(verifier, "missing")).isEqualTo(salt);
        assertThat(salt.getLength()).isEqualTo(verifier.salt().getLength());
        assertThat(getDecoySalt(verifier, "other")).isNotEqualTo(salt);
        ScramVerifier other = ScramVerifier.create("other");
        ScramVerifier samePublicPart =
                new ScramVerifier(verifier.iterationCount(), verifier.salt(), other.storedKey(), other.serverKey());
        assertThat(getDecoySalt(samePublicPart, "missing")).isNotEqualTo(salt);
        assertThat(getDecoySalt(verifier, "missing", "other secret")).isNotEqualTo(salt);
    }

    private static Bytes getDecoySalt(ScramVerifier initialVerifier, String userName) {
        return getDecoySalt(initialVerifier, userName, "secret");
    }

    private static Bytes getDecoySalt(ScramVerifier initialVerifier, String userName, String clusterSecret) {
        UserDefinition administrator =
                new UserDefinition("tidemark", UserDefinition.Role.ADMINISTRATOR, initialVerifier.toString(), Map.of());
        return new UserDirectory(administrator, true, () -> clusterSecret)
                .createDecoy(userName)
                .salt();
    }

    @Test
    void endsIdleSessionsOfAUserWhoseNameIsReused() {
        client.runQuery("CREATE USER operator READ ONLY");
        WireClient idle = connect("user", "operator");
        WireClient active = connect("user", "operator");
        client.runQuery("DROP USER operator; CREATE USER operator ADMINISTRATOR");
        WireClient successor = connect("user", "operator");
        assertThat(active.runQuery("CREATE USER deputy ADMINISTRATOR")).isEqualTo("E(28000) EOF");
        assertThat(idle.readUntilReady()).isEqualTo("E(28000) EOF");
        assertThat(successor.runQuery("CREATE USER deputy ADMINISTRATOR")).isEqualTo("C(CREATE ROLE) Z(I)");
    }

    @Test
    void checksTheRoleInTheLatestCatalog() {
        client.runQuery("CREATE USER operator READ ONLY");
        WireClient operator = connect("user", "operator");
        Catalog beforePromotion = coordinator.getCatalog();
        client.runQuery("ALTER USER operator ADMINISTRATOR");
        coordinator.cachedCatalog = beforePromotion;
        assertThat(operator.runQuery(formatInsert(1))).isEqualTo("C(INSERT 0 1) Z(I)");
        Catalog beforeDemotion = coordinator.getCatalog();
        client.runQuery("ALTER USER operator READ ONLY");
        coordinator.cachedCatalog = beforeDemotion;
        assertThat(operator.runQuery("ALTER USER operator ADMINISTRATOR")).isEqualTo("E(42501) Z(I)");
    }

    @Test
    void authenticatesWithScramWithoutRevealingUsers() throws SQLException {
        client.runQuery("CREATE USER no_password");
        Gateway secure = startSecureGateway(null);
        assertThat(queryValue(connectJdbc(secure, "user=tidemark&password=" + ENCODED_PASSWORD), "SELECT current_user"))
                .isEqualTo("tidemark");
        for (String user : List.of("tidemark", "no_password", "missing")) {
            assertFailsWith("28P01", () -> connectJdbc(secure, "user=" + user + "&password=wrong"));
        }
        WireClient skipping = openSocket(secure).addStartup().addMessage('Q', formatUpdate(1));
        assertThat(skipping.readUntilReady()).isEqualTo("R E(08P01) EOF");
    }

    @Test
    void requiresTlsIfConfigured(@TempDir Path directory) throws Exception {
        Path certificate = directory.resolve("certificate.pem");
        Path key = directory.resolve("key.pem");
        X509Bundle bundle = new CertificateBuilder()
                .subject("CN=localhost")
                .addSanIpAddress("127.0.0.1")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Files.writeString(certificate, bundle.getCertificatePEM());
        Files.writeString(key, bundle.getPrivateKeyPEM());
        Gateway secure = startSecureGateway(GatewayOptions.loadTlsContext(certificate, key));
        String credentials = "user=tidemark&password=" + ENCODED_PASSWORD;
        Connection connection = connectJdbc(secure, credentials + "&sslmode=verify-full&sslrootcert=" + certificate);
        assertThat(queryValue(connection, "SELECT length(repeat('x', 100000))")).isEqualTo("100000");
        assertFailsWith("28000", () -> connectJdbc(secure, credentials + "&sslmode=disable"));
        assertThat(openSocket(secure).addPacket(80877103).addStartup().readUntilReady())
                .isEqualTo("E(08P01) EOF");
    }

    @Test
    void refusesNonLoopbackAddressWithoutCredentials() throws IOException {
        InetSocketAddress documentationAddress =
                new InetSocketAddress(InetAddress.getByAddress(new byte[] {(byte) 192, 0, 2, 1}), 5432);
        assertThatThrownBy(() -> new GatewayOptions(
                        1, documentationAddress, null, true, GatewayOptions.DEFAULT_USER, 1, () -> "secret"))
                .hasMessageContaining("needs TLS and passwords");
    }

    @Test
    void enforcesRolesOfRunningSessions() {
        assertThat(client.runQuery("CREATE USER reader READ ONLY")).isEqualTo("C(CREATE ROLE) Z(I)");
        WireClient reader = connect("user", "reader");
        assertThat(reader.queryRow("SELECT count(*) FROM tidemark.sessions")).isEqualTo("1");
        assertThat(reader.queryRow("SELECT * FROM tidemark.terminate_session('"
                        + client.getParameter("tidemark.session_id") + "')"))
                .isEqualTo("f");
        for (String sql : List.of(
                formatInsert(1),
                "EXPLAIN ANALYZE " + formatUpdate(1),
                "COPY t FROM STDIN",
                "DROP TABLE t",
                "SELECT * FROM tidemark.outcome('a')")) {
            assertThat(reader.runQuery(sql)).as(sql).isEqualTo("E(42501) Z(I)");
        }
        client.runQuery("ALTER USER reader READ WRITE");
        assertThat(reader.runQuery(formatInsert(1))).isEqualTo("C(INSERT 0 1) Z(I)");
        for (String sql : List.of(
                "CREATE USER other",
                "ALTER USER reader ADMINISTRATOR",
                "ALTER USER tidemark PASSWORD 'x'",
                "ALTER SYSTEM SET app.a = 1")) {
            assertThat(reader.runQuery(sql)).as(sql).isEqualTo("E(42501) Z(I)");
        }
        client.runQuery("DROP USER reader");
        assertThat(reader.runQuery("SELECT 1")).isEqualTo("E(28000) EOF");
        assertThat(openSocket(gateway).addStartup("user", "reader").readUntilReady())
                .isEqualTo("E(28000) EOF");
    }

    @Test
    void keepsLastAdministrator() {
        assertThat(client.runQuery("DROP USER tidemark")).startsWith("E(");
        assertThat(client.runQuery("ALTER USER tidemark READ ONLY")).startsWith("E(");
        assertThat(client.queryRow("SELECT * FROM tidemark.users")).isEqualTo("tidemark,administrator,f");
    }

    @Test
    void keepsPasswordsOutOfViewsAndCatalog() throws SQLException {
        client.runQuery("CREATE USER alice PASSWORD 'hunter2'");
        assertThat(connect().runQuery("SELECT * FROM tidemark.sessions; SELECT * FROM tidemark.users"))
                .contains("CREATE ROLE", "alice")
                .doesNotContain("hunter2", "SCRAM");
        assertThat(coordinator.getCatalog().toString()).doesNotContain("hunter2");
        assertFailsWith("28P01", () -> connectJdbc(gateway, "user=alice&password=wrong"));
        assertThat(queryValue(connectJdbc(gateway, "user=alice&password=hunter2"), "SELECT current_user"))
                .isEqualTo("alice");
    }
}
