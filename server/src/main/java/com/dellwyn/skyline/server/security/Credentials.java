package com.dellwyn.skyline.server.security;

import com.dellwyn.skyline.server.security.CertificateAuthority.Identity;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** The directory that holds a cluster's certificates and tokens. */
public final class Credentials {
    static final String TOKEN_HASHES_FILE = "token-hashes.properties";

    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int TOKEN_BYTE_COUNT = 32;

    private Credentials() {}

    /**
     * Creates an authority, the certificates of nodes, gateways and clients, and one token per access level. Only the owner
     * can read the files.
     *
     * @param directory must be absent or empty
     * @param hostNames the DNS names and IP addresses at which clients reach the gateways, besides loopback
     */
    public static void create(Path directory, List<String> hostNames) throws IOException {
        CertificateAuthority authority = new CertificateAuthority();
        Identity gateway = authority.issueGatewayIdentity(hostNames);
        Files.createDirectories(directory);
        try (Stream<Path> files = Files.list(directory)) {
            if (files.findAny().isPresent()) {
                throw new IOException(
                        "The directory %s is not empty. --renew and --add-token change existing credentials"
                                .formatted(directory));
            }
        }
        writeIdentity(directory, "ca", authority.getIdentity());
        writeIdentity(directory, "node", authority.issueNodeIdentity());
        writeIdentity(directory, "gateway", gateway);
        writeIdentity(directory, "client", authority.issueClientIdentity());
        writePrivateFile(
                directory.resolve(TOKEN_HASHES_FILE),
                "# SHA-256 of a token = its level, and optionally a name for the audit log\n");
        for (AccessLevel level : AccessLevel.values()) {
            addToken(directory, level.toString(), level);
        }
    }

    /**
     * Issues the certificates of nodes and gateways again, with new keys, under the directory's authority. A gateway
     * certificate of another authority stays.
     *
     * @param addedHostNames the gateway certificate names these besides its current hosts
     * @return the gateway certificate's hosts, or empty if it has stayed
     */
    public static Optional<List<String>> renewCertificates(Path directory, List<String> addedHostNames)
            throws IOException {
        CertificateAuthority authority =
                CertificateAuthority.load(directory.resolve("ca.pem"), directory.resolve("ca-key.pem"));
        Path gatewayFile = getGatewayTlsFiles(directory).certificate();
        X509Certificate current = readCertificates(
                        Files.exists(gatewayFile)
                                ? gatewayFile
                                : getNodeTlsFiles(directory).certificate())
                .getFirst();
        Optional<List<String>> hostNames = Optional.of(Stream.concat(
                                TlsFiles.listHostNames(current).stream()
                                        .filter(name -> !TlsFiles.matchesNodeName(name)),
                                addedHostNames.stream())
                        .distinct()
                        .toList())
                .filter(_ -> !Files.exists(gatewayFile) || authority.isIssuerOf(current));
        if (hostNames.isPresent()) {
            writeIdentity(directory, "gateway", authority.issueGatewayIdentity(hostNames.get()));
        } else if (!addedHostNames.isEmpty()) {
            throw new IllegalArgumentException(
                    "%s is from another authority, which must add the hosts %s".formatted(gatewayFile, addedHostNames));
        }
        writeIdentity(directory, "node", authority.issueNodeIdentity());
        return hostNames;
    }

    /** Writes a new token to {@code name}.token, and adds its hash to the nodes' file. */
    public static void addToken(Path directory, String name, AccessLevel level) throws IOException {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}")) {
            throw new IllegalArgumentException(
                    "the token name is '%s', but must be 1 to 64 letters, digits and ._@- characters".formatted(name));
        }
        Path hashFile = directory.resolve(TOKEN_HASHES_FILE);
        String hashes = Files.readString(hashFile).stripTrailing();
        Path tokenFile = directory.resolve(name + ".token");
        if (Files.exists(tokenFile)) {
            throw new FileAlreadyExistsException(tokenFile.toString());
        }
        byte[] secret = new byte[TOKEN_BYTE_COUNT];
        RANDOM.nextBytes(secret);
        String token = level + "_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
        writePrivateFile(tokenFile, token + "\n");
        writePrivateFile(hashFile, hashes + "\n" + TokenTable.computeHash(token) + "=" + level + " " + name + "\n");
    }

    public static TlsFiles getNodeTlsFiles(Path directory) {
        return getTlsFiles(directory, "node");
    }

    public static TlsFiles getGatewayTlsFiles(Path directory) {
        return getTlsFiles(directory, "gateway");
    }

    private static TlsFiles getTlsFiles(Path directory, String name) {
        return new TlsFiles(
                directory.resolve("ca.pem"), directory.resolve(name + ".pem"), directory.resolve(name + "-key.pem"));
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
        return createTrustManager(readCertificates(caFile));
    }

    static X509TrustManager createTrustManager(List<X509Certificate> authorities) throws IOException {
        try {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            for (X509Certificate certificate : authorities) {
                trusted.setCertificateEntry("ca-" + trusted.size(), certificate);
            }
            var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trustManagers.init(trusted);
            return (X509TrustManager) trustManagers.getTrustManagers()[0];
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("This JDK cannot create a trust manager", e);
        }
    }

    /** Returns at least one certificate. */
    static List<X509Certificate> readCertificates(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new CertificateException("the file has no certificate");
            }
            return certificates;
        } catch (IOException | CertificateException e) {
            throw new IOException("cannot read the certificate " + file + ": " + e, e);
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

    /** Replaces the file in one step, because a node may be reading it. A replaced file keeps its owner and permissions. */
    private static void writePrivateFile(Path file, String content) throws IOException {
        // A temporary file is created for its owner only.
        Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".new-", "");
        try {
            Files.writeString(temporaryFile, content, StandardOpenOption.SYNC);
            if (Files.exists(file)) {
                PosixFileAttributes attributes = Files.readAttributes(file, PosixFileAttributes.class);
                PosixFileAttributeView view = Files.getFileAttributeView(temporaryFile, PosixFileAttributeView.class);
                view.setOwner(attributes.owner());
                view.setGroup(attributes.group());
                view.setPermissions(attributes.permissions());
            }
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }
}
