package com.dellwyn.skyline.server.security;

import com.dellwyn.skyline.server.security.CertificateAuthority.Identity;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** The directory that holds a cluster's certificates and tokens. */
public final class Credentials {
    private static final String TOKEN_HASHES_FILE = "token-hashes.properties";
    private static final int TOKEN_BYTE_COUNT = 32;

    private Credentials() {}

    /**
     * Creates an authority, a node certificate, a client certificate and one token per access level. Only the owner can
     * read the files.
     *
     * @param directory must be absent or empty
     * @param hostNames the DNS names and IP addresses at which clients reach the gateways, besides loopback
     */
    public static void create(Path directory, List<String> hostNames) throws IOException {
        CertificateAuthority authority = new CertificateAuthority();
        Identity node = authority.issueNodeIdentity(hostNames);
        Files.createDirectories(directory);
        try (Stream<Path> files = Files.list(directory)) {
            if (files.findAny().isPresent()) {
                throw new IOException("The directory %s is not empty".formatted(directory));
            }
        }
        writeIdentity(directory, "ca", authority.getIdentity());
        writeIdentity(directory, "node", node);
        writeIdentity(directory, "client", authority.issueClientIdentity());
        StringBuilder hashes =
                new StringBuilder("# SHA-256 of a token = its level, and optionally a name for the audit log\n");
        SecureRandom random = new SecureRandom();
        for (AccessLevel level : AccessLevel.values()) {
            byte[] secret = new byte[TOKEN_BYTE_COUNT];
            random.nextBytes(secret);
            String token = level + "_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
            writePrivateFile(directory.resolve(level + ".token"), token + "\n");
            hashes.append(TokenTable.computeHash(token))
                    .append('=')
                    .append(level + " " + level)
                    .append('\n');
        }
        writePrivateFile(directory.resolve(TOKEN_HASHES_FILE), hashes.toString());
    }

    public static TlsFiles getNodeTlsFiles(Path directory) {
        return new TlsFiles(
                directory.resolve("ca.pem"), directory.resolve("node.pem"), directory.resolve("node-key.pem"));
    }

    /** Returns the files that a node reads. */
    public static List<Path> listNodeFiles(Path directory) {
        TlsFiles tls = getNodeTlsFiles(directory);
        return List.of(
                tls.authorityCertificate(), tls.certificate(), tls.privateKey(), directory.resolve(TOKEN_HASHES_FILE));
    }

    public static TokenTable loadTokens(Path directory) throws IOException {
        return TokenTable.load(directory.resolve(TOKEN_HASHES_FILE));
    }

    /** Returns a client context that trusts every certificate in the PEM file {@code caFile}, and no other. */
    public static SSLContext createClientContext(Path caFile) throws IOException {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {createTrustManager(caFile)}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("This JDK cannot create a TLS context", e);
        }
    }

    /**
     * Trusts every certificate in the PEM file {@code caFile}. gRPC's own loader keeps one per subject, and all generated
     * authorities have the same subject.
     */
    public static X509TrustManager createTrustManager(Path caFile) throws IOException {
        try (InputStream input = Files.newInputStream(caFile)) {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                trusted.setCertificateEntry("ca-" + trusted.size(), certificate);
            }
            if (trusted.size() == 0) {
                throw new CertificateException("the file has no certificate");
            }
            var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trustManagers.init(trusted);
            return (X509TrustManager) trustManagers.getTrustManagers()[0];
        } catch (IOException | GeneralSecurityException e) {
            throw new IOException("cannot read the CA certificate " + caFile + ": " + e, e);
        }
    }

    static void writeIdentity(Path directory, String name, Identity identity) throws IOException {
        writePrivateFile(directory.resolve(name + ".pem"), encodePem(identity.certificate()));
        writePrivateFile(
                directory.resolve(name + "-key.pem"), encodePem(new JcaPKCS8Generator(identity.privateKey(), null)));
    }

    private static String encodePem(Object value) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }

    private static void writePrivateFile(Path file, String content) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, content);
    }
}
