package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.model.NearbyTrucks;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.coordinator.answer.QueryBudget;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The zones of one coordinator. A zone starts at its first use, and stays warm while it is assigned. Thread-safe. */
final class ZoneRegistry {
    private static final long UNASSIGNED_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** How long an idle zone stays after control has taken it away. It is short, because the node may lack CPU time. */
    private static final long REASSIGNED_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Selectors are free text, so their zones cannot stay warm for ever. */
    private static final long SELECTOR_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(10);

    /** Selectors with lists may each select the whole fleet, and a gateway's quota counts them for only this long. */
    private static final long LIST_SELECTOR_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    /**
     * The most selectors whose idle zones stay warm. Each also costs memory in every partition, which no coordinator
     * counts.
     */
    private static final int MAX_WARM_SELECTOR_COUNT = 64;

    /** A gateway that has lost its stream reopens its queries within this time. */
    private static final long MIN_EVICTION_IDLE_NS = TimeUnit.SECONDS.toNanos(2);

    /** Each round evicts one idle zone in this many, because the next shows how much memory that has freed. */
    private static final int EVICTION_DIVISOR = 4;

    private final ZoneServices services;
    private final ZoneLifecycle.Shared shared;
    private final Map<ZoneKey, Entry> entries = new LinkedHashMap<>();

    /** The stopped zones whose stuck tasks still hold a thread. */
    private final List<ZoneActor> stuckZones = new ArrayList<>();

    private static final class Entry {
        final ZoneActor actor;
        int userCount;
        long lastUseNs;
        boolean hasBeenAssigned;

        Entry(ZoneActor actor) {
            this.actor = actor;
        }
    }

    ZoneRegistry(ZoneServices services, PartitionLinks links) {
        this.services = services;
        shared = new ZoneLifecycle.Shared(
                services,
                links,
                new ZoneAdmission(services),
                new AtomicInteger(),
                new QueryBudget.NodeShare(services.coreCount()));
    }

    /** Returns the zone, which stays until it is released. */
    synchronized ZoneActor acquireZone(ZoneKey key) {
        Entry entry = entries.computeIfAbsent(key, _ -> new Entry(new ZoneActor(key, shared)));
        entry.userCount++;
        return entry.actor;
    }

    /** The same, but returns null unless the zone is live. */
    synchronized @Nullable ZoneActor tryAcquireLiveZone(ZoneKey key) {
        Entry entry = entries.get(key);
        return entry != null && entry.actor.getState() == ZoneState.LIVE ? acquireZone(key) : null;
    }

    synchronized void releaseZone(ZoneActor actor) {
        Entry entry = entries.get(actor.getKey());
        if (entry != null && entry.actor.equals(actor)) {
            entry.userCount--;
            entry.lastUseNs = services.runtime().getMonotonicNs();
        }
    }

    synchronized List<ZoneActor> listZones() {
        return entries.values().stream().map(entry -> entry.actor).toList();
    }

    List<ZoneLoad> getLoads() {
        return listZones().stream()
                .map(ZoneActor::getLoad)
                .map(ZoneRegistry::abbreviateKey)
                .toList();
    }

    private static ZoneLoad abbreviateKey(ZoneLoad load) {
        ZoneLoad.Builder builder = load.toBuilder();
        builder.getZoneBuilder()
                .setSelector(ZoneKeys.abbreviateSelector(load.getZone().getSelector()));
        return builder.build();
    }

    /**
     * Starts the zones of {@code keys}, and returns whether all are live and keep up. A zone without memory is left to its first query.
     */
    synchronized boolean tryLoadZones(List<ZoneKey> keys) {
        boolean areLoaded = true;
        for (ZoneKey key : keys) {
            if (shared.admission().admitsIdleZone(key)) {
                ZoneActor actor = acquireZone(key);
                releaseZone(actor);
                ZoneLoad load = actor.getLoad();
                areLoaded &= actor.getState() == ZoneState.LIVE && load.getReady() && !load.getLagging();
            }
        }
        return areLoaded;
    }

    /** See {@link ZoneActor#checkProgress}. */
    synchronized void checkProgress(Duration interval) {
        stuckZones.removeIf(actor -> !actor.isStuck());
        stuckZones.forEach(actor -> actor.checkProgress(interval));
        entries.values().forEach(entry -> entry.actor.checkProgress(interval));
    }

