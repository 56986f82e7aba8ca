package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.model.EnginePools;
import com.dellwyn.skyline.server.model.EngineTicks;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.peer.PeerChannels;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The zones of one coordinator. A zone starts at its first use, and stays warm while it is assigned. With CPU time and
 * heap to spare, the coordinator also keeps <em>standby</em> zones: those whose queries would fail over to it.
 * Thread-safe.
 */
final class ZoneRegistry {
    private static final int TICKS_PER_STANDBY_TICK = 5;
    private static final long UNASSIGNED_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** Equipment names are free text, so their zones cannot stay warm for ever. */
    private static final long EQUIPMENT_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(10);

    /** A loading zone holds every partition's snapshot, about 2 MB for one of 50,000 trucks, in several copies. */
    private static final long HEAP_BYTES_PER_LOADING_SNAPSHOT = 12 << 20;

    private static final long MIN_HEAP_BYTES_PER_LOADING_ZONE = 1L << 30;

    private static final long MAX_TAKEOVER_DELAY_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long BYTES_PER_CANDIDATE = 800;
    private static final long BYTES_PER_FILTER = 100;
    private static final double MAX_HEAP_SHARE = 0.55;
    private static final Logger LOG = LoggerFactory.getLogger(ZoneRegistry.class);

    private final int nodeId;
    private final Supplier<ClusterView> views;
    private final PeerChannels channels;
    private final PartitionLinks links;
    private final EnginePools pools;
    private final ScheduledExecutorService timer;
    private final MeterRegistry registry;
    private final StandbyBudget standbyBudget;
    private final Map<ZoneKey, Entry> entries = new HashMap<>();

    private final Queue<Entry> waitingZones = new ArrayDeque<>();
    private final List<ZoneActor> loadingZones = new ArrayList<>();

    /** The time of the latest request for each standby zone, in the order of the first. */
    private final Map<ZoneKey, Long> standbyRequestTimesNs = new LinkedHashMap<>();

    private boolean hadMemory = true;
    private long loadDurationNs;

    private final class Entry {
        final ZoneActor actor;
        int userCount;

        @Nullable
        OwnerProbe probe;

        long lastUseNs = System.nanoTime();

        private final Future<?> ticks;
        private long tickCount;

        Entry(ZoneActor actor) {
            this.actor = actor;
            ticks = TaskGuard.repeatAtFixedRate(
                    timer, EngineTicks.computeZoneDelayNanos(), EngineTicks.PERIOD, this::onTick);
        }

        /** During a failover, the standby zones that get no queries leave the CPU to those that do. */
        private void onTick() {
            if (!actor.isStandby() || (++tickCount % TICKS_PER_STANDBY_TICK == 0 && !links.isFailingOver())) {
                actor.requestTick();
            }
        }
    }

    ZoneRegistry(
            int nodeId,
            Supplier<ClusterView> views,
            PeerChannels channels,
            PartitionLinks links,
            EnginePools pools,
            ScheduledExecutorService timer,
            StandbyBudget standbyBudget,
            MeterRegistry registry) {
        this.standbyBudget = standbyBudget;
        this.nodeId = nodeId;
        this.views = views;
        this.channels = channels;
        this.links = links;
        this.pools = pools;
        this.timer = timer;
        this.registry = registry;
    }

    /** Returns the zone, which stays until it is released. */
    synchronized ZoneActor acquireZone(ZoneKey key) {
        Entry entry = entries.computeIfAbsent(key, this::startZone);
        entry.actor.setStandby(false);
        if (entry.userCount++ == 0 && !waitingZones.isEmpty()) {
            subscribeWaitingZones();
        }
        return entry.actor;
    }

    synchronized void releaseZone(ZoneActor actor) {
        Entry entry = entries.get(actor.getKey());
        if (entry != null && entry.actor.equals(actor)) {
            entry.userCount--;
            entry.lastUseNs = System.nanoTime();
        }
    }

    synchronized void requestStandby(ZoneKey key) {
        standbyRequestTimesNs.put(key, System.nanoTime());
    }

    synchronized int countStandbyZones() {
        return (int) streamStandbyZones().count();
    }

    synchronized List<ZoneLoad> getLoads() {
        return entries.values().stream().map(entry -> entry.actor.getLoad()).toList();
    }

    /** Starts the zones that control is warming, and stops those that failed or are no longer needed. */
    synchronized void reconcile(ClusterView view) {
        view.getWarmingZones(nodeId).forEach(key -> releaseZone(acquireZone(key)));
        entries.values().stream()
                .filter(entry -> entry.actor.hasFailed() || isExpired(entry, view))
                .toList()
                .forEach(this::stopZone);
        subscribeWaitingZones();
        reconcileStandbyZones(view);
    }

    private void reconcileStandbyZones(ClusterView view) {
        long nowNs = System.nanoTime();
        standbyRequestTimesNs.values().removeIf(timeNs -> nowNs - timeNs > UNASSIGNED_TIMEOUT_NS);
        entries.forEach((key, entry) -> entry.actor.setStandby(
                entry.userCount == 0 && standbyRequestTimesNs.containsKey(key) && !view.isZoneAssigned(key, nodeId)));
        StandbyBudget.Decision decision = standbyBudget.makeDecision(
                entries.values().stream().anyMatch(entry -> entry.userCount > 0 && entry.actor.isLagging()), nowNs);
        if (decision == StandbyBudget.Decision.DROP) {
            streamStandbyZones().findAny().ifPresent(entry -> {
                LOG.info(
                        "Dropping the standby of zone {} for lack of CPU time",
                        ZoneKeys.formatName(entry.actor.getKey()));
                stopZone(entry);
                standbyBudget.onZoneDropped();
            });
        } else if (decision == StandbyBudget.Decision.ADD
                && !links.isFailingOver()
                && waitingZones.isEmpty()
                && loadingZones.isEmpty()
                && standbyBudget.hasRoom(estimateUsedBytes())) {
            standbyRequestTimesNs.keySet().stream()
                    .filter(key -> !entries.containsKey(key))
                    .findFirst()
                    .ifPresent(key -> {
                        Entry entry = entries.computeIfAbsent(key, this::startZone);
                        entry.actor.setStandby(true);
                        loadZone(entry);
                    });
        }
    }

