package com.dellwyn.skyline.server.security;

import com.linecorp.armeria.common.TlsKeyPair;
import io.grpc.ChannelCredentials;
import io.grpc.ServerCredentials;
import io.grpc.TlsChannelCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.AdvancedTlsX509TrustManager;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** The mutual TLS of the peer port. A new identity applies to the handshakes that follow it, and to {@link #isTrusted}. Thread-safe. */
public final class PeerTls {
    /** A node's certificate and key, and the authorities that it trusts. */
    public record Identity(TlsKeyPair keyPair, List<X509Certificate> authorities) {
        public static Identity readFiles(TlsFiles files) throws IOException {
            return new Identity(files.readKeyPair(), Credentials.readCertificates(files.authorityCertificate()));
        }
    }

    private static final String ACCEPTED_BY_KEY = "skyline.acceptedBy";

    private final AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
    private final AdvancedTlsX509TrustManager trustManager;

    private volatile @Nullable X509TrustManager sessionTrustManager;

    private final AtomicInteger identityCount = new AtomicInteger();

    public PeerTls() {
        try {
            trustManager = AdvancedTlsX509TrustManager.newBuilder().build();
        } catch (CertificateException e) {
            throw new IllegalStateException("This JDK cannot create a trust manager", e);
        }
    }

    public void setIdentity(Identity identity) {
        try {
            sessionTrustManager = Credentials.createTrustManager(identity.authorities());
            trustManager.updateTrustCredentials(identity.authorities().toArray(X509Certificate[]::new));
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot trust the authorities: " + e, e);
        }
        keyManager.updateIdentityCredentials(
                identity.keyPair().certificateChain().toArray(X509Certificate[]::new),
                identity.keyPair().privateKey());
        identityCount.incrementAndGet();
    }

    /** Returns a number that rises after each new identity has taken effect. */
    public int getIdentityCount() {
        return identityCount.get();
    }

    /**
     * Returns whether the present authorities accept the client of {@code session}. Its handshake may have preceded them, or
     * have resumed a session that did. The session caches an acceptance.
     */
    public boolean isTrusted(SSLSession session) {
        // gRPC's trust manager works only during a handshake.
        X509TrustManager current = Objects.requireNonNull(sessionTrustManager);
        if (!current.equals(session.getValue(ACCEPTED_BY_KEY))) {
            try {
                Certificate[] chain = session.getPeerCertificates();
                current.checkClientTrusted(Arrays.copyOf(chain, chain.length, X509Certificate[].class), "UNKNOWN");
            } catch (SSLPeerUnverifiedException | CertificateException e) {
                return false;
            }
            session.putValue(ACCEPTED_BY_KEY, current);
        }
        return true;
    }

    public ChannelCredentials createChannelCredentials() {
        return TlsChannelCredentials.newBuilder()
                .trustManager(trustManager)
                .keyManager(keyManager)
                .build();
    }

    public ServerCredentials createServerCredentials() {
        return TlsServerCredentials.newBuilder()
                .trustManager(trustManager)
                .keyManager(keyManager)
                .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
                .build();
    }
}
