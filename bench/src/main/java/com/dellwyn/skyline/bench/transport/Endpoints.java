package com.dellwyn.skyline.bench.transport;

import com.dellwyn.skyline.client.ClientOptions;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The URLs of the gateways, and the credentials for them. */
public record Endpoints(
        List<String> urls,
        @Nullable Path caCertificate,
        @Nullable String token) {

    public ClientOptions createClientOptions() {
        return new ClientOptions(urls).setCaCertificate(caCertificate).setToken(token);
    }

    public HttpClient createHttpClient() {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (caCertificate != null) {
            builder.sslContext(createSslContext(caCertificate));
        }
        return builder.build();
    }

    public HttpRequest.Builder createHttpRequest(String baseUrl, String path, Duration timeout) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(baseUrl).resolve(path)).timeout(timeout);
        return token == null ? request : request.header("Authorization", "Bearer " + token);
    }

    private static SSLContext createSslContext(Path caCertificate) {
        try (InputStream input = Files.newInputStream(caCertificate)) {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            trusted.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
            var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trustManagers.init(trusted);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trustManagers.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot read the CA certificate " + caCertificate + ": " + e, e);
        }
    }
}
