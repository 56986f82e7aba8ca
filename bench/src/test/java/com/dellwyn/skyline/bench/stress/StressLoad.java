package com.dellwyn.skyline.bench.stress;

import static com.dellwyn.skyline.bench.stress.StressPlan.drawElement;
import static com.dellwyn.skyline.bench.stress.StressRequests.createCarrierFilter;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.google.protobuf.util.JsonFormat;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The clients of one run of {@link MemoryStress}. None of them backs off for longer than a moment. */
final class StressLoad implements AutoCloseable {
    private static final int WRITER_COUNT = 3;
    private static final int MAX_BATCH_SIZE = 10_000;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration FIRST_UPDATE_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Pattern ERROR_CODE = Pattern.compile("\"code\": ?\"(\\w+)\"");

    private interface Step {
        void run(URI gateway, SplittableRandom random) throws IOException, InterruptedException, ExecutionException;
    }

    /** By truck, the highest {@code observed_at_ms} that was acknowledged, or 0. */
    final AtomicLongArray acknowledgedTimesMs;

    /** By status code, the number of requests, updates and queries that got it. */
    final Map<String, Long> outcomeCounts = new ConcurrentSkipListMap<>();

    private final StressPlan plan;
    private final StressRequests requests;
    private final List<URI> gateways;
    private final SplittableRandom seeds;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final HttpClient http = createHttpClient();
    private final AtomicLong lastTimeMs = new AtomicLong(System.currentTimeMillis() - 600_000);
    private final AtomicLong sentUpdateCount = new AtomicLong();
    private volatile boolean isPaused;

    StressLoad(StressPlan plan, List<URI> gateways) {
        this.plan = plan;
        this.gateways = gateways;
        requests = new StressRequests(plan);
        seeds = new SplittableRandom(plan.seed());
        acknowledgedTimesMs = new AtomicLongArray(plan.truckCount());
        IntStream.range(0, WRITER_COUNT)
                .forEach(writer -> startClients(1, 0, writer == 0 ? this::writeJson : this::writeGrpc));
    }

    /** Waits for the import, and starts the other clients. */
    void startReaders() throws InterruptedException {
        long deadlineNs = System.nanoTime() + plan.importTimeout().toNanos();
        long updateCount = plan.truckCount() + (long) WRITER_COUNT * MAX_BATCH_SIZE;
        while (sentUpdateCount.get() < updateCount && System.nanoTime() - deadlineNs < 0) {
            Thread.sleep(RETRY_DELAY);
        }
        while (plan.importTimeout().isPositive()
                && !outcomeCounts.containsKey("ACKNOWLEDGED")
                && System.nanoTime() - deadlineNs < FIRST_UPDATE_TIMEOUT.toNanos()) {
            Thread.sleep(RETRY_DELAY);
        }
        plan.loads().forEach(this::startLoad);
    }

    static HttpClient createHttpClient() {
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .build();
    }

    static HttpRequest createPost(URI gateway, String path, String body) {
        return HttpRequest.newBuilder(gateway.resolve(path))
                .timeout(REQUEST_TIMEOUT)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
    }

    /** Starts no further request, and keeps the streams and connections open. */
    void pauseRequests() {
        isPaused = true;
    }

    @Override
    public void close() {
        pauseRequests();
        threads.shutdownNow();
        http.shutdownNow();
        threads.close();
    }

    private void startLoad(StressPlan.Load load) {
        long delayMs = seeds.nextLong(plan.loadDuration().toMillis() / 2);
        switch (load) {
            case SMALL_QUERIES -> startStreams(12, delayMs, 10_000, true, _ -> ",\"max_distance_miles\":0.01");
            case DETAILED_QUERIES -> startStreams(100, delayMs, 5, true, _ -> ",\"include_details\":true");
            case WINDOWS ->
                startStreams(2, delayMs, 1_500, true, random -> ",\"limit\":" + drawElement(random, List.of(1, 1_000)));
            case SHARED_FILTERS ->
                startStreams(
                        3,
                        delayMs,
                        30,
                        true,
                        random -> random.nextInt(4) == 0
                                ? ",\"equipment\":\"type%d\"".formatted(random.nextInt(8))
                                : createCarrierFilter(1, random));
            case PRIVATE_FILTERS ->
                startStreams(
                        2,
                        delayMs,
                        500,
                        true,
                        random -> ",\"max_distance_miles\":100"
                                + createCarrierFilter(drawElement(random, List.of(3, 900)), random));
            case UNREAD_STREAMS -> startStreams(100, delayMs, 20, false, _ -> ",\"include_details\":true");
            case ONE_SHOT_QUERIES -> startClients(32, delayMs, this::queryOnce);
            case HOLDS_AND_LOOKUPS -> startClients(8, delayMs, this::holdAndExplain);
            case FEEDS_AND_EXPORTS -> {
                startClients(4, delayMs, this::readFeed);
                startClients(6, delayMs, this::exportSlowly);
            }
            case IDLE_CONNECTIONS -> startClients(1, delayMs, this::openIdleConnections);
        }
    }

