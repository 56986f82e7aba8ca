package com.dellwyn.skyline.server.coordinator;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.assembly.ZoneTable;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.stream.ZoneLogEntry;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.backlog.BacklogMeter;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.coordinator.StartPolicy.Placement;
import com.dellwyn.skyline.server.coordinator.log.CheckpointPacer;
import com.dellwyn.skyline.server.coordinator.log.LogWriter;
import com.dellwyn.skyline.server.coordinator.log.Standby;
import com.dellwyn.skyline.server.coordinator.log.StandbyRegistry;
import com.dellwyn.skyline.server.phase.EnginePhases;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.runtime.CompilerThrottle;
import com.dellwyn.skyline.server.runtime.HeapReserve;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves one zone through the states of {@link ZoneState}, one step per tick. Used on the zone's thread, unless stated. */
final class ZoneLifecycle {
    /** What all zones of a coordinator share. */
    record Shared(
            ZoneServices services,
            PartitionLinks links,
            StandbyRegistry standbys,
            MemoryAdmission admission,
            CheckpointPacer pacer,
            AtomicInteger liveZoneCount) {}

    /**
     * The threads of one zone.
     *
     * @param main runs the zone's tasks in order
     * @param side runs tasks in order, concurrently with {@code main}
     * @param tickRequester queues a tick at once
     */
    record Threads(Executor main, Executor side, Parallelism parallelism, Runnable tickRequester) {}

    private static final Logger LOG = LoggerFactory.getLogger(ZoneLifecycle.class);

    /**
     * The property is for measurements. 0 turns feedback off, and 2 trades more refetches for less shipping; see
     * journal/shared-feedback.md.
     */
    private static final ZoneAssembler.Settings SETTINGS = ZoneAssembler.Settings.DEFAULT.withFilterDepth(
            Integer.getInteger("skyline.reserveDepth", ZoneAssembler.Settings.DEFAULT.filterDepth()));

    /** After a failover, the other zones of the node first get the CPU time to catch up. */
    private static final long STANDBY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    /** The longest time after a tick in which further groups of moves and openings may start. */
    private static final long MAX_COMMAND_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A zone whose tick takes less has no backlog left from its start. */
    private static final long CAUGHT_UP_TICK_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A check for an isolation causes pings, so it starts only when a partition has been silent for this long. */
    private static final long MIN_ISOLATION_NS = TimeUnit.MILLISECONDS.toNanos(600);

    /** A live zone has a measured utilization after this, and is ready even if it has not caught up. */
    private static final long STARTUP_DURATION_NS = TimeUnit.SECONDS.toNanos(4);

    final Zone zone;
    final ZoneQueries queries;
    final BacklogMeter backlog;
    final ZoneFeed feed;

    private final ZoneKey key;
    private final Shared shared;
    private final ZoneServices services;
    private final Threads threads;
    private final ZoneMemory.Account memory;
    private final LogWriter log;
    private final Counter eventCounter;
    private final long creationNs;

    private volatile ZoneState state = ZoneState.WAITING;
    private volatile boolean isInBackground;
    private volatile boolean isColdStart;
    private volatile long stateStartNs;
    private volatile boolean isTooSlowToFollow;
    private volatile boolean lacksMemory;
    private boolean hasCaughtUp;
    private boolean isLoadingCold;
    private boolean hasTakenOver;
    private Standby.@Nullable Reader reader;
    private int replayedTruckCount;
    private long servingStartNs;

    /** When a batch of every partition was last queued. */
    private long completeInputNs;

    private int lastReplayEntryCount;
    private long lastReplayDurationNs;

    /** Whether the side thread uses the assembler. Only that thread clears it. */
    private volatile boolean isAssemblerAside;

