package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.stream.CutChanges;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.backlog.BacklogMeter;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.coordinator.answer.QueryBudget;
import com.dellwyn.skyline.server.memory.ZoneAccount;
import com.dellwyn.skyline.server.phase.EnginePhases;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.common.hash.Hashing;
import io.micrometer.core.instrument.Counter;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves one zone through the states of {@link ZoneState}, one step per tick. Used on the zone's thread, unless stated. */
final class ZoneLifecycle {
    /** What all zones of a coordinator share. */
    record Shared(
            ZoneServices services,
            PartitionLinks links,
            ZoneAdmission admission,
            AtomicInteger liveZoneCount,
            QueryBudget.NodeShare queryShare) {}

    /**
     * The threads of one zone.
     *
     * @param main runs the zone's tasks in order
     * @param tickRequester queues a tick at once
     */
    record Threads(Executor main, Parallelism parallelism, Runnable tickRequester) {}

    private static final Logger LOG = LoggerFactory.getLogger(ZoneLifecycle.class);

    /**
     * The property is for measurements. 0 turns feedback off, and 2 trades more refetches for less shipping; see
     * journal/shared-feedback.md.
     */
    private static final ZoneAssembler.Settings SETTINGS = ZoneAssembler.Settings.DEFAULT.withFilterDepth(
            Integer.getInteger("skyline.reserveDepth", ZoneAssembler.Settings.DEFAULT.filterDepth()));

    /** The longest time after a tick in which further groups of moves and openings may start. */
    private static final long MAX_COMMAND_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int MIN_DENSE_TRUCK_COUNT = 4_000;

    /** A zone whose tick takes less has no backlog left from its start. */
    private static final long CAUGHT_UP_TICK_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A live zone has a measured utilization after this, and is ready even if it has not caught up. */
    private static final long STARTUP_DURATION_NS = TimeUnit.SECONDS.toNanos(4);

    /** A zone applies the input that arrived during its loading within this time, also on busy cores. */
    private static final long MAX_CATCH_UP_DURATION_NS = TimeUnit.SECONDS.toNanos(10);

    /** After this, a zone that no client waits for no longer lets the others load first. */
    private static final long MAX_BACKGROUND_WAIT_NS = TimeUnit.SECONDS.toNanos(20);

    final Zone zone;
    final ZoneQueries queries;
    final BacklogMeter backlog;
    final ZoneFeed feed;
    final ZoneAccount memory;

    private final ZoneKey key;
    private final Shared shared;
    private final ZoneServices services;

    private final Counter eventCounter;
    private final long creationNs;

    private volatile ZoneState state = ZoneState.WAITING;

    private volatile boolean isColdStart;
    private volatile long stateStartNs;

    private volatile boolean lacksMemory;
    private boolean hasCaughtUp;

    ZoneLifecycle(ZoneKey key, Shared shared, Threads threads) {
        this.key = key;
        this.shared = shared;
        services = shared.services();
        backlog = new BacklogMeter(
                services.runtime()::getMonotonicNs,
                EnginePhases.createForZone(services.meters(), ZoneKeys.formatName(key)));
        int partitionCount = services.views().get().getPartitionCount();
        memory = services.ledger().openZoneAccount();
        feed = new ZoneFeed(
                key, partitionCount, shared.links(), backlog, memory, services.meters(), threads.tickRequester());
        zone = new Zone(
                ZoneKeys.getTile(key),
                key.getSelector(),
                partitionCount,
                SETTINGS.withMaxFirstWave(shared.admission().computeMaxFirstWave()),
                feed,
                threads.parallelism(),
                memory);
        ClusterView view = services.views().get();
        if (view.getActiveVersion() >= VersionRange.VERSION_8) {
            // The cluster's id is random, and no client learns it.
            zone.getAssembler()
                    .setDigestKey(Hashing.sha256()
                            .hashUnencodedChars(view.getClusterId())
                            .asLong());
        }
        queries = new ZoneQueries(zone, memory, shared.queryShare(), threads.main(), services.runtime());
        eventCounter = services.meters().counter("skyline.zone.events");
        creationNs = services.runtime().getMonotonicNs();
        stateStartNs = creationNs;
    }

    /** Thread-safe. */
    ZoneState getState() {
        return state;
    }

    /** Returns whether the zone does seconds of work that must not delay the others. Thread-safe. */
    boolean isInBackground() {
        return state == ZoneState.LOADING && !isColdStart;
    }

    /** Returns whether the zone loads for waiting clients, and began when the node had no live zone to delay. Thread-safe. */
    boolean isColdStart() {
        return state == ZoneState.LOADING && isColdStart;
    }

    /** Returns whether the zone is not live, or only since so recently that its utilization is unknown. Thread-safe. */
    private boolean isStarting() {
        return state != ZoneState.LIVE || services.runtime().getMonotonicNs() - stateStartNs < STARTUP_DURATION_NS;
    }

