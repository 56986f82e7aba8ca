package com.dellwyn.skyline.bench.transport;

import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.server.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.WebSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
            try {
                builder.sslContext(Credentials.createClientContext(caCertificate));
            } catch (IOException e) {
                throw new IllegalArgumentException(e.getMessage(), e);
            }
        }
        return builder.build();
    }

    public CompletableFuture<WebSocket> openWebSocket(HttpClient http, String baseUrl, WebSocket.Listener listener) {
        WebSocket.Builder builder = http.newWebSocketBuilder();
        if (token != null) {
            builder.header("Authorization", "Bearer " + token);
        }
        return builder.buildAsync(
                URI.create(baseUrl.replaceFirst("^http", "ws")).resolve("/v1/watch"), listener);
    }

    public HttpRequest.Builder createHttpRequest(String baseUrl, String path, Duration timeout) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(baseUrl).resolve(path)).timeout(timeout);
        return token == null ? request : request.header("Authorization", "Bearer " + token);
    }
}
