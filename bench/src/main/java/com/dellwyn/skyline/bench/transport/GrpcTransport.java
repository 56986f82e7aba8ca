package com.dellwyn.skyline.bench.transport;

import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.client.PackedListener;
import com.dellwyn.skyline.client.PackedStream;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.Subscription;
import com.dellwyn.skyline.client.UpdateWriter;
import java.util.concurrent.CompletableFuture;

/** The client library, with its batching, retries and reconnects. */
final class GrpcTransport implements Transport {
    private final SkylineClient client;
    private final UpdateWriter writer;

    GrpcTransport(Endpoints endpoints) {
        client = new SkylineClient(endpoints.createClientOptions());
        writer = client.openWriter();
    }

    @Override
    public CompletableFuture<UpdateResult> submitUpdate(Update update) {
        return writer.submit(update);
    }

    @Override
    public SkylineResponse querySkyline(SkylineRequest request) {
        return client.querySkyline(request);
    }

    @Override
    public Connection openConnection() {
        return new GrpcConnection(client.openPackedStream());
    }

    @Override
    public void close() {
        writer.close();
        client.close();
    }

    private record GrpcConnection(PackedStream stream) implements Connection {
        @Override
        public QueryHandle subscribe(SkylineRequest query, PackedListener listener) {
            return new GrpcQueryHandle(stream.subscribe(query, listener));
        }

        @Override
        public long getReceivedByteCount() {
            return stream.getReceivedByteCount();
        }
    }

    private record GrpcQueryHandle(Subscription subscription) implements QueryHandle {
        @Override
        public void move(Pickup pickup) {
            subscription.move(pickup);
        }

        @Override
        public void unsubscribe() {
            subscription.unsubscribe();
        }
    }
}