    ZoneLifecycle(ZoneKey key, Shared shared, Threads threads) {
        this.key = key;
        this.shared = shared;
        this.threads = threads;
        services = shared.services();
        backlog = new BacklogMeter(
                services.runtime()::getMonotonicNs,
                EnginePhases.createForZone(services.meters(), ZoneKeys.formatName(key)));
        int partitionCount = services.views().get().getPartitionCount();
        memory = shared.admission().openAccount();
        // The first own cut of the zone, or its failure, would discard these standbys too.
        memory.setStandbyReleaser(() -> {
            shared.standbys().discardEndedWithoutReaders(key);
            shared.admission().setStandbyBytes(shared.standbys().estimateBytes());
        });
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
        log = new LogWriter(key, services.nodeId(), zone.getAssembler(), services.channels(), shared.pacer());
        queries = new ZoneQueries(zone, memory, threads.main(), services.runtime(), log::onSpecChanged);
        eventCounter = services.meters().counter("skyline.zone.events");
        creationNs = services.runtime().getMonotonicNs();
        stateStartNs = creationNs;
        completeInputNs = creationNs;
    }

    /** Thread-safe. */
    ZoneState getState() {
        return state;
    }

    /** Returns whether the zone does seconds of work that must not delay the others. Thread-safe. */
    boolean isInBackground() {
        return isInBackground;
    }

    /** Returns whether the zone loads for waiting clients, and began when the node had no live zone to delay. Thread-safe. */
    boolean isColdStart() {
        return isColdStart;
    }

    /** Returns whether the side thread needs {@link #runSideTick}. Thread-safe. */
    boolean isAssemblerAside() {
        return isAssemblerAside;
    }

    /** Returns whether the zone is not live, or only since so recently that its utilization is unknown. Thread-safe. */
    boolean isStarting() {
        return state != ZoneState.LIVE || services.runtime().getMonotonicNs() - stateStartNs < STARTUP_DURATION_NS;
    }

    /** Returns whether the zone has left a log that it could not keep up with, and has not been live with a client since. Thread-safe. */
    boolean isTooSlowToFollow() {
        return isTooSlowToFollow;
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
        return state == ZoneState.LIVE || isLoadingCold ? zone.getAssembler().getCandidateCount() : replayedTruckCount;
    }

    int getFilterCount() {
        return state == ZoneState.LIVE ? zone.getAssembler().getFilterCount() : 0;
    }

    /** Returns whether the zone has assembled a cut. */
    boolean runTick() {
        long startNs = services.runtime().getMonotonicNs();
        boolean wasServing = state == ZoneState.LIVE || (state == ZoneState.FOLLOWING && zone.isConsistent());
        boolean hasNewCut = false;
        switch (state) {
            case WAITING -> tryStart();
            case FOLLOWING -> followLog();
            case SUBSCRIBING, LIVE -> hasNewCut = advanceCut();
            case TAKING_OVER, STOPPED -> {}
        }
        queries.finishTick();
        if (state == ZoneState.LIVE && queries.hasClients()) {
            isTooSlowToFollow = false;
        }
        if (state != ZoneState.LIVE || !hasCaughtUp) {
            hasCaughtUp = wasServing && services.runtime().getMonotonicNs() - startNs < CAUGHT_UP_TICK_NS;
        }
        return hasNewCut;
    }

    /** Runs on the side thread. */
    void runSideTick() {
        if (isAssemblerAside) {
            feed.startStreams(zone.getAssembler());
        }
    }

    void stop(boolean hasFailed) {
        enterState(ZoneState.STOPPED);
        shared.admission().closeAccount(key, memory);
        feed.unsubscribe();
        backlog.close();
        closeReader();
        endLoading();
        log.closeStreams(hasFailed);
        if (hasFailed) {
            // Its content may be the cause.
            shared.standbys().discardEnded(key);
        }
    }