    /** Each client repeats {@code step} on random gateways. */
    private void startClients(int clientCount, long delayMs, Step step) {
        for (int client = 0; client < clientCount; client++) {
            SplittableRandom random = seeds.split();
            threads.execute(() -> {
                try {
                    Thread.sleep(delayMs);
                    while (!isPaused) {
                        runStep(step, random);
                    }
                } catch (InterruptedException _) {
                    // The load has ended.
                }
            });
        }
    }

    private void runStep(Step step, SplittableRandom random) throws InterruptedException {
        try {
            step.run(drawElement(random, gateways), random);
        } catch (IOException | ExecutionException _) {
            countOutcome("DISCONNECTED");
            Thread.sleep(RETRY_DELAY);
        } catch (StatusRuntimeException e) {
            countOutcome(e.getStatus().getCode().name());
            Thread.sleep(RETRY_DELAY);
        }
    }

    private void countOutcome(String code) {
        outcomeCounts.merge(code, 1L, Long::sum);
    }

    private void countErrors(CharSequence json) {
        ERROR_CODE.matcher(json).results().forEach(match -> countOutcome(match.group(1)));
    }

    private String postJson(URI gateway, String path, String body) throws IOException, InterruptedException {
        HttpResponse<String> response =
                http.send(createPost(gateway, path, body), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            countErrors(response.body());
            Thread.sleep(RETRY_DELAY);
            return "{}";
        }
        countOutcome("OK");
        return response.body();
    }

    /** The batches of all writers cycle through the ids. Those of an import are as large as possible. */
    private UpdateRequest createBatch(SplittableRandom random) {
        boolean isImport = sentUpdateCount.get() < plan.truckCount()
                && plan.importTimeout().isPositive();
        int size = Math.min(isImport ? MAX_BATCH_SIZE : plan.batchSize(), plan.truckCount());
        long first = sentUpdateCount.getAndAdd(size);
        long timeMs = lastTimeMs.incrementAndGet();
        UpdateRequest.Builder batch = UpdateRequest.newBuilder();
        for (long index = first; index < first + size; index++) {
            batch.addUpdates(requests.createUpdate((int) (index % plan.truckCount()), timeMs, random));
        }
        return batch.build();
    }

    private void writeJson(URI gateway, SplittableRandom random) throws IOException, InterruptedException {
        UpdateRequest batch = createBatch(random);
        UpdateResponse.Builder response = UpdateResponse.newBuilder();
        JsonFormat.parser().merge(postJson(gateway, "/v1/updates", requests.formatJson(batch)), response);
        recordResults(batch, response.getResultsList());
    }

