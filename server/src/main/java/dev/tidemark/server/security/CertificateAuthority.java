package dev.tidemark.server.security;

import com.google.common.net.InetAddresses;
import dev.tidemark.server.support.AtomicFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's private certificate authority. Keys are ECDSA on P-256. */
final class CertificateAuthority {
    private static final String KEY_FILE = "ca.key";
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
    private static final Duration HOST_VALIDITY = Duration.ofDays(1825);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

    private final X509CertificateHolder certificate;
    private final PrivateKey key;

    private CertificateAuthority(X509CertificateHolder certificate, PrivateKey key) {
        this.certificate = certificate;
        this.key = key;
    }

    /** Loads the authority in {@code directory}, after creating it if the directory has none. */
    static CertificateAuthority open(Path directory) throws IOException, GeneralSecurityException {
        Path certificateFile = directory.resolve(SecurityDirectory.AUTHORITY_FILE);
        Path keyFile = directory.resolve(KEY_FILE);
        if (!Files.exists(certificateFile)) {
            KeyPair keys = generateKeys();
            X500Name name = createName("Tidemark cluster authority");
            X509v3CertificateBuilder builder = startCertificate(name, name, keys, AUTHORITY_VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            writePem(keyFile, new JcaPKCS8Generator(keys.getPrivate(), null));
            writePem(certificateFile, signCertificate(builder, keys.getPrivate()));
        }
        byte[] encodedKey = ((PrivateKeyInfo) readPem(keyFile)).getEncoded();
        return new CertificateAuthority(
                (X509CertificateHolder) readPem(certificateFile),
                KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encodedKey)));
    }

    /** Writes a new key, its certificate for {@code host} and the authority's certificate into {@code directory}. */
    void issueCertificate(String host, Path directory) throws IOException, GeneralSecurityException {
        KeyPair keys = generateKeys();
        int nameType = InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName;
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder builder = startCertificate(
                        certificate.getSubject(), createName(host), keys, HOST_VALIDITY)
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate))
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(
                        Extension.subjectAlternativeName, false, new GeneralNames(new GeneralName(nameType, host)));
        writePem(directory.resolve(SecurityDirectory.KEY_FILE), new JcaPKCS8Generator(keys.getPrivate(), null));
        writePem(directory.resolve(SecurityDirectory.CERTIFICATE_FILE), signCertificate(builder, key));
        writePem(directory.resolve(SecurityDirectory.AUTHORITY_FILE), certificate);
    }

    private static X509v3CertificateBuilder startCertificate(
            X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, new SecureRandom()),
                        Date.from(now.minus(MAX_CLOCK_SKEW)),
                        Date.from(now.plus(validity)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509CertificateHolder signCertificate(X509v3CertificateBuilder builder, PrivateKey signingKey)
            throws GeneralSecurityException {
        try {
            return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey));
        } catch (OperatorCreationException failure) {
            throw new GeneralSecurityException(failure);
        }
    }

    private static X500Name createName(String commonName) {
        return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static Object readPem(Path file) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            return parser.readObject();
        }
    }

    private static void writePem(Path file, Object object) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        }
        AtomicFiles.write(file, text.toString());
    }
}
