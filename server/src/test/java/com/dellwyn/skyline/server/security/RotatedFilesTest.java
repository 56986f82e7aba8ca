package com.dellwyn.skyline.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.Locale;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Security files that an operator has made with other tools. */
class RotatedFilesTest {
    private static final String TOKEN = "new-token";
    private static final String HASH = TokenTable.computeHash(TOKEN);

    @TempDir
    Path directory;

    @Test
    void upperCaseHashGrantsItsLevel() throws IOException {
        assertThat(loadTokens(HASH.toUpperCase(Locale.ROOT) + "=read").verifyToken(TOKEN))
                .isEqualTo(new Caller("token:" + HASH.substring(0, 12), AccessLevel.READ.getScopes()));
    }

    @Test
    void keyThatIsNoHashIsRefusedAndNotPrinted() throws IOException {
        assertThat(loadTokens(TOKEN + "=read").getProblems())
                .singleElement(InstanceOfAssertFactories.STRING)
                .contains("line 1", "64 hexadecimal digits")
                .doesNotContain(TOKEN);
    }

    @Test
    void hashWithTwoLevelsIsRefused() throws IOException {
        TokenTable table = loadTokens(HASH + "=read\n" + HASH.toUpperCase(Locale.ROOT) + "=admin");

        assertThat(table.getProblems())
                .singleElement(InstanceOfAssertFactories.STRING)
                .contains("two access levels");
        assertThatThrownBy(() -> table.verifyToken(TOKEN)).hasMessageStartingWith("UNAUTHENTICATED");
    }

    @Test
    void certificateWhoseNamesLackTheNodeNameIsRefused() throws IOException {
        var authority = new CertificateAuthority();
        var names = new GeneralNames(new GeneralName(GeneralName.dNSName, "a.example.com"));
        Credentials.writeIdentity(directory, "ca", authority.getIdentity());
        Credentials.writeIdentity(
                directory,
                "node",
                authority.issueIdentity(
                        new X500Name("CN=" + TlsFiles.NODE_NAME),
                        CertificateAuthority.generateKeys(),
                        Extension.create(Extension.subjectAlternativeName, false, names)));

        assertThatIOException()
                .isThrownBy(() -> TlsValidator.validateNodeFiles(Credentials.getNodeTlsFiles(directory)))
                .withMessageContainingAll("a.example.com", TlsFiles.NODE_NAME);
    }

    @ParameterizedTest
    @CsvSource({"EC, 256, true", "EC, 384, true", "RSA, 2048, true", "EC, 521, false", "Ed25519, 255, false"})
    void keyIsRefusedUnlessPeersCanVerifyIt(String algorithm, int bitCount, boolean isUsable) throws Exception {
        var authority = new CertificateAuthority();
        KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
        generator.initialize(bitCount);
        Credentials.writeIdentity(directory, "ca", authority.getIdentity());
        Credentials.writeIdentity(
                directory,
                "node",
                authority.issueIdentity(new X500Name("CN=" + TlsFiles.NODE_NAME), generator.generateKeyPair()));
        ThrowingCallable validation = () -> TlsValidator.validateNodeFiles(Credentials.getNodeTlsFiles(directory));

        if (isUsable) {
            assertThatCode(validation).doesNotThrowAnyException();
        } else {
            assertThatIOException().isThrownBy(validation).withMessageContainingAll("node-key.pem", "P-256");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"secp256k1", "brainpoolP256r1", "brainpoolP384r1"})
    void keyOnAnotherCurveOfASupportedSizeIsRefusedForItsCurve(String curveName) throws Exception {
        var authority = new CertificateAuthority();
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC", new BouncyCastleProvider());
        generator.initialize(new ECGenParameterSpec(curveName));
        Credentials.writeIdentity(directory, "ca", authority.getIdentity());
        Credentials.writeIdentity(
                directory,
                "node",
                authority.issueIdentity(new X500Name("CN=" + TlsFiles.NODE_NAME), generator.generateKeyPair()));

        assertThatIOException()
                .isThrownBy(() -> TlsValidator.validateNodeFiles(Credentials.getNodeTlsFiles(directory)))
                .withMessageContainingAll("node-key.pem", "P-256");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Ed25519", "Ed448"})
    void certificateWithAnEdwardsCurveSignatureIsRefused(String algorithm) throws Exception {
        KeyPair rootKeys = KeyPairGenerator.getInstance(algorithm).generateKeyPair();
        writeCertificate("ca", "root", rootKeys, "root", rootKeys, algorithm);
        writeCertificate("node", TlsFiles.NODE_NAME, CertificateAuthority.generateKeys(), "root", rootKeys, algorithm);

        assertThatIOException()
                .isThrownBy(() -> TlsValidator.validateNodeFiles(Credentials.getNodeTlsFiles(directory)))
                .withMessageContainingAll("node.pem", TlsFiles.NODE_NAME, algorithm, "RSA or ECDSA");
    }

    @Test
    void trustedIntermediateMayHaveAnEdwardsCurveSignature() throws Exception {
        KeyPair rootKeys = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
        KeyPair keys = CertificateAuthority.generateKeys();
        writeCertificate("ca", "issuer", keys, "root", rootKeys, "Ed25519");
        writeCertificate(
                "node", TlsFiles.NODE_NAME, CertificateAuthority.generateKeys(), "issuer", keys, "SHA256withECDSA");
        Files.write(
                directory.resolve("node.pem"),
                Files.readAllBytes(directory.resolve("ca.pem")),
                StandardOpenOption.APPEND);

        assertThatCode(() -> TlsValidator.validateNodeFiles(Credentials.getNodeTlsFiles(directory)))
                .doesNotThrowAnyException();
    }

    private void writeCertificate(
            String fileName, String subject, KeyPair keys, String issuer, KeyPair issuerKeys, String algorithm)
            throws Exception {
        X509CertificateHolder certificate = new JcaX509v3CertificateBuilder(
                        new X500Name("CN=" + issuer),
                        BigInteger.valueOf(fileName.length()),
                        Date.from(Instant.EPOCH),
                        Date.from(Instant.now().plusSeconds(3_600)),
                        new X500Name("CN=" + subject),
                        keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(fileName.equals("ca")))
                .build(new JcaContentSignerBuilder(algorithm).build(issuerKeys.getPrivate()));
        Credentials.writeIdentity(
                directory, fileName, new CertificateAuthority.Identity(certificate, keys.getPrivate()));
    }

    private TokenTable loadTokens(String lines) throws IOException {
        return TokenTable.load(Files.writeString(directory.resolve("token-hashes.properties"), lines));
    }
}
