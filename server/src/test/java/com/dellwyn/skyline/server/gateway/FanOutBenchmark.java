package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.client.PackedListener;
import com.dellwyn.skyline.client.PackedStream;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.Subscription;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryCommand;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import io.grpc.stub.StreamObserver;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Measures the CPU time of a gateway and the client library at one third of the full load, with a synthetic coordinator
 * and fleet in the same process: in the steady state, and while all connections are replaced at once. Run its main
 * method on the test class path, on Linux. The system properties movesPerSecond, noDeltas and publishIntervalMs vary
 * the load.
 */
final class FanOutBenchmark extends CoordinatorGrpc.CoordinatorImplBase {
    private static final int CONNECTION_COUNT = 2_000;
    private static final int QUERIES_PER_CONNECTION = 5;
    private static final int ZONE_COUNT = 16;
    private static final int PARTITION_COUNT = 40;
    private static final long MOVES_PER_SECOND = Long.getLong("movesPerSecond", 330);
    private static final boolean HAS_DELTAS = !Boolean.getBoolean("noDeltas");
    private static final long PUBLISH_INTERVAL_MICROS = Long.getLong("publishIntervalMs", 50) * 1_000;

    /** The ticks of all zones start together, and end within this time. */
    private static final long TICK_SPREAD_MICROS = 30_000;

    private static final int UPDATES_PER_CALL = 300;
    private static final int UPDATE_INTERVAL_MS = 15;
    private static final int ROUND_SECONDS = 5;
    private static final int ROUND_COUNT = Integer.getInteger("roundCount", 6);
    private static final int BURST_COUNT = Integer.getInteger("burstCount", 4);
    private static final ByteString ANSWER = encodeChanges(7_000);
    private static final ByteString MOVE_DELTA = encodeChanges(165);

