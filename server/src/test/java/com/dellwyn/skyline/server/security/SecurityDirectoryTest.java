package com.dellwyn.skyline.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityDirectoryTest {
    @TempDir
    Path directory;

    @TempDir
    Path otherDirectory;

    private SecurityDirectory security;
    private Path hashFile;

    @BeforeEach
    void createCredentials() throws IOException {
        Credentials.create(directory, List.of("a.example.com", "192.0.2.1"));
        Credentials.create(otherDirectory, List.of("public.example.com"));
        security = new SecurityDirectory(directory);
        hashFile = directory.resolve("token-hashes.properties");
    }

    @Test
    void tokensHaveTheScopesOfTheirLevelsAndAreNeverOverwritten() throws IOException {
        assertThat(verifyToken("dispatcher").scopes()).containsExactlyInAnyOrder(Scope.QUERY, Scope.HOLD);
        assertThat(verifyToken("read").scopes()).containsExactlyInAnyOrder(Scope.QUERY, Scope.FEED, Scope.MONITOR);
        assertThat(verifyToken("write").scopes())
                .containsExactlyInAnyOrder(Scope.QUERY, Scope.HOLD, Scope.WRITE, Scope.FEED, Scope.MONITOR);
        assertThat(verifyToken("monitor").scopes()).containsExactly(Scope.MONITOR);
        assertThat(Scope.values()).allMatch(verifyToken("admin")::allows);
        assertThatThrownBy(() -> security.verifyToken("read_x")).hasMessageStartingWith("UNAUTHENTICATED");

        assertThatThrownBy(() -> Credentials.create(directory, List.of())).hasMessageContaining("is not empty");
        assertThatThrownBy(() -> Credentials.addToken(directory, "read", AccessLevel.ADMIN))
                .isInstanceOf(FileAlreadyExistsException.class);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Credentials.addToken(directory, "../a", AccessLevel.READ));
    }

    @Test
    void tokenIsAddedAndRevokedWithoutARestart() throws IOException {
        String earlierHashes = Files.readString(hashFile);
        Files.setPosixFilePermissions(hashFile, PosixFilePermissions.fromString("rw-r-----"));
        Credentials.addToken(directory, "alice", AccessLevel.DISPATCHER);
        reloadFiles();
        assertThat(verifyToken("alice").subject()).isEqualTo("token:alice");
        assertThat(getPermissions("alice.token")).isEqualTo("rw-------");
        assertThat(getPermissions("token-hashes.properties")).isEqualTo("rw-r-----");

        Files.writeString(hashFile, earlierHashes);
        reloadFiles();

        assertThatThrownBy(() -> verifyToken("alice")).hasMessageStartingWith("UNAUTHENTICATED");
        assertThat(verifyToken("read").subject()).isEqualTo("token:read");
    }

    @Test
    void fileThatIsBeingWrittenOrIsInvalidRevokesNothing() throws IOException {
        String hashes = Files.readString(hashFile);
        Files.writeString(hashFile, "");
        security.reloadChangedFiles();
        assertThat(verifyToken("read").subject()).isEqualTo("token:read");

        Files.writeString(hashFile, hashes + "abc=reader\n");
        reloadFiles();
        assertThat(security.isReloadFailing()).isTrue();
        assertThat(verifyToken("read").subject()).isEqualTo("token:read");

        Files.writeString(hashFile, hashes);
        reloadFiles();
        assertThat(security.isReloadFailing()).isFalse();
    }

    @Test
    void invalidLinesDelayNoRevocation() throws IOException {
        Files.writeString(
                hashFile,
                Files.readString(hashFile).replaceAll(".*=admin admin", "").replace("=write", "=none")
                        + "abc=reader\n\\u12\n# caf\u00e9\n",
                StandardCharsets.ISO_8859_1);

        reloadFiles();

        assertThatThrownBy(() -> verifyToken("admin")).hasMessageStartingWith("UNAUTHENTICATED");
        assertThatThrownBy(() -> verifyToken("write")).hasMessageStartingWith("UNAUTHENTICATED");
        assertThat(verifyToken("read").subject()).isEqualTo("token:read");
        assertThat(security.isReloadFailing()).isTrue();
    }

    @Test
    void errorOfALineWithATokenDoesNotQuoteIt() throws IOException {
        for (String line : List.of("alice=admin_secret", "admin_secret=admin", "0".repeat(64) + "=admin_secret")) {
            Files.writeString(hashFile, "\n" + line);

            assertThatIOException()
                    .isThrownBy(() -> new SecurityDirectory(directory))
                    .withMessageNotContaining("admin_secret")
                    .withMessageContainingAll("token-hashes.properties", "line 2");
        }
    }

    @Test
    void gatewayCertificateOfAnotherAuthorityAppliesOnceItsKeyHasArrived() throws IOException {
        copyFile(otherDirectory.resolve("gateway.pem"), "gateway.pem");
        reloadFiles();
        assertThat(security.isReloadFailing()).isTrue();
        assertThat(listPublicHosts()).contains("a.example.com");

        copyFile(otherDirectory.resolve("gateway-key.pem"), "gateway-key.pem");
        reloadFiles();

        assertThat(security.isReloadFailing()).isFalse();
        assertThat(listPublicHosts()).contains("public.example.com");
        assertThat(Credentials.renewCertificates(directory, List.of())).isEmpty();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Credentials.renewCertificates(directory, List.of("b.example.com")));
        assertThat(directory.resolve("gateway.pem")).hasSameTextualContentAs(otherDirectory.resolve("gateway.pem"));
    }

    @Test
    void gatewayCertificateCannotBeAMembers() throws IOException {
        for (String host : List.of("Node.Skyline.Internal", "*.skyline.internal")) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> Credentials.renewCertificates(directory, List.of(host)));
        }
        Files.delete(directory.resolve("gateway.pem"));
        reloadFiles();
        assertThat(listPublicHosts()).doesNotContain(TlsFiles.NODE_NAME);

        copyFile(directory.resolve("node.pem"), "gateway.pem");
        copyFile(directory.resolve("node-key.pem"), "gateway-key.pem");

        assertThatIOException()
                .isThrownBy(() -> new SecurityDirectory(directory))
                .withMessageContainingAll("gateway.pem", TlsFiles.NODE_NAME);
    }

    @Test
    void renewalKeepsTheHostsAndTheAuthorityAndAddsHosts() throws Exception {
        X509Certificate authority =
                Credentials.readCertificates(directory.resolve("ca.pem")).getFirst();
        String nodeCertificate = Files.readString(directory.resolve("node.pem"));

        Credentials.renewCertificates(directory, List.of("b.example.com"));
        reloadFiles();

        assertThat(security.isReloadFailing()).isFalse();
        assertThat(directory.resolve("node.pem")).content().isNotEqualTo(nodeCertificate);
        assertThat(listPublicHosts())
                .containsExactly(
                        "localhost", "127.0.0.1", "0:0:0:0:0:0:0:1", "a.example.com", "192.0.2.1", "b.example.com");
        X509Certificate gateway = security.getPublicKeyPair().certificateChain().getFirst();
        gateway.verify(authority.getPublicKey());
        assertThat(Duration.between(
                        gateway.getNotBefore().toInstant(),
                        gateway.getNotAfter().toInstant()))
                .isLessThan(Duration.ofDays(825));
        assertThat(security.getExpiries().get("gateway").get())
                .isEqualTo(gateway.getNotAfter().toInstant().getEpochSecond());
    }

    @Test
    void directoryWithoutAGatewayCertificateServesUntilItIsRenewed() throws IOException {
        Files.delete(directory.resolve("gateway.pem"));
        Files.delete(directory.resolve("gateway-key.pem"));
        security = new SecurityDirectory(directory);
        assertThat(listPublicHosts()).contains(TlsFiles.NODE_NAME);

        Credentials.renewCertificates(directory, List.of());
        reloadFiles();

        assertThat(listPublicHosts()).contains("localhost").doesNotContain(TlsFiles.NODE_NAME);
    }

    private void reloadFiles() {
        security.reloadChangedFiles();
        security.reloadChangedFiles();
    }

    private Caller verifyToken(String name) throws IOException {
        return security.verifyToken(
                Files.readString(directory.resolve(name + ".token")).strip());
    }

    private List<String> listPublicHosts() throws IOException {
        return TlsFiles.listHostNames(
                security.getPublicKeyPair().certificateChain().getFirst());
    }

    private String getPermissions(String name) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name)));
    }

    private void copyFile(Path source, String targetName) throws IOException {
        Files.write(directory.resolve(targetName), Files.readAllBytes(source));
    }
}
