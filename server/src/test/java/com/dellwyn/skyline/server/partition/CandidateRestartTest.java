package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.partition.candidate.CandidateRole;
import com.dellwyn.skyline.server.proto.CandidatesGrpc;
import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.proto.StreamInventory;
import com.dellwyn.skyline.server.proto.StreamRequest;
import com.dellwyn.skyline.server.proto.SubscriptionCommands;
import com.dellwyn.skyline.server.proto.TileBounds;
import com.dellwyn.skyline.server.proto.ZoneBatch;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneSubscription;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.google.common.base.Throwables;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.grpc.inprocess.InProcessServerBuilder;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.core.instrument.distribution.pause.PauseDetector;
import io.micrometer.core.instrument.noop.NoopTimer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A real partition and its candidate streams, whose tick is made to throw. */
class CandidateRestartTest {
    private final AtomicReference<Throwable> nextTickFailure = new AtomicReference<>();

    /** Each tick ends by recording its duration. */
    private final MeterRegistry registry = new SimpleMeterRegistry() {
        @Override
        protected Timer newTimer(Meter.Id id, DistributionStatisticConfig config, PauseDetector detector) {
            return new NoopTimer(id) {
                @Override
                public void record(long amount, TimeUnit unit) {
                    Throwable failure = nextTickFailure.getAndSet(null);
                    if (failure != null) {
                        Throwables.throwIfUnchecked(failure);
                    }
                }
            };
        }
    };

    static Stream<Throwable> createFailures() {
        return Stream.of(new IllegalStateException("injected"), new AssertionError("injected"));
    }

    @ParameterizedTest
    @MethodSource("createFailures")
    void streamsRestartWithEveryTruck(Throwable failure, @TempDir Path directory) throws Exception {
        try (ScheduledExecutorService pool = Executors.newScheduledThreadPool(1);
                CandidateRole role = new CandidateRole(
                        SystemRuntime.INSTANCE,
                        pool,
                        new HeapLedger(Runtime.getRuntime().maxMemory()),
                        registry);
                PartitionCluster cluster = new PartitionCluster(directory, List.of(List.of(1)), role)) {
            String name = InProcessServerBuilder.generateName();
            Server server = InProcessServerBuilder.forName(name)
                    .addService(role.getServices().getFirst())
                    .build()
                    .start();
            ManagedChannel channel = InProcessChannelBuilder.forName(name).build();
            try {
                Subscriber subscriber = new Subscriber(channel);
                long firstEngineId = subscriber.awaitSnapshot(0).getEngineId();

                nextTickFailure.set(failure);
                await().until(() -> nextTickFailure.get() == null);
                long sequence = cluster.createGateway()
                        .applyUpdates(UpdateRequest.newBuilder()
                                .addUpdates(TestUpdates.createTruck("after-the-failure", 0))
                                .build())
                        .get()
                        .getResults(0)
                        .getSequence();

                subscriber.awaitSnapshot(firstEngineId);
                await().until(() -> subscriber.messages.getLast().getSequence() >= sequence);
                assertThat(subscriber.messages.stream().flatMap(message -> message.getBatchesList().stream()))
                        .anyMatch(batch -> batch.getChanges().toStringUtf8().contains("after-the-failure"));
            } finally {
                channel.shutdownNow();
                server.shutdownNow();
            }
        }
    }

    /** Subscribes one zone, and answers its announcement with an empty inventory. */
    private static final class Subscriber implements StreamObserver<SealedBatches> {
        final List<SealedBatches> messages = new CopyOnWriteArrayList<>();
        private final StreamObserver<SubscriptionCommands> commands;

        Subscriber(ManagedChannel channel) {
            commands = CandidatesGrpc.newStub(channel).streamCandidates(this);
            TileBounds face = TileBounds.newBuilder()
                    .setMinU(-1)
                    .setMaxU(1)
                    .setMinV(-1)
                    .setMaxV(1)
                    .build();
            commands.onNext(SubscriptionCommands.newBuilder()
                    .addSubscribe(ZoneSubscription.newBuilder()
                            .setZone(ZoneKey.newBuilder().setTile(face)))
                    .addRequests(StreamRequest.getDefaultInstance())
                    .build());
        }

        SealedBatches awaitSnapshot(long earlierEngineId) {
            long streamId = awaitBatch(ZoneBatch.Kind.KIND_ANNOUNCEMENT, earlierEngineId)
                    .getBatches(0)
                    .getStreamId();
            commands.onNext(SubscriptionCommands.newBuilder()
                    .addInventories(StreamInventory.newBuilder().setStreamId(streamId))
                    .build());
            return awaitBatch(ZoneBatch.Kind.KIND_SNAPSHOT, earlierEngineId);
        }

        @Override
        public void onNext(SealedBatches message) {
            messages.add(message);
        }

        @Override
        public void onError(Throwable error) {}

        @Override
        public void onCompleted() {}

        private SealedBatches awaitBatch(ZoneBatch.Kind kind, long earlierEngineId) {
            return await().until(
                            () -> messages.stream()
                                    .filter(message -> message.getEngineId() > earlierEngineId)
                                    .filter(message -> message.getBatchesList().stream()
                                            .anyMatch(batch -> batch.getKind() == kind))
                                    .findFirst(),
                            Optional::isPresent)
                    .orElseThrow();
        }
    }
}
