package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineGrpc.SkylineBlockingStub;
import com.dellwyn.skyline.bench.transport.Endpoints;
import com.dellwyn.skyline.server.security.Credentials;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Calls to a chosen gateway, without the client library's retries and failover. Thread-safe. */
final class Gateways implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    private final List<ManagedChannel> channels = new ArrayList<>();

    Gateways(Endpoints endpoints) throws IOException {
        Metadata headers = new Metadata();
        if (endpoints.token() != null) {
            headers.put(
                    Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + endpoints.token());
        }
        for (String url : endpoints.urls()) {
            URI uri = URI.create(url);
            channels.add(Grpc.newChannelBuilder(uri.getAuthority(), createCredentials(uri, endpoints.caCertificate()))
                    .disableRetry()
                    .disableServiceConfigLookUp()
                    .maxInboundMessageSize(Integer.MAX_VALUE)
                    .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                    .build());
        }
    }

    int getCount() {
        return channels.size();
    }

    /** {@code index} is taken modulo the number of gateways. */
    ManagedChannel getChannel(int index) {
        return channels.get(Math.floorMod(index, channels.size()));
    }

    SkylineBlockingStub createStub(int index) {
        getChannel(index).resetConnectBackoff();
        return SkylineGrpc.newBlockingStub(getChannel(index)).withDeadlineAfter(CALL_TIMEOUT);
    }

    @Override
    public void close() {
        channels.forEach(ManagedChannel::shutdownNow);
    }

    private static ChannelCredentials createCredentials(URI uri, @Nullable Path caCertificate) throws IOException {
        if (!"https".equals(uri.getScheme())) {
            return InsecureChannelCredentials.create();
        }
        return caCertificate == null
                ? TlsChannelCredentials.create()
                : TlsChannelCredentials.newBuilder()
                        .trustManager(Credentials.createTrustManager(caCertificate))
                        .build();
    }
}