    /** Returns the name of each zone that has a stuck task, whether or not it has been replaced. */
    synchronized List<String> listStuckZones() {
        return Stream.concat(stuckZones.stream(), listZones().stream())
                .filter(ZoneActor::isStuck)
                .map(actor -> ZoneKeys.formatName(actor.getKey()))
                .distinct()
                .toList();
    }

    /** Starts the zones that control is warming, and stops those that failed or are no longer needed. */
    synchronized void reconcile(ClusterView view) {
        view.getWarmingZones(services.nodeId()).forEach(key -> releaseZone(acquireZone(key)));
        if (isShortOfMemory(view)) {
            evictIdleZones();
        }
        Set<String> warmSelectors = listRecentSelectors();
        for (Entry entry : List.copyOf(entries.values())) {
            entry.hasBeenAssigned |= view.isZoneAssigned(entry.actor.getKey(), services.nodeId());
            String selector = entry.actor.getKey().getSelector();
            boolean isEvictable =
                    entry.actor.lacksMemory() || !(selector.isEmpty() || warmSelectors.contains(selector));
            if (entry.actor.hasFailed() || isExpired(entry, view, isEvictable)) {
                stopZone(entry);
            }
        }
    }

    private void stopZone(Entry entry) {
        entries.remove(entry.actor.getKey());
        entry.actor.stop();
        if (entry.actor.isStuck()) {
            stuckZones.add(entry.actor);
        }
    }

    /** Returns whether a zone that is in use needs the memory of the idle ones. */
    private boolean isShortOfMemory(ClusterView view) {
        boolean isFull = services.ledger().isFull();
        return services.ledger().computeLoadableBytes() < 0
                || entries.values().stream().anyMatch(entry -> {
                    boolean isAwaited = entry.actor.getState() != ZoneState.LIVE
                            && (entry.userCount > 0
                                    || view.getWarmingZones(services.nodeId()).contains(entry.actor.getKey()));
                    return entry.actor.getLoad().getLacksMemory()
                            || (isAwaited && (isFull || entry.actor.lacksMemory()));
                });
    }

    /** Stops the zones that have been idle for longest. */
    private void evictIdleZones() {
        long nowNs = services.runtime().getMonotonicNs();
        List<Entry> idleEntries = entries.values().stream()
                .filter(entry -> entry.userCount == 0
                        && entry.actor.getState() != ZoneState.WAITING
                        && nowNs - entry.lastUseNs > MIN_EVICTION_IDLE_NS)
                .sorted((left, right) -> Long.signum(left.lastUseNs - right.lastUseNs))
                .toList();
        idleEntries
                .subList(0, Math.ceilDiv(idleEntries.size(), EVICTION_DIVISOR))
                .forEach(this::stopZone);
    }

    /** Returns the most recently used selectors of the idle zones that have trucks. */
    private Set<String> listRecentSelectors() {
        return entries.values().stream()
                .filter(entry -> entry.userCount == 0 && entry.actor.getLoad().getCandidateCount() > 0)
                .sorted((left, right) -> Long.signum(right.lastUseNs - left.lastUseNs))
                .map(entry -> entry.actor.getKey().getSelector())
                .filter(selector -> !selector.isEmpty())
                .distinct()
                .limit(MAX_WARM_SELECTOR_COUNT)
                .collect(Collectors.toSet());
    }

    private static boolean isCheapWhileIdle(ZoneKey key) {
        return TruckSelector.isEquipmentOnly(key.getSelector())
                || key.getSelector().equals(NearbyTrucks.SELECTOR);
    }

    private boolean isExpired(Entry entry, ClusterView view, boolean isEvictable) {
        ZoneKey key = entry.actor.getKey();
        long idleNs = entry.userCount > 0 ? 0 : services.runtime().getMonotonicNs() - entry.lastUseNs;
        boolean isAssigned = view.isZoneAssigned(key, services.nodeId());
        boolean staysWarm = !isEvictable
                && isAssigned
                && (key.getSelector().isEmpty()
                        || (idleNs <= (isCheapWhileIdle(key) ? SELECTOR_TIMEOUT_NS : LIST_SELECTOR_TIMEOUT_NS)
                                && entry.actor.getLoad().getCandidateCount() > 0));
        boolean isAbandoned = entry.userCount == 0 && entry.actor.getState() == ZoneState.WAITING && !isAssigned;
        long timeoutNs = entry.hasBeenAssigned && !isAssigned ? REASSIGNED_TIMEOUT_NS : UNASSIGNED_TIMEOUT_NS;
        return isAbandoned || (!staysWarm && idleNs > timeoutNs);
    }
}