    private void writeGrpc(URI gateway, SplittableRandom random) {
        UpdateRequest batch = createBatch(random);
        ManagedChannel channel = Grpc.newChannelBuilder(gateway.getAuthority(), InsecureChannelCredentials.create())
                .proxyDetector(_ -> null)
                .build();
        try {
            recordResults(
                    batch,
                    SkylineGrpc.newBlockingStub(channel)
                            .withDeadlineAfter(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                            .applyUpdates(batch)
                            .getResultsList());
        } finally {
            channel.shutdownNow();
        }
    }

    private void recordResults(UpdateRequest batch, List<UpdateResult> results) {
        for (int index = 0; index < results.size(); index++) {
            Update update = batch.getUpdates(index);
            if (results.get(index).hasError()) {
                countOutcome(results.get(index).getError().getCode());
            } else {
                countOutcome("ACKNOWLEDGED");
                acknowledgedTimesMs.accumulateAndGet(
                        StressRequests.parseTruckId(update.getTruckId()), update.getObservedAtMs(), Math::max);
            }
        }
    }

    private void queryOnce(URI gateway, SplittableRandom random) throws IOException, InterruptedException {
        postJson(
                gateway,
                "/v1/skyline",
                "{%s,\"include_details\":%b}".formatted(requests.createQueryFields(random), random.nextBoolean()));
    }

    private void holdAndExplain(URI gateway, SplittableRandom random) throws IOException, InterruptedException {
        String truck = "\"truck_id\":\"%s\"".formatted(StressRequests.formatTruckId(random.nextInt(plan.truckCount())));
        String hold = "{%s,\"hold_id\":\"h%d\"}".formatted(truck, random.nextLong());
        postJson(gateway, "/v1/holds", hold.replace("}", ",\"ttl_seconds\":5}"));
        postJson(gateway, "/v1/truck", "{%s}".formatted(truck));
        postJson(gateway, "/v1/holds/release", hold);
        postJson(gateway, "/v1/explain", "{%s,%s}".formatted(truck, requests.createQueryFields(random)));
    }

    private void readFeed(URI gateway, SplittableRandom random) throws IOException, InterruptedException {
        String path = "/v1/partitions/%d/changes?after=0".formatted(random.nextInt(plan.partitionCount()));
        http.send(
                HttpRequest.newBuilder(gateway.resolve(path))
                        .timeout(REQUEST_TIMEOUT)
                        .build(),
                HttpResponse.BodyHandlers.discarding());
        Thread.sleep(RETRY_DELAY);
    }

    private void exportSlowly(URI gateway, SplittableRandom random) throws IOException, InterruptedException {
        HttpRequest request =
                HttpRequest.newBuilder(gateway.resolve("/v1/export")).build();
        try (InputStream body =
                http.send(request, HttpResponse.BodyHandlers.ofInputStream()).body()) {
            Thread.sleep(random.nextLong(1_000, 10_000));
            body.transferTo(OutputStream.nullOutputStream());
        }
    }

    private void openIdleConnections(URI gateway, SplittableRandom random) throws IOException, InterruptedException {
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int count = random.nextInt(1_000, 6_000); count > 0; count--) {
                sockets.add(new Socket(gateway.getHost(), gateway.getPort()));
                sockets.getLast()
                        .getOutputStream()
                        .write("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            }
            Thread.sleep(plan.loadDuration().dividedBy(2));
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    /** Each stream subscribes {@code queryCount} queries, moves some, and reconnects when it ends. */
    private void startStreams(
            int streamCount,
            long delayMs,
            int queryCount,
            boolean readsFrames,
            Function<SplittableRandom, String> options) {
        startClients(streamCount, delayMs, (gateway, random) -> {
            WebSocket socket = http.newWebSocketBuilder()
                    .buildAsync(
                            URI.create("ws://" + gateway.getAuthority() + "/v1/watch"), new FrameReader(readsFrames))
                    .get();
            try {
                for (int query = 0; query < queryCount && !isPaused; query++) {
                    String command = "{\"subscribe\":{\"query_id\":\"q%d\",%s%s}}"
                            .formatted(query, requests.createQueryFields(random), options.apply(random));
                    socket.sendText(command, true).get();
                }
                while (true) {
                    Thread.sleep(1_000);
                    if (!isPaused) {
                        String command = "{\"move\":{\"query_id\":\"q%d\",%s}}"
                                .formatted(random.nextInt(queryCount), requests.createQueryFields(random));
                        socket.sendText(command, true).get();
                    }
                }
            } finally {
                socket.abort();
            }
        });
    }

    private final class FrameReader implements WebSocket.Listener {
        private final boolean readsFrames;

        FrameReader(boolean readsFrames) {
            this.readsFrames = readsFrames;
        }

        @Override
        public void onOpen(WebSocket socket) {
            socket.request(readsFrames ? Long.MAX_VALUE : 1);
        }

        @Override
        public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean isLast) {
            if (text.length() < 1_000) {
                countErrors(text);
            }
            return null;
        }
    }
}
