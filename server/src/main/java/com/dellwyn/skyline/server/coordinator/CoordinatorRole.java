package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.memory.BytePool;
import com.dellwyn.skyline.server.proto.Backlog;
import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.ExplainRecordRequest;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.transport.BoundedSender;
import io.grpc.BindableService;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.ToIntFunction;

/** Serves the zones that gateways ask for. Its state is rebuilt from the partitions. */
public final class CoordinatorRole implements AutoCloseable {
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(80);

    private final ZoneServices services;
    private final PartitionLinks links;
    private final ZoneRegistry zones;
    private final Queue<AnswerStream> streams = new ConcurrentLinkedQueue<>();

    /** Apart from the engine pools, so that zones that are loading cannot delay the ticks of others. */
    private final ScheduledExecutorService timer;

    public CoordinatorRole(ZoneServices services) {
        this.services = services;
        MeterRegistry registry = services.meters();
        timer = services.runtime().createUrgentScheduler("coordinator-timer");
        links = new PartitionLinks(services, timer);
        zones = new ZoneRegistry(services, links);
        registerGauge(registry, "skyline.zones", load -> 1);
        registerGauge(registry, "skyline.zone.queries", ZoneLoad::getQueryCount);
        registerGauge(registry, "skyline.zone.shadows", ZoneLoad::getShadowCount);
        registerGauge(registry, "skyline.zone.candidates", ZoneLoad::getCandidateCount);
        registerGauge(registry, "skyline.zone.filters", ZoneLoad::getFilterCount);
        TaskGuard.repeatTask(timer, MAINTENANCE_INTERVAL, this::runMaintenance);
        TaskGuard.repeatWhile(
                timer,
                () -> services.runtime().getTickSchedule().getEpochTick().computeDelayNanos(services.runtime()),
                () -> true,
                () -> zones.listZones().forEach(ZoneActor::onTimer));
    }

    public List<BindableService> getServices() {
        return List.of(new Service());
    }

    /** A warming zone reports a lack of memory although it has no client, because control waits for it. */
    public List<ZoneLoad> getLoads() {
        List<ZoneKey> warmingKeys = services.views().get().getWarmingZones(services.nodeId());
        return zones.listZones().stream()
                .map(actor -> actor.lacksMemory() && warmingKeys.contains(actor.getKey())
                        ? actor.getLoad().toBuilder().setLacksMemory(true).build()
                        : actor.getLoad())
                .toList();
    }

    /** See {@link ZoneRegistry#listStuckZones}. */
    public List<String> listStuckZones() {
        return zones.listStuckZones();
    }

    /** See {@link ZoneRegistry#tryLoadZones}. */
    public boolean tryLoadZones(List<ZoneKey> keys) {
        return zones.tryLoadZones(keys);
    }

    /** Returns the backlog of each live zone that has queries. */
    public List<Backlog> measureBacklogs() {
        return zones.listZones().stream()
                .flatMap(zone -> zone.measureBacklog().stream())
                .toList();
    }

    @Override
    public void close() {
        timer.shutdownNow();
        streams.forEach(AnswerStream::onCompleted);
        links.close();
    }

    private void registerGauge(MeterRegistry registry, String name, ToIntFunction<ZoneLoad> quantity) {
        Gauge.builder(name, () -> zones.getLoads().stream().mapToInt(quantity).sum())
                .register(registry);
    }

    private void runMaintenance() {
        zones.checkProgress(MAINTENANCE_INTERVAL);
        streams.removeIf(AnswerStream::releaseIfEnded);
        ClusterView view = services.views().get();
        zones.reconcile(view);
    }

    private final class Service extends CoordinatorGrpc.CoordinatorImplBase {
        private final BytePool backlog =
                BoundedSender.createPool(services.runtime().getMaxHeapBytes());

        @Override
        public StreamObserver<QueryCommands> streamAnswers(StreamObserver<ZoneFrames> frames) {
            AnswerStream stream = new AnswerStream(zones, frames, backlog);
            streams.add(stream);
            return stream;
        }

        @Override
        public void explainRecord(ExplainRecordRequest request, StreamObserver<ExplainResponse> observer) {
            ZoneActor zone = zones.acquireZone(request.getZone());
            CompletableFuture<ExplainResponse> result = new CompletableFuture<>();
            ((ServerCallStreamObserver<ExplainResponse>) observer).setOnCancelHandler(() -> result.cancel(false));
            var unused = result.whenComplete((response, error) -> {
                zones.releaseZone(zone);
                if (error == null) {
                    observer.onNext(response);
                    observer.onCompleted();
                } else if (!result.isCancelled()) {
                    observer.onError(error);
                }
            });
            zone.explainRecord(request, result);
        }
    }
}