    private void tryStart() {
        MemoryAdmission.Shortage shortage = shared.admission().findShortage(key);
        lacksMemory = shortage != null;
        if (shortage != null) {
            queries.onMemoryShortage(shortage);
            return;
        }
        long nowNs = services.runtime().getMonotonicNs();
        Placement placement = getPlacement();
        if (placement == Placement.FALLBACK && !queries.hasClients()) {
            return;
        }
        Standby standby = shared.standbys().findSource(key).orElse(null);
        ZoneState next = StartPolicy.selectFirstState(
                placement, standby, services.views().get(), nowNs - creationNs, nowNs);
        // An isolated node gets no cut. After the repair it would load a zone whose queries return to a healthy owner.
        if (next == ZoneState.SUBSCRIBING
                && placement == Placement.FALLBACK
                && shared.links().checkIsolation(services.nodeId())) {
            return;
        }
        if (next == ZoneState.WAITING || !shared.admission().tryAdmitZone(key, next == ZoneState.SUBSCRIBING, memory)) {
            return;
        }
        isLoadingCold = next == ZoneState.SUBSCRIBING;
        // On one core, the load would take its CPU time from the partitions that it waits for.
        isColdStart = isLoadingCold
                && placement != Placement.WARMING
                && shared.liveZoneCount().get() == 0
                && services.runtime().getCoreCount() > 1;
        isInBackground = (isLoadingCold && !isColdStart) || placement == Placement.WARMING;
        enterState(next);
        if (isLoadingCold) {
            feed.subscribe();
            return;
        }
        reader = requireNonNull(standby).openReader(queries.listHeldCuts(), threads.tickRequester());
        memory.reserveLoadingBytes(StandbyRegistry.estimateRestoreBytes(standby));
        services.meters().counter("skyline.zone.takeovers").increment();
        if (next == ZoneState.TAKING_OVER) {
            takeOver(reader);
        }
    }

    /** The assembler builds its filters and starts its streams on the side thread, while the evaluator is built. */
    private void takeOver(Standby.Reader stoppedLog) {
        hasTakenOver = true;
        HeapReserve.INSTANCE.release();
        CompilerThrottle.INSTANCE.requestThrottle();
        feed.subscribe();
        ZoneTable table = stoppedLog.readTable();
        List<ZoneLogEntry> entries = stoppedLog.readEntries();
        threads.side().execute(() -> {
            restoreAssembler(table, entries);
            isAssemblerAside = true;
        });
        buildEvaluator(table, entries, stoppedLog.listSpecs());
        closeReader();
        threads.side().execute(() -> {
            isAssemblerAside = false;
            threads.main().execute(() -> {
                enterState(ZoneState.SUBSCRIBING);
                threads.tickRequester().run();
            });
        });
    }

    private void followLog() {
        Standby.Reader liveLog = requireNonNull(reader);
        long nowNs = services.runtime().getMonotonicNs();
        Placement placement = getPlacement();
        if (placement == Placement.WARMING || !zone.isConsistent()) {
            servingStartNs = nowNs;
        }
        boolean keepsFollowing = StartPolicy.shouldKeepFollowing(
                key, placement, liveLog.getStandby(), services.views().get(), nowNs - servingStartNs, nowNs);
        ZoneTable table = zone.isConsistent() ? null : liveLog.readTable();
        List<ZoneLogEntry> entries = liveLog.readEntries();
        if (table != null) {
            restoreAssembler(table, entries);
            buildEvaluator(table, entries, liveLog.listSpecs());
        } else if (StartPolicy.isFallingBehind(lastReplayEntryCount, lastReplayDurationNs, entries.size())) {
            logProgress("cannot keep up with the log, and skips %d cuts".formatted(entries.size()));
            keepsFollowing = false;
            isTooSlowToFollow = true;
        } else if (!entries.isEmpty()) {
            entries.forEach(zone.getAssembler()::restoreEntry);
            replayEntries(entries, liveLog.listSpecs());
            runCommandsAfterTick(nowNs);
            lastReplayEntryCount = entries.size();
            lastReplayDurationNs = services.runtime().getMonotonicNs() - nowNs;
        }
        if (!keepsFollowing || liveLog.hasGap()) {
            closeReader();
            feed.subscribe();
            enterState(ZoneState.SUBSCRIBING);
        }
    }

    /** A follower has no streams yet. It builds its filters too, because queries will wait for its first own cut. */
    private void restoreAssembler(ZoneTable table, List<ZoneLogEntry> entries) {
        zone.getAssembler().restoreTable(table);
        entries.forEach(zone.getAssembler()::restoreEntry);
        feed.startStreams(zone.getAssembler());
    }

