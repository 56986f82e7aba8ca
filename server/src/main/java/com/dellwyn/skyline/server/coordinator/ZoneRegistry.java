package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The zones of one coordinator. A zone starts at its first use, and stays warm while it is assigned. Thread-safe. */
final class ZoneRegistry {
    /** The property is for measurements; see journal/comparisons.md. */
    private static final long TICK_MS = Long.getLong("skyline.publishIntervalMs", 50);

    private static final long UNASSIGNED_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** Equipment names are free text, so their zones cannot stay warm for ever. */
    private static final long EQUIPMENT_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(10);

    /** A zone of a national fleet takes about 300 MB more while it loads than afterwards. */
    private static final long MAX_LOADING_ZONE_COUNT =
            Math.max(2, Runtime.getRuntime().maxMemory() / (1L << 30));

    private static final long MAX_TAKEOVER_DELAY_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long BYTES_PER_CANDIDATE = 800;
    private static final long BYTES_PER_FILTER = 100;
    private static final double MAX_HEAP_SHARE = 0.55;
    private static final Logger LOG = LoggerFactory.getLogger(ZoneRegistry.class);

    private final int nodeId;
    private final Supplier<ClusterView> views;
    private final PartitionLinks links;
    private final Executor enginePool;
    private final ScheduledExecutorService timer;
    private final MeterRegistry registry;
    private final Map<ZoneKey, Entry> entries = new HashMap<>();

    private final Queue<Entry> waitingZones = new ArrayDeque<>();
    private final List<ZoneActor> loadingZones = new ArrayList<>();

    private boolean hadMemory = true;
    private long loadDurationNs;

    private static final class Entry {
        final ZoneActor actor;
        final Future<?> ticks;
        final long creationNs = System.nanoTime();
        int userCount;
        long lastUseNs = System.nanoTime();

        Entry(ZoneActor actor, Future<?> ticks) {
            this.actor = actor;
            this.ticks = ticks;
        }
    }

    ZoneRegistry(
            int nodeId,
            Supplier<ClusterView> views,
            PartitionLinks links,
            Executor enginePool,
            ScheduledExecutorService timer,
            MeterRegistry registry) {
        this.nodeId = nodeId;
        this.views = views;
        this.links = links;
        this.enginePool = enginePool;
        this.timer = timer;
        this.registry = registry;
    }

    /** Returns the zone, which stays until it is released. */
    synchronized ZoneActor acquireZone(ZoneKey key) {
        Entry entry = entries.computeIfAbsent(key, this::startZone);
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

    synchronized List<ZoneLoad> getLoads() {
        return entries.values().stream().map(entry -> entry.actor.getLoad()).toList();
    }

    /** Starts the zones that control is warming, and stops those that failed or are no longer needed. */
    synchronized void reconcile(ClusterView view) {
        view.getWarmingZones(nodeId).forEach(key -> releaseZone(acquireZone(key)));
        entries.values().removeIf(entry -> {
            boolean stops = entry.actor.hasFailed() || isExpired(entry, view);
            if (stops) {
                entry.ticks.cancel(false);
                waitingZones.remove(entry);
                loadingZones.remove(entry.actor);
                links.unsubscribe(entry.actor);
            }
            return stops;
        });
        subscribeWaitingZones();
    }

    private void subscribeWaitingZones() {
        long nowNs = System.nanoTime();
        loadingZones.forEach(actor -> {
            if (actor.hasSettled()) {
                loadDurationNs = Math.min(MAX_TAKEOVER_DELAY_NS, (loadDurationNs + actor.getLoadCpuNs()) / 2);
            }
        });
        loadingZones.removeIf(ZoneActor::hasSettled);
        for (Iterator<Entry> waiting = waitingZones.iterator();
                waiting.hasNext() && loadingZones.size() < MAX_LOADING_ZONE_COUNT; ) {
            Entry entry = waiting.next();
            if (isWorthLoading(entry, nowNs) && hasMemoryForZone()) {
                waiting.remove();
                loadingZones.add(entry.actor);
                links.subscribe(entry.actor);
            }
        }
    }

    /**
     * Gateways ask for another node's zones as soon as it is silent. If it was only slow, loading them would overload
     * this node too, so they wait until control assigns them here, a connection breaks, or about one zone's loading
     * time has passed.
     */
    private boolean isWorthLoading(Entry entry, long nowNs) {
        return views.get().isZoneAssigned(entry.actor.getKey(), nodeId)
                || views.get().getWarmingZones(nodeId).contains(entry.actor.getKey())
                || (entry.userCount > 0 && (links.hasBrokenLink() || nowNs - entry.creationNs >= loadDurationNs));
    }

    /**
     * A zone that does not fit waits, and its queries stay stale. Running out of memory would end the node's replicas
     * too.
     */
    private boolean hasMemoryForZone() {
        long usedBytes = getLoads().stream()
                .mapToLong(load ->
                        load.getCandidateCount() * BYTES_PER_CANDIDATE + load.getFilterCount() * BYTES_PER_FILTER)
                .sum();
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

    private boolean isShortOfMemory() {
        return !hadMemory && !waitingZones.isEmpty();
    }

    private boolean isExpired(Entry entry, ClusterView view) {
        ZoneKey key = entry.actor.getKey();
        long idleNs = entry.userCount > 0 ? 0 : System.nanoTime() - entry.lastUseNs;
        return (idleNs > UNASSIGNED_TIMEOUT_NS && (isShortOfMemory() || !view.isZoneAssigned(key, nodeId)))
                || (idleNs > EQUIPMENT_TIMEOUT_NS && !key.getEquipment().isEmpty());
    }

    private Entry startZone(ZoneKey key) {
        ZoneActor actor = new ZoneActor(key, views.get().getPartitionCount(), links, enginePool, registry);

        long phaseMs = ThreadLocalRandom.current().nextLong(TICK_MS);
        Entry entry = new Entry(
                actor, timer.scheduleAtFixedRate(actor::requestTick, phaseMs, TICK_MS, TimeUnit.MILLISECONDS));
        waitingZones.add(entry);
        return entry;
    }
}