    /** Returns whether a backlog of a live zone may still be that of its loading. Thread-safe. */
    boolean mayBeCatchingUp() {
        return services.runtime().getMonotonicNs() - stateStartNs < MAX_CATCH_UP_DURATION_NS;
    }

    /** Returns whether the zone waits because it does not fit in memory. Thread-safe. */
    boolean lacksMemory() {
        return lacksMemory;
    }

    /** Returns whether queries that move here get current answers. */
    boolean isReady() {
        return hasCaughtUp || !isStarting();
    }

    int getCandidateCount() {
        return state == ZoneState.WAITING ? 0 : zone.getAssembler().getCandidateCount();
    }

    int getFilterCount() {
        return state == ZoneState.LIVE ? zone.getAssembler().getFilterCount() : 0;
    }

    /** Returns whether the zone has assembled a cut. */
    boolean runTick() {
        long startNs = services.runtime().getMonotonicNs();
        boolean wasServing = state == ZoneState.LIVE;
        boolean hasNewCut = false;
        switch (state) {
            case WAITING -> tryStart();
            case LOADING, LIVE -> hasNewCut = advanceCut();
            case STOPPED -> {}
        }
        queries.setDense(isDense());
        queries.finishTick();
        if (state != ZoneState.LIVE || !hasCaughtUp) {
            hasCaughtUp = wasServing && services.runtime().getMonotonicNs() - startNs < CAUGHT_UP_TICK_NS;
        }
        return hasNewCut;
    }

    boolean isDense() {
        return zone.getDenseTruckCount() >= MIN_DENSE_TRUCK_COUNT;
    }

    void stop() {
        enterState(ZoneState.STOPPED);
        shared.admission().closeAccount(key, memory);
        queries.releaseBudget();
        feed.unsubscribe();
        backlog.close();
    }

    private void tryStart() {
        ZoneAdmission.Shortage shortage = shared.admission().findShortage(key);
        lacksMemory = shortage != null;
        if (shortage != null) {
            shared.admission().endLoading(key);
            queries.onMemoryShortage(shortage);
            return;
        }
        ClusterView view = services.views().get();
        long waitNs = services.runtime().getMonotonicNs() - creationNs;
        if (!view.isZoneAssigned(key, services.nodeId()) && !queries.hasClients()) {
            return;
        }
        boolean isAwaited = queries.hasSources()
                || !(queries.hasClients()
                        || view.getWarmingZones(services.nodeId()).contains(key));
        if (shared.admission().tryAdmitZone(key, isAwaited || waitNs >= MAX_BACKGROUND_WAIT_NS, memory)) {
            // On one core, the load would take its CPU time from the partitions that it waits for.
            isColdStart = isAwaited
                    && shared.liveZoneCount().get() == 0
                    && services.runtime().getCoreCount() > 1;
            enterState(ZoneState.LOADING);
            feed.subscribe();
        }
    }

    private void publishChanges(CutChanges changes) {
        long eventCount = zone.countEvents();
        long[] cut = changes.cut();
        zone.applyChanges(changes);
        eventCounter.increment((double) (zone.countEvents() - eventCount));
        queries.publishCut(cut);
    }

    private boolean advanceCut() {
        // Moves run first, because in a busy zone this tick was queued before their own task.
        queries.runMoves();
        long startNs = services.runtime().getMonotonicNs();
        backlog.startInput();
        CutChanges changes = feed.assembleCut(zone.getAssembler());
        zone.reportLoadingUsage();
        if (changes != null) {
            publishChanges(changes);
        }
        if (!zone.getAssembler().isRefetching()) {
            backlog.finishInput();
        }
        if (changes != null) {
            runCommandsAfterTick(startNs);
        }
        if (changes != null && state == ZoneState.LOADING) {
            shared.admission().endLoading(key);
            enterState(ZoneState.LIVE);
        }
        return changes != null;
    }

    /** In a lagging zone the next tick is already queued, so the commands get as much time as this one has taken. */
    private void runCommandsAfterTick(long tickStartNs) {
        queries.runCommands(Math.min(MAX_COMMAND_DURATION_NS, services.runtime().getMonotonicNs() - tickStartNs));
    }

    private void enterState(ZoneState next) {
        if (!state.canEnter(next)) {
            throw new IllegalStateException("a zone cannot enter " + next + " from " + state);
        }
        if (next == ZoneState.LIVE) {
            shared.liveZoneCount().incrementAndGet();
        } else if (state == ZoneState.LIVE) {
            shared.liveZoneCount().decrementAndGet();
        }
        stateStartNs = services.runtime().getMonotonicNs();
        state = next;
        logProgress("enters " + next + (next == ZoneState.LIVE ? " with " + getCandidateCount() + " candidates" : ""));
    }

    private void logProgress(String event) {
        long ageMs = TimeUnit.NANOSECONDS.toMillis(services.runtime().getMonotonicNs() - creationNs);
        LOG.info("Zone {} {}, {} ms after its first use", ZoneKeys.formatName(key), event, ageMs);
    }
}
