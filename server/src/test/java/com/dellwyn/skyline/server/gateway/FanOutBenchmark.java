package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryCommand;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.StreamObserver;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the CPU time of a gateway's event loops at one third of the full load, with a synthetic coordinator and
 * WatchPacked clients in the same process. Run its main method on the test class path. The system properties
 * movesPerSecond, noDeltas and publishIntervalMs vary the load.
 */
final class FanOutBenchmark extends CoordinatorGrpc.CoordinatorImplBase {
    private static final int CONNECTION_COUNT = 2_000;
    private static final int QUERIES_PER_CONNECTION = 5;
    private static final int ZONE_COUNT = 32;
    private static final int PARTITION_COUNT = 40;
    private static final long MOVES_PER_SECOND = Long.getLong("movesPerSecond", 330);
    private static final boolean HAS_DELTAS = !Boolean.getBoolean("noDeltas");
    private static final long PUBLISH_INTERVAL_MICROS = Long.getLong("publishIntervalMs", 50) * 1_000;
    private static final int ROUND_SECONDS = 5;
    private static final ByteString ANSWER = encodeChanges(7_000);
    private static final ByteString MOVE_DELTA = encodeChanges(165);

    /** 10,000 queries, 20 times a second, with 3.5 changes on average. */
    private static final List<ByteString> DELTAS = List.of(encodeChanges(3), encodeChanges(4));

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final long startNanos = System.nanoTime();

    public static void main(String[] arguments) throws Exception {
        FanOutBenchmark coordinator = new FanOutBenchmark();
        var channel = NettyChannelBuilder.forAddress(
                        GatewayFixture.HOST,
                        GatewayFixture.startServer(coordinator).getPort())
                .usePlaintext()
                .build();
        FakeFleet fleet = new FakeFleet() {
            @Override
            public CompletableFuture<long[]> confirmSequences() {
                return CompletableFuture.completedFuture(new long[PARTITION_COUNT]);
            }
        };
        GatewayFixture.View view = new GatewayFixture.View(1, 0, List.of(0));
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        GatewayRole gateway = new GatewayRole(
                GatewayOptions.createPlaintext(GatewayFixture.HOST, 0),
                fleet,
                (_, _) -> channel,
                () -> view,
                new FakeAdmin(),
                registry);
        Random random = new Random();
        List<ClientCall<WatchCommand, Empty>> clients = new ArrayList<>();
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            clients.add(connectClient(gateway.getPort(), random));
        }
        for (int round = 0; round < 5; round++) {
            long cpuNanos = readGatewayCpuNanos();
            double writeCount = registry.counter("skyline.gateway.writes").count();
            sendMoves(clients, random);
            double cores = (readGatewayCpuNanos() - cpuNanos) / 1e9 / ROUND_SECONDS;
            double writeRate = (registry.counter("skyline.gateway.writes").count() - writeCount) / ROUND_SECONDS;
            System.out.printf(
                    "round %d: %.3f cores, %.0f writes/s, %.1f us per write%n",
                    round, cores, writeRate, 1e6 * cores / writeRate);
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
                    zone * PUBLISH_INTERVAL_MICROS / ZONE_COUNT,
                    PUBLISH_INTERVAL_MICROS,
                    TimeUnit.MICROSECONDS);
        }
        return new StreamObserver<>() {
            @Override
            public void onNext(QueryCommands commands) {
                for (QueryCommand command : commands.getCommandsList()) {
                    thread.execute(() -> frames.onNext(answerOpening(command.getOpen(), revisionsByZone)));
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
        int zone = Integer.parseInt(open.getZone().getEquipment());
        boolean isNew = revisionsByZone.get(zone).put(open.getQueryKey(), open.getRevision()) == null;
        QueryDelta.Builder delta = createDelta(open.getQueryKey(), open.getRevision(), isNew ? ANSWER : MOVE_DELTA);
        return ZoneFrames.newBuilder()
                .addFrames(createFrame(zone).addDeltas(delta.setReset(isNew)))
                .build();
    }

    private ZoneFrame.Builder createFrame(int zone) {
        ZoneFrame.Builder frame = ZoneFrame.newBuilder().setZoneInstance(zone);
        long sequence = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) / 10;
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            frame.addCut(100_000 + sequence);
        }
        return frame;
    }

    private static QueryDelta.Builder createDelta(long key, int revision, ByteString changes) {
        return QueryDelta.newBuilder().setQueryKey(key).setRevision(revision).setChanges(changes);
    }

    private static ClientCall<WatchCommand, Empty> connectClient(int port, Random random) {
        var method = SkylineGrpc.getWatchPackedMethod();
        ClientCall<WatchCommand, Empty> call = NettyChannelBuilder.forAddress(GatewayFixture.HOST, port)
                .usePlaintext()
                .directExecutor()
                .build()
                .newCall(
                        method.toBuilder(
                                        method.getRequestMarshaller(),
                                        ProtoUtils.marshaller(Empty.getDefaultInstance()))
                                .build(),
                        CallOptions.DEFAULT);
        call.start(new ClientCall.Listener<>() {}, new Metadata());
        call.request(Integer.MAX_VALUE);
        for (int index = 0; index < QUERIES_PER_CONNECTION; index++) {
            call.sendMessage(WatchCommand.newBuilder()
                    .setSubscribe(WatchClient.createSubscribe("q" + index, 45)
                            .setEquipment(String.valueOf(random.nextInt(ZONE_COUNT))))
                    .build());
        }
        return call;
    }

    private static void sendMoves(List<ClientCall<WatchCommand, Empty>> clients, Random random) {
        long roundStartNanos = System.nanoTime();
        for (long index = 1; index <= MOVES_PER_SECOND * ROUND_SECONDS; index++) {
            LockSupport.parkNanos(roundStartNanos + index * 1_000_000_000 / MOVES_PER_SECOND - System.nanoTime());
            Move.Builder move = Move.newBuilder()
                    .setQueryId("q" + random.nextInt(QUERIES_PER_CONNECTION))
                    .setPickup(WatchClient.createPickup(46));
            clients.get(random.nextInt(clients.size()))
                    .sendMessage(WatchCommand.newBuilder().setMove(move).build());
        }
    }

    private static long readGatewayCpuNanos() {
        var threads = ManagementFactory.getThreadMXBean();
        return Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
                .filter(info -> info != null && info.getThreadName().startsWith("gateway"))
                .mapToLong(info -> threads.getThreadCpuTime(info.getThreadId()))
                .sum();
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
