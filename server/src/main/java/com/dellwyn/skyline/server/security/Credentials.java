package com.dellwyn.skyline.server.security;

import com.dellwyn.skyline.server.security.CertificateAuthority.Identity;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** The directory that holds a cluster's certificates and tokens. */
public final class Credentials {
    private static final List<String> ACCESS_LEVELS = List.of("read", "write", "admin");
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
        StringBuilder hashes = new StringBuilder("# SHA-256 of a token = read, write or admin\n");
        SecureRandom random = new SecureRandom();
        for (String level : ACCESS_LEVELS) {
            byte[] secret = new byte[TOKEN_BYTE_COUNT];
            random.nextBytes(secret);
            String token = level + "_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
            writePrivateFile(directory.resolve(level + ".token"), token + "\n");
            hashes.append(TokenTable.computeHash(token))
                    .append('=')
                    .append(level)
                    .append('\n');
        }
        writePrivateFile(directory.resolve(TOKEN_HASHES_FILE), hashes.toString());
    }

    public static TlsFiles getNodeTlsFiles(Path directory) {
        return new TlsFiles(
                directory.resolve("ca.pem"), directory.resolve("node.pem"), directory.resolve("node-key.pem"));
    }

    public static TokenTable loadTokens(Path directory) throws IOException {
        return TokenTable.load(directory.resolve(TOKEN_HASHES_FILE), ACCESS_LEVELS);
    }

    private static void writeIdentity(Path directory, String name, Identity identity) throws IOException {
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