    /** 10,000 queries, 20 times a second, with 3.5 changes on average. */
    private static final List<ByteString> DELTAS = List.of(encodeChanges(3), encodeChanges(4));

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("coordinator").factory());
    private final long startNanos = System.nanoTime();

    public static void main(String[] arguments) throws Exception {
        Server coordinator = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .bossEventLoopGroup(createEventLoop("coordinator"))
                .workerEventLoopGroup(createEventLoop("coordinator"))
                .channelType(EpollServerSocketChannel.class)
                .directExecutor()
                .addService(new FanOutBenchmark())
                .build()
                .start();
        var channel = NettyChannelBuilder.forAddress(GatewayFixture.HOST, coordinator.getPort())
                .eventLoopGroup(createEventLoop("peer"))
                .channelType(EpollSocketChannel.class)
                .flowControlWindow(16 << 20)
                .usePlaintext()
                .build();
        FakeFleet fleet = new FakeFleet() {
            @Override
            public CompletableFuture<long[]> confirmSequences() {
                return CompletableFuture.completedFuture(new long[PARTITION_COUNT]);
            }

            @Override
            public CompletableFuture<UpdateResponse> applyUpdates(UpdateRequest request) {
                UpdateResponse.Builder response = UpdateResponse.newBuilder();
                request.getUpdatesList()
                        .forEach(update -> response.addResults(UpdateResult.newBuilder()
                                .setTruckId(update.getTruckId())
                                .setApplied(true)));
                return CompletableFuture.supplyAsync(response::build);
            }
        };
        GatewayFixture.View view = new GatewayFixture.View(1, 0, List.of(0), PARTITION_COUNT);
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        GatewayRole gateway = new GatewayRole(
                GatewayFixture.NODE_ID,
                SystemRuntime.INSTANCE,
                GatewayOptions.createPlaintext(GatewayFixture.HOST, 0),
                fleet,
                (_, _) -> channel,
                () -> view,
                new FakeAdmin(),
                new HeapLedger(Runtime.getRuntime().maxMemory()),
                registry);
        Random random = new Random();
        SkylineClient client = new SkylineClient("http://%s:%d".formatted(GatewayFixture.HOST, gateway.getPort()));
        Recorder updateLatency = startUpdates(gateway.getPort());
        List<PackedStream> streams = new ArrayList<>();
        List<Subscription> queries = openQueries(client, streams, random);
        for (int round = 0; round < ROUND_COUNT; round++) {
            Map<String, Long> cpuNanos = readCpuNanos();
            updateLatency.reset();
            sendMoves(queries, random);
            printResult("round " + round + ", cores", cpuNanos, ROUND_SECONDS, updateLatency);
        }
        for (int burst = 0; burst < BURST_COUNT; burst++) {
            streams.forEach(PackedStream::close);
            streams.clear();
            Thread.sleep(1_000);
            Map<String, Long> cpuNanos = readCpuNanos();
            updateLatency.reset();
            long burstStartNanos = System.nanoTime();
            openQueries(client, streams, random);
            double seconds = (System.nanoTime() - burstStartNanos) / 1e9;
            printResult("burst %d, %.2f s, CPU seconds".formatted(burst, seconds), cpuNanos, 1, updateLatency);
        }
        System.exit(0);
    }

    @Override
    public StreamObserver<QueryCommands> streamAnswers(StreamObserver<ZoneFrames> frames) {
        List<Map<Long, Integer>> revisionsByZone = new ArrayList<>();
        for (int zone = 0; zone < ZONE_COUNT; zone++) {
            int zoneIndex = zone;
            Map<Long, Integer> revisions = new HashMap<>();
            revisionsByZone.add(revisions);
            var _ = thread.scheduleAtFixedRate(
                    () -> {
                        ZoneFrame.Builder frame = createFrame(zoneIndex);
                        if (HAS_DELTAS) {
                            revisions.forEach((key, revision) ->
                                    frame.addDeltas(createDelta(key, revision, DELTAS.get((int) (key % 2)))));
                        }
                        frames.onNext(ZoneFrames.newBuilder().addFrames(frame).build());
                    },
                    PUBLISH_INTERVAL_MICROS
                            - countMicros() % PUBLISH_INTERVAL_MICROS
                            + zone * TICK_SPREAD_MICROS / ZONE_COUNT,
                    PUBLISH_INTERVAL_MICROS,
                    TimeUnit.MICROSECONDS);
        }
        return new StreamObserver<>() {
            @Override
            public void onNext(QueryCommands commands) {
                for (QueryCommand command : commands.getCommandsList()) {
                    thread.execute(() -> {
                        if (command.hasOpen()) {
                            frames.onNext(answerOpening(command.getOpen(), revisionsByZone));
                        } else {
                            revisionsByZone.forEach(revisions -> revisions.remove(command.getCloseQueryKey()));
                        }
                    });
                }
            }

            @Override
            public void onError(Throwable failure) {
                System.out.println("The gateway closed a stream, so this run is invalid: " + failure);
            }

            @Override
            public void onCompleted() {}
        };
    }

    /** The equipment of a query names its zone. */
    private ZoneFrames answerOpening(OpenQuery open, List<Map<Long, Integer>> revisionsByZone) {
        int zone = Integer.parseInt(open.getZone().getSelector());
        boolean isNew = revisionsByZone.get(zone).put(open.getQueryKey(), open.getRevision()) == null;
        QueryDelta.Builder delta = createDelta(open.getQueryKey(), open.getRevision(), isNew ? ANSWER : MOVE_DELTA);
        return ZoneFrames.newBuilder()
                .addFrames(createFrame(zone).addDeltas(delta.setReset(isNew)))
                .build();
    }

    private ZoneFrame.Builder createFrame(int zone) {
        long epoch = countMicros() / PUBLISH_INTERVAL_MICROS;
        ZoneFrame.Builder frame =
                ZoneFrame.newBuilder().setZoneInstance(zone).setEpoch(epoch * PUBLISH_INTERVAL_MICROS / 50_000);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            frame.addCut(100_000 + 2 * epoch);
        }
        return frame;
    }

    private long countMicros() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
    }

    private static QueryDelta.Builder createDelta(long key, int revision, ByteString changes) {
        return QueryDelta.newBuilder().setQueryKey(key).setRevision(revision).setChanges(changes);
    }

    private static EventLoopGroup createEventLoop(String name) {
        return new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(name), EpollIoHandler.newFactory());
    }

    /** Returns when every query has its first answer. */
    private static List<Subscription> openQueries(SkylineClient client, List<PackedStream> streams, Random random)
            throws InterruptedException {
        CountDownLatch unanswered = new CountDownLatch(CONNECTION_COUNT * QUERIES_PER_CONNECTION);
        PackedListener listener = new PackedListener() {
            @Override
            public void onAnswer(PackedAnswer answer, int revision, long[] cut, boolean stale) {
                if (answer.getReset()) {
                    unanswered.countDown();
                }
            }

            @Override
            public void onError(Error error) {
                onDisconnect(error);
            }

            @Override
            public void onDisconnect(Error cause) {
                if (!cause.getCode().equals("CANCELLED")) {
                    System.out.println("A query was interrupted, so this run is invalid: " + cause.getMessage());
                }
            }
        };
        List<Subscription> queries = new ArrayList<>();
        for (int index = 0; index < CONNECTION_COUNT * QUERIES_PER_CONNECTION; index++) {
            if (index % QUERIES_PER_CONNECTION == 0) {
                streams.add(client.openPackedStream());
            }
            SkylineRequest query = SkylineRequest.newBuilder()
                    .setPickup(WatchClient.createPickup(45))
                    .setThreshold(0.3)
                    .addAllMinCut(Collections.nCopies(PARTITION_COUNT, 0L))
                    .setEquipment(String.valueOf(random.nextInt(ZONE_COUNT)))
                    .build();
            queries.add(streams.getLast().subscribe(query, listener));
        }
        unanswered.await();
        return queries;
    }

    /** Returns the microseconds from each call's scheduled time to its response, which the fleet gives at once. */
    private static Recorder startUpdates(int port) {
        Update.Builder update = Update.newBuilder().setTruckId("T1234567").setObservedAtMs(1);
        for (int index = 0; index < 5; index++) {
            update.addFixes(Fix.newBuilder().setLat(45).setLon(-96).setWeight(1));
        }
        UpdateRequest request = UpdateRequest.newBuilder()
                .addAllUpdates(Collections.nCopies(UPDATES_PER_CALL, update.build()))
                .build();
        var stub = SkylineGrpc.newFutureStub(NettyChannelBuilder.forAddress(GatewayFixture.HOST, port)
                .eventLoopGroup(createEventLoop("updates"))
                .channelType(EpollSocketChannel.class)
                .directExecutor()
                .usePlaintext()
                .build());
        Recorder latency = new Recorder(2);
        Thread.ofPlatform().name("updates").start(() -> {
            for (long dueNanos = System.nanoTime(); ; dueNanos += UPDATE_INTERVAL_MS * 1_000_000L) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                long sentNanos = Math.min(dueNanos, System.nanoTime());
                stub.applyUpdates(request)
                        .addListener(() -> latency.recordValue((System.nanoTime() - sentNanos) / 1_000), Runnable::run);
            }
        });
        return latency;
    }

    private static void sendMoves(List<Subscription> queries, Random random) {
        long roundStartNanos = System.nanoTime();
        for (long index = 1; index <= MOVES_PER_SECOND * ROUND_SECONDS; index++) {
            LockSupport.parkNanos(roundStartNanos + index * 1_000_000_000 / MOVES_PER_SECOND - System.nanoTime());
            queries.get(random.nextInt(queries.size())).move(WatchClient.createPickup(46));
        }
    }

    private static void printResult(String label, Map<String, Long> startCpuNanos, int divisor, Recorder updateLatency)
            throws IOException {
        StringBuilder line = new StringBuilder(label + ":");
        readCpuNanos()
                .forEach((group, nanos) -> line.append(
                        " %s %.2f".formatted(group, (nanos - startCpuNanos.getOrDefault(group, 0L)) / 1e9 / divisor)));
        Histogram micros = updateLatency.getIntervalHistogram();
        System.out.printf(
                "%s; update p50 %.1f p99 %.1f ms%n",
                line, micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3);
    }

    /** Returns the CPU time of the live threads, by the part of the system that they belong to. */
    private static Map<String, Long> readCpuNanos() throws IOException {
        Map<String, Long> nanosByGroup = new TreeMap<>();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                try {
                    String name = Files.readString(thread.resolve("comm"));
                    String nanos = Files.readString(thread.resolve("schedstat")).split(" ", -1)[0];
                    nanosByGroup.merge(findThreadGroup(name), Long.parseLong(nanos), Long::sum);
                } catch (IOException e) {
                    // The thread has ended.
                }
            }
        }
        return nanosByGroup;
    }

    private static String findThreadGroup(String threadName) {
        if (threadName.matches("(?s)(skyline-|grpc-default|ForkJoinPool-|VirtualThread).*")) {
            return "client";
        }
        return Stream.of("gateway", "peer", "coordinator")
                .filter(threadName::startsWith)
                .findFirst()
                .orElse("other");
    }

    private static ByteString encodeChanges(int changeCount) {
        PackedChanges changes = new PackedChanges();
        for (int index = 0; index < changeCount; index++) {
            byte[] id = "T%08d".formatted(index).getBytes(StandardCharsets.UTF_8);
            changes.addUpsert(id, 0, id.length, 1);
        }
        return changes.drain();
    }
}
