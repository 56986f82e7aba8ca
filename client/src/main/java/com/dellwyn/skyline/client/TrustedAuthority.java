package com.dellwyn.skyline.client;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The TLS context for a CA certificate file, which an operator can replace while the client runs. Thread-safe. */
final class TrustedAuthority {
    private final @Nullable Path file;
    private byte[] certificates;
    private SslContext sslContext;

    /** A null {@code file} selects the JVM's trust store. */
    TrustedAuthority(@Nullable Path file) {
        this.file = file;
        try {
            certificates = readCertificates();
            sslContext = createSslContext(certificates);
        } catch (IOException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "the CA certificate is " + file + "; expected a readable PEM certificate file", e);
        }
    }

    synchronized SslContext getSslContext() {
        return sslContext;
    }

    /** Returns whether the file has new, valid contents. Otherwise the context stays. */
    synchronized boolean reloadFile() {
        try {
            byte[] current = readCertificates();
            if (Arrays.equals(current, certificates)) {
                return false;
            }
            sslContext = createSslContext(current);
            certificates = current;
            return true;
        } catch (IOException | IllegalArgumentException e) {
            return false;
        }
    }

    private byte[] readCertificates() throws IOException {
        return file == null ? new byte[0] : Files.readAllBytes(file);
    }

    private SslContext createSslContext(byte[] pem) throws IOException {
        SslContextBuilder builder = GrpcSslContexts.forClient();
        return (file == null ? builder : builder.trustManager(new ByteArrayInputStream(pem))).build();
    }
}
