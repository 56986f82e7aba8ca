package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.model.EnginePools;
import com.dellwyn.skyline.server.peer.PeerChannels;
import com.dellwyn.skyline.server.peer.Ticks;
import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.ExplainRecordRequest;
import com.dellwyn.skyline.server.proto.ProbeMessage;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import io.grpc.BindableService;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** Serves the zones that gateways ask for. All of its state is rebuilt from the partitions. */
public final class CoordinatorRole implements AutoCloseable {
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(80);

    /** A gateway must get several heartbeats within its timeout. */
    private static final int MAX_HEARTBEAT_FACTOR = 2;

    private final Supplier<ClusterView> views;
    private final PartitionLinks links;
    private final ZoneRegistry zones;
    private final Set<AnswerStream> streams = ConcurrentHashMap.newKeySet();

    /** Apart from the engine pools, so that zones that are loading cannot delay heartbeats. */
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform()
            .name("coordinator-timer")
            .daemon()
            .priority(Thread.MAX_PRIORITY)
            .factory());

    private final Future<?> maintenance;
    private long maintenanceCount;

    public CoordinatorRole(
            PeerChannels channels,
            Supplier<ClusterView> views,
            int nodeId,
            EnginePools pools,
            StandbyBudget standbyBudget,
            MeterRegistry registry) {
        this.views = views;
        links = new PartitionLinks(channels);
        zones = new ZoneRegistry(nodeId, views, channels, links, pools, timer, standbyBudget, registry);
        Gauge.builder("skyline.standby.zones", zones::countStandbyZones).register(registry);
        registerGauge(registry, "skyline.zones", load -> 1);
        registerGauge(registry, "skyline.zone.queries", ZoneLoad::getQueryCount);
        registerGauge(registry, "skyline.zone.candidates", ZoneLoad::getCandidateCount);
        registerGauge(registry, "skyline.zone.filters", ZoneLoad::getFilterCount);
        maintenance = TaskGuard.repeatTask(timer, MAINTENANCE_INTERVAL, this::runMaintenance);
    }

    public List<BindableService> getServices() {
        return List.of(new Service());
    }

    public List<ZoneLoad> getLoads() {
        return zones.getLoads();
    }

    @Override
    public void close() {
        maintenance.cancel(false);
        timer.shutdownNow();
        streams.forEach(AnswerStream::onCompleted);
        links.close();
    }

    private void registerGauge(MeterRegistry registry, String name, ToIntFunction<ZoneLoad> quantity) {
        Gauge.builder(name, () -> zones.getLoads().stream().mapToInt(quantity).sum())
                .register(registry);
    }

    private void runMaintenance() {
        if (++maintenanceCount % Math.min(Ticks.FACTOR, MAX_HEARTBEAT_FACTOR) == 0) {
            streams.removeIf(stream -> !stream.sendHeartbeat(links.getUnreachableNodeIds()));
        }
        ClusterView view = views.get();
        zones.reconcile(view);
        links.reconcile(view);
    }

    private final class Service extends CoordinatorGrpc.CoordinatorImplBase {
        @Override
        public StreamObserver<QueryCommands> streamAnswers(StreamObserver<ZoneFrames> frames) {
            AnswerStream stream = new AnswerStream(zones, frames);
            streams.add(stream);
            return stream;
        }

        @Override
        public void probe(ProbeMessage request, StreamObserver<ProbeMessage> observer) {
            observer.onNext(request);
            observer.onCompleted();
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
                }
            });
            zone.explainRecord(request, result);
        }
    }
}