    private void buildEvaluator(ZoneTable table, List<ZoneLogEntry> entries, Set<QuerySpec> specs) {
        replayedTruckCount = table.getTruckCount();
        zone.applyTable(table);
        queries.publishCut(table.getCut());
        logProgress("has built the certificates of " + replayedTruckCount + " trucks");
        replayEntries(entries, specs);
        isInBackground = false;
        logProgress("has replayed %d cuts for %d queries".formatted(entries.size(), specs.size()));
        queries.runCommands(0);
    }

    /** Evaluates {@code specs} at every cut of {@code entries}, so that their clients can resume from any of those. */
    private void replayEntries(List<ZoneLogEntry> entries, Set<QuerySpec> specs) {
        if (!isFollowingOtherShard()) {
            Tile tile = ZoneKeys.getTile(key);
            specs.removeIf(spec -> !tile.contains(FacePoint.fromE7(spec.getLatE7(), spec.getLonE7())));
            queries.restoreQueries(specs);
        }
        entries.forEach(this::publishEntry);
    }

    /** The specs of such a log do not show which queries will move here. Those are logged from their deferred openings on. */
    private boolean isFollowingOtherShard() {
        return state == ZoneState.FOLLOWING
                && requireNonNull(reader).getStandby().getKey().getShard() != key.getShard();
    }

    private void publishEntry(ZoneLogEntry entry) {
        long eventCount = zone.countEvents();
        long[] cut = entry.cut();
        zone.applyEntry(entry);
        eventCounter.increment((double) (zone.countEvents() - eventCount));
        queries.publishCut(cut);
    }

    private boolean advanceCut() {
        // In a busy zone this tick was queued before their task.
        queries.runMoves();
        long startNs = services.runtime().getMonotonicNs();
        backlog.startInput();
        feed.deliverBatches(zone.getAssembler());
        ZoneLogEntry entry = null;
        if (awaitsAllPartitions(startNs)) {
            feed.startStreams(zone.getAssembler());
        } else {
            entry = feed.assembleCut(zone.getAssembler());
        }
        zone.reportLoadingUsage();
        List<Integer> unreachableIds = shared.links().listUnreachableLeaderIds();
        // A standby must have every cut that a client holds. No zone may follow a log that lacks a partition's updates.
        log.appendRecord(entry, queries.hasClients() && unreachableIds.isEmpty());
        if (entry != null) {
            publishEntry(entry);
        }
        if (!zone.getAssembler().isRefetching()) {
            backlog.finishInput();
        }
        if (entry != null) {
            runCommandsAfterTick(startNs);
        }
        if (entry != null && state == ZoneState.SUBSCRIBING) {
            endLoading();
            shared.standbys().discardEnded(key);
            enterState(ZoneState.LIVE);
        }
        if (state == ZoneState.LIVE && (!hasTakenOver || startNs - stateStartNs > STANDBY_DELAY_NS)) {
            log.updateStreams(
                    services.views().get().findStandbyNodeIds(key, services.nodeId(), unreachableIds), startNs);
        }
        return entry != null;
    }

    /**
     * After an isolation the partitions' streams return one by one. A cut with only some of them is still stale, and no other
     * zone has it, so a client that leaves this node with it would be reset.
     */
    private boolean awaitsAllPartitions(long nowNs) {
        if (!zone.isConsistent() || zone.getAssembler().hasBatchOfEveryPartition()) {
            completeInputNs = nowNs;
        }
        return nowNs - completeInputNs > MIN_ISOLATION_NS && shared.links().checkIsolation(services.nodeId());
    }

    /** In a lagging zone the next tick is already queued, so the commands get as much time as this one has taken. */
    private void runCommandsAfterTick(long tickStartNs) {
        queries.runCommands(Math.min(MAX_COMMAND_DURATION_NS, services.runtime().getMonotonicNs() - tickStartNs));
    }

    private Placement getPlacement() {
        ClusterView view = services.views().get();
        if (view.getWarmingZones(services.nodeId()).contains(key)) {
            return Placement.WARMING;
        }
        return view.isZoneAssigned(key, services.nodeId()) ? Placement.ASSIGNED : Placement.FALLBACK;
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

    private void endLoading() {
        isColdStart = false;
        isInBackground = false;
        if (isLoadingCold) {
            isLoadingCold = false;
            shared.admission().endLoading(key);
        }
    }

    private void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