    private Stream<Entry> streamStandbyZones() {
        return entries.values().stream().filter(entry -> entry.actor.isStandby());
    }

    private void loadZone(Entry entry) {
        waitingZones.remove(entry);
        loadingZones.add(entry.actor);
        links.subscribe(entry.actor);
    }

    private void stopZone(Entry entry) {
        entries.remove(entry.actor.getKey());
        entry.ticks.cancel(false);
        waitingZones.remove(entry);
        loadingZones.remove(entry.actor);
        links.unsubscribe(entry.actor);
    }

    private void subscribeWaitingZones() {
        long nowNs = System.nanoTime();
        loadingZones.forEach(actor -> {
            if (actor.hasSettled()) {
                loadDurationNs = Math.min(MAX_TAKEOVER_DELAY_NS, (loadDurationNs + actor.getLoadCpuNs()) / 2);
            }
        });
        loadingZones.removeIf(ZoneActor::hasSettled);
        long bytesPerZone = Math.max(
                MIN_HEAP_BYTES_PER_LOADING_ZONE,
                HEAP_BYTES_PER_LOADING_SNAPSHOT * views.get().getPartitionCount());
        long maxLoadingCount = Math.max(2, Runtime.getRuntime().maxMemory() / bytesPerZone);
        for (Entry entry : List.copyOf(waitingZones)) {
            if (loadingZones.size() < maxLoadingCount && isWorthLoading(entry, nowNs) && hasMemoryForZone()) {
                loadZone(entry);
            }
        }
    }

    /**
     * Gateways ask for another node's zones as soon as it seems silent. If it was only slow, loading them could overload
     * this node too. So they wait until control assigns them here, the owner seems dead from here too, or about one
     * zone's loading time has passed.
     */
    private boolean isWorthLoading(Entry entry, long nowNs) {
        ClusterView view = views.get();
        ZoneKey key = entry.actor.getKey();
        if (view.isZoneAssigned(key, nodeId) || view.getWarmingZones(nodeId).contains(key)) {
            return true;
        }
        return entry.userCount > 0
                && (nowNs - entry.actor.getCreationNs() >= loadDurationNs || seemsOrphaned(entry, view));
    }

    private boolean seemsOrphaned(Entry entry, ClusterView view) {
        if (entry.probe == null) {
            ZoneKey key = entry.actor.getKey();
            Tile tile = Messages.toTile(key.getTile());
            FacePoint centre =
                    new FacePoint(tile.face(), (tile.minU() + tile.maxU()) / 2, (tile.minV() + tile.maxV()) / 2);
            List<Integer> nodeIds = view.findZone(centre, "", key.getShard()).nodeIds();
            entry.probe = OwnerProbe.createProbe(channels, nodeIds.isEmpty() ? nodeId : nodeIds.getFirst());
        }
        entry.probe.sendIfIdle();
        return switch (entry.probe.getResult()) {
            case REFUSED -> true;
            case SILENT -> standbyBudget.hasSpareCpu();
            case PENDING, ALIVE -> false;
        };
    }

    /**
     * A zone that does not fit waits, and its queries stay stale. Running out of memory would end the node's replicas
     * too.
     */
    private boolean hasMemoryForZone() {
        long usedBytes = estimateUsedBytes();
        boolean hasMemory = usedBytes < MAX_HEAP_SHARE * Runtime.getRuntime().maxMemory();
        if (!hasMemory && hadMemory) {
            LOG.warn(
                    "{} zones wait for memory: the loaded zones take about {} MB",
                    waitingZones.size(),
                    usedBytes >> 20);
        }
        hadMemory = hasMemory;
        return hasMemory;
    }

    private long estimateUsedBytes() {
        return getLoads().stream()
                .mapToLong(load ->
                        load.getCandidateCount() * BYTES_PER_CANDIDATE + load.getFilterCount() * BYTES_PER_FILTER)
                .sum();
    }

    private boolean isShortOfMemory() {
        return !hadMemory && !waitingZones.isEmpty();
    }

    private boolean isExpired(Entry entry, ClusterView view) {
        ZoneKey key = entry.actor.getKey();
        long idleNs = entry.userCount > 0 ? 0 : System.nanoTime() - entry.lastUseNs;
        if (idleNs <= UNASSIGNED_TIMEOUT_NS) {
            return false;
        }
        boolean isRequested = standbyRequestTimesNs.containsKey(key) && !waitingZones.contains(entry);
        boolean staysWarm =
                view.isZoneAssigned(key, nodeId) && (key.getEquipment().isEmpty() || idleNs <= EQUIPMENT_TIMEOUT_NS);
        return isShortOfMemory() || !(isRequested || staysWarm);
    }

    private Entry startZone(ZoneKey key) {
        ZoneActor actor = new ZoneActor(key, views.get().getPartitionCount(), links, pools, registry);

        Entry entry = new Entry(actor);
        waitingZones.add(entry);
        return entry;
    }
}
