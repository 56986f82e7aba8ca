package com.dellwyn.skyline.bench.transport;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Message;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * JSON over HTTP/1.1, and optionally over WebSocket, without retries or reconnects. A truck's updates stay in order
 * because they share one of several queues, each of which has one request in flight.
 */
final class JsonTransport implements Transport {
    private static final int QUEUE_COUNT = 8;
    private static final int MAX_BATCH_SIZE = 5_000;
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(5);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private record QueuedUpdate(Update update, CompletableFuture<UpdateResult> result) {}

    private final Endpoints endpoints;
    private final Protocol protocol;
    private final HttpClient http;
    private final WebSocketConnector webSockets;
    private final GrpcTransport grpc;
    private final List<BlockingQueue<QueuedUpdate>> queues = new ArrayList<>();
    private final ExecutorService senders = Executors.newFixedThreadPool(QUEUE_COUNT);
    private final AtomicInteger requestCount = new AtomicInteger();
    private volatile boolean isClosed;

    JsonTransport(Endpoints endpoints, Protocol protocol) {
        this.endpoints = endpoints;
        this.protocol = protocol;
        http = endpoints.createHttpClient();
        webSockets = new WebSocketConnector(endpoints);
        grpc = new GrpcTransport(endpoints);
        for (int i = 0; i < QUEUE_COUNT; i++) {
            BlockingQueue<QueuedUpdate> queue = new LinkedBlockingQueue<>(2 * MAX_BATCH_SIZE);
            queues.add(queue);
            senders.execute(() -> sendBatches(queue));
        }
    }

    @Override
    public CompletableFuture<UpdateResult> submitUpdate(Update update) {
        if (protocol == Protocol.MIXED) {
            return grpc.submitUpdate(update);
        }
        var queued = new QueuedUpdate(update, new CompletableFuture<>());
        Uninterruptibles.putUninterruptibly(
                queues.get(Math.floorMod(update.getTruckId().hashCode(), QUEUE_COUNT)), queued);
        return queued.result();
    }

    @Override
    public SkylineResponse querySkyline(SkylineRequest request) {
        return postJson("/v1/skyline", request, SkylineResponse.newBuilder()).build();
    }

    @Override
    public Connection openConnection() {
        if (protocol == Protocol.HTTP) {
            return grpc.openConnection();
        }
        return new WebSocketConnection(webSockets, selectUrl());
    }

    @Override
    public void close() {
        isClosed = true;
        senders.close();
        http.shutdownNow();
        webSockets.close();
        grpc.close();
    }

    private void sendBatches(BlockingQueue<QueuedUpdate> queue) {
        while (!isClosed || !queue.isEmpty()) {
            List<QueuedUpdate> batch = new ArrayList<>();
            if (queue.drainTo(batch, MAX_BATCH_SIZE) == 0) {
                Uninterruptibles.sleepUninterruptibly(BATCH_INTERVAL);
            } else {
                sendBatch(batch);
            }
        }
    }

    private void sendBatch(List<QueuedUpdate> batch) {
        UpdateRequest.Builder request = UpdateRequest.newBuilder();
        batch.forEach(queued -> request.addUpdates(queued.update()));
        try {
            UpdateResponse.Builder response = postJson("/v1/updates", request.build(), UpdateResponse.newBuilder());
            for (int i = 0; i < batch.size(); i++) {
                batch.get(i).result().complete(response.getResults(i));
            }
        } catch (RuntimeException e) {
            UpdateResult failure = UpdateResult.newBuilder()
                    .setError(Error.newBuilder().setCode("UNAVAILABLE").setMessage(e.toString()))
                    .build();
            batch.forEach(queued -> queued.result().complete(failure));
        }
    }

    private <B extends Message.Builder> B postJson(String path, Message body, B responseBuilder) {
        HttpRequest request = endpoints
                .createHttpRequest(selectUrl(), path, TIMEOUT)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(Requests.printJson(body)))
                .build();
        HttpResponse<String> response =
                http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
        if (response.statusCode() != 200) {
            throw new IllegalStateException(
                    "POST %s returned status %d: %s".formatted(path, response.statusCode(), response.body()));
        }
        return Requests.parseJson(response.body(), responseBuilder);
    }

    private String selectUrl() {
        return endpoints
                .urls()
                .get(requestCount.getAndIncrement() % endpoints.urls().size());
    }
}
