package com.dellwyn.skyline.server.security;

import com.linecorp.armeria.common.TlsKeyPair;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The current certificates and static tokens of a node's {@code security_dir}. */
public final class SecurityDirectory implements TokenVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(SecurityDirectory.class);
    private static final int MAX_LOGGED_PROBLEM_COUNT = 10;

    private final TlsFiles gatewayFiles;
    private final PeerTls peerTls = new PeerTls();
    private final WatchedFiles<PeerTls.Identity> peerIdentity;
    private final WatchedFiles<TokenTable> tokens;
    private final WatchedFiles<TlsKeyPair> publicKeyPair;

    /** A directory of version 0.6.0 or earlier has none, and its node certificate names the hosts. */
    private boolean hasGatewayCertificate;

    /** Throws an exception whose message names the file and the cause, unless the files are complete and valid. */
    public SecurityDirectory(Path directory) throws IOException {
        TlsFiles nodeFiles = Credentials.getNodeTlsFiles(directory);
        gatewayFiles = Credentials.getGatewayTlsFiles(directory);
        Path tokenFile = directory.resolve(Credentials.TOKEN_HASHES_FILE);
        peerIdentity = new WatchedFiles<>(
                List.of(nodeFiles.authorityCertificate(), nodeFiles.certificate(), nodeFiles.privateKey()),
                () -> {
                    requireReadable(nodeFiles.authorityCertificate(), nodeFiles.certificate(), nodeFiles.privateKey());
                    TlsValidator.validateNodeFiles(nodeFiles);
                    return PeerTls.Identity.readFiles(nodeFiles);
                },
                peerTls::setIdentity);
        tokens = new WatchedFiles<>(
                List.of(tokenFile),
                () -> {
                    requireReadable(tokenFile);
                    return TokenTable.load(tokenFile);
                },
                table -> table.getProblems().stream()
                        .limit(MAX_LOGGED_PROBLEM_COUNT)
                        .forEach(problem -> LOG.warn("{}: {}, so it grants nothing", tokenFile, problem)));
        if (!tokens.get().getProblems().isEmpty()) {
            throw new IOException(tokenFile + ": " + tokens.get().getProblems().getFirst());
        }
        publicKeyPair = new WatchedFiles<>(
                List.of(
                        gatewayFiles.certificate(),
                        gatewayFiles.privateKey(),
                        nodeFiles.certificate(),
                        nodeFiles.privateKey()),
                this::loadPublicKeyPair,
                _ -> {});
    }

    public PeerTls getPeerTls() {
        return peerTls;
    }

    public TlsKeyPair getPublicKeyPair() {
        return publicKeyPair.get();
    }

    @Override
    public Caller verifyToken(String token) {
        return tokens.get().verifyToken(token);
    }

    /** Must be called by one thread. */
    public void reloadChangedFiles() {
        peerIdentity.reloadIfChanged();
        tokens.reloadIfChanged();
        publicKeyPair.reloadIfChanged();
    }

    public boolean isReloadFailing() {
        return peerIdentity.isFailing()
                || tokens.isFailing()
                || !tokens.get().getProblems().isEmpty()
                || publicKeyPair.isFailing();
    }

    /** Returns the end of each certificate in use in Unix seconds, by the name of its file without the extension. */
    public Map<String, Supplier<Number>> getExpiries() {
        return Map.of(
                "ca", () -> findFirstExpiry(peerIdentity.get().authorities()),
                "node", () -> findFirstExpiry(peerIdentity.get().keyPair().certificateChain()),
                "gateway", () -> findFirstExpiry(publicKeyPair.get().certificateChain()));
    }

    private TlsKeyPair loadPublicKeyPair() throws IOException {
        if (!hasGatewayCertificate && !Files.exists(gatewayFiles.certificate())) {
            LOG.warn(
                    "{} is missing, so the public port uses a member's certificate. 'skyline credentials --renew' creates it",
                    gatewayFiles.certificate());
            return peerIdentity.get().keyPair();
        }
        requireReadable(gatewayFiles.certificate(), gatewayFiles.privateKey());
        TlsKeyPair keyPair = TlsValidator.readGatewayKeyPair(gatewayFiles);
        hasGatewayCertificate = true;
        return keyPair;
    }

    private static long findFirstExpiry(List<X509Certificate> certificates) {
        return certificates.stream()
                .mapToLong(certificate -> certificate.getNotAfter().toInstant().getEpochSecond())
                .min()
                .orElseThrow();
    }

    private static void requireReadable(Path... files) throws IOException {
        for (Path file : files) {
            if (!Files.isReadable(file)) {
                throw new IOException(
                        file.normalize() + " is missing or not readable. 'skyline credentials' creates it");
            }
        }
    }
}
