package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.bench.history.AckIndex;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Injects one event into a healthy cluster, and bounds what it costs writes and queries. No query may need a reset. */
final class SingleEventScenario {
    enum Kind {
        KILL(1_000, 2_000),
        POWER_LOSS(1_000, 2_000),

        /**
         * A power loss and an immediate start, which leave half-open streams to a node that answers pings. A gateway
         * that has not noticed the loss opens queries at the empty evaluator, which resets them.
         */
        REBOOT(1_000, 2_000),

        PAUSE(2_000, 3_000),
        ISOLATION(2_000, 3_000),

        /** A node sends, but receives nothing. */
        INBOUND_LOSS(2_000, 3_000),

        /**
         * Two nodes lose their link. Handoffs between their leaders wait, so writes have no bound. A query can hold a
         * cut that its next evaluator lacks.
         */
        LINK_LOSS(Long.MAX_VALUE, 3_000),

        RESTART(1_000, 1_000),
        DRAIN(1_000, 1_000),
        ADD(1_000, 1_000),
        /** A node restarts with any disk while another has been dead for long enough to be no voter. */
        SECOND_RESTART(1_000, 2_000);

        final long maxWriteMs;
        final long maxAnswerAgeMs;

        Kind(long maxWriteMs, long maxAnswerAgeMs) {
            this.maxWriteMs = maxWriteMs;
            this.maxAnswerAgeMs = maxAnswerAgeMs;
        }

        boolean allowsResets() {
            return this == REBOOT || this == LINK_LOSS || this == SECOND_RESTART;
        }

        boolean isPlanned() {
            return this == RESTART || this == DRAIN || this == ADD;
        }
    }

    /** Each changes one simplification of the scenario. */
    enum Option {

        /** Each zone has one evaluator. */
        SINGLE_EVALUATOR,
        /** The event follows a change of the zone map within 500 ms, if the map changes in the first 12 s. */
        INJECT_AT_ZONE_CHANGE,

        /** The clients detect a cut-off gateway themselves, and that time counts in the age of an answer. */
        DETECT_CUT_OFF_GATEWAYS,

        /** The clients check no reachability. They leave a cut-off gateway after the silence timeout, until the event ends. */
        SKIP_REACHABILITY_CHECKS
    }

    /** Control removes a voter that has been silent for 10 s, and may first have to elect a leader. */
    private static final Duration SUSPENSION_TIME = Duration.ofSeconds(14);

    /** With the latency limit, writes resume within 5 s of the start. */
    private static final Duration REJOIN_TIME = Duration.ofSeconds(4);

    /** The successors of a zone get their queries, and then their shadows. */
    private static final Duration SETTLING_TIME = Duration.ofMillis(1_500);

    final ClusterRun run;

    private final Simulation simulation;
    private final Kind kind;
    private final Set<Option> options;

    /** The nodes whose gateways do not serve throughout the event. */
    private final Set<Integer> affectedNodeIds = new HashSet<>();

    SingleEventScenario(Simulation simulation, Kind kind, Violations violations, Option... options) {
        this.options = Set.of(options);
        this.simulation = simulation;
        this.kind = kind;
        ClusterSettings settings = new ClusterSettings(
                simulation.getRandom().nextInt(kind == Kind.DRAIN ? 4 : 3, 7),
                simulation.getRandom().nextInt(3, 9),
                600,
                4_096,
                simulation.drawElement(List.of(2, 4)),
                1,
                simulation.drawDuration(0.2, 2));
        run = new ClusterRun(simulation, settings, violations);
        if (this.options.contains(Option.SINGLE_EVALUATOR)) {
            run.cluster.editSettings(node -> node.getPolicyBuilder().setZoneReplicas(1));
        }
    }

    void runPhases() {
        run.startLoad(Duration.ofMillis(80));
        SimulatedMachine victim = simulation.drawElement(run.cluster.machines);
        long healthyNs = simulation.getTimeNs();
        if (options.contains(Option.INJECT_AT_ZONE_CHANGE)) {
            awaitZoneChange();
        } else {
            simulation.runFor(simulation.drawDuration(2_000, 11_000));
            awaitSettledZones();
        }
        run.clients.history.healthyIntervals.add(new History.Interval(healthyNs, simulation.getTimeNs()));
        affectedNodeIds.addAll(List.of(victim.getNodeId(), run.cluster.machines.size() + 1));
        injectEvent(victim);
        long startNs = simulation.getTimeNs();
        simulation.runFor(simulation.drawDuration(3_500, 7_000));
        History.Interval event = new History.Interval(startNs, simulation.getTimeNs());
        simulation.log("all faults end");
        run.cluster.network.healLinks();
        run.watchers.forEach(watcher -> watcher.avoidGateways(Set.of()));
        victim.getProcess().setPaused(false);
        run.cluster.machines.forEach(SimulatedMachine::start);
        run.awaitRecovery();
        History.Interval bounded = kind.isPlanned() ? new History.Interval(startNs, simulation.getTimeNs()) : event;
        checkResets();
        run.checkHistory(true);
        if (kind != Kind.LINK_LOSS) {
            checkWrites(bounded);
        }
        checkAnswerAges(bounded);
    }

    private void awaitZoneChange() {
        var zones = run.cluster.getLatestView().getState().getZonesList();
        simulation.runUntil(
                () -> !run.cluster.getLatestView().getState().getZonesList().equals(zones), Duration.ofSeconds(12));
        simulation.runFor(simulation.drawDuration(1, 500));
    }

    /** A split is an event of its own. */
    private void awaitSettledZones() {
        ClusterState state;
        do {
            state = run.cluster.getLatestView().getState();
            simulation.runFor(SETTLING_TIME);
        } while (state.getWarmingZonesCount() > 0
                || state.getVersion() != run.cluster.getLatestView().getVersion());
    }

    private void injectEvent(SimulatedMachine victim) {
        simulation.log("fault %s at node %d", kind, victim.getNodeId());
        List<SimulatedMachine> others =
                run.cluster.machines.stream().filter(other -> other != victim).toList();
        switch (kind) {
            case KILL -> victim.stop(false);
            case POWER_LOSS -> victim.stop(true);
            case REBOOT -> {
                victim.stop(true);
                simulation.schedule(simulation.drawDuration(30, 1_500), victim::start);
            }
            case PAUSE -> victim.getProcess().setPaused(true);
            case ISOLATION -> separateNodes(victim, others);
            case INBOUND_LOSS -> {
                others.forEach(other -> run.cluster.network.blockLink(other.getNodeId(), victim.getNodeId()));
                scheduleClientMoves();
            }
            case LINK_LOSS -> {
                SimulatedMachine other = simulation.drawElement(others);
                affectedNodeIds.add(other.getNodeId());
                separateNodes(victim, List.of(other));
            }
            case RESTART -> victim.restart();
            case DRAIN -> run.requests.drainNode(victim.getNodeId());
            case ADD -> run.cluster.addNode();
            case SECOND_RESTART -> {
                victim.backUpDisk();
                SimulatedMachine deadMachine = simulation.drawElement(others);
                affectedNodeIds.add(deadMachine.getNodeId());
                deadMachine.stop(true);
                simulation.runFor(SUSPENSION_TIME);
                victim.stop(false);
                if (simulation.drawBoolean(0.7)) {
                    victim.loseDisk();
                }
                victim.start();
                simulation.runFor(REJOIN_TIME);
            }
        }
    }

    private void separateNodes(SimulatedMachine victim, List<SimulatedMachine> others) {
        for (SimulatedMachine other : others) {
            run.cluster.network.blockLink(victim.getNodeId(), other.getNodeId());
            run.cluster.network.blockLink(other.getNodeId(), victim.getNodeId());
        }
        scheduleClientMoves();
    }

    /** By default, the clients leave the affected gateways once, as if those were silent, so that the bounds measure only the servers. */
    private void scheduleClientMoves() {
        if (options.contains(Option.SKIP_REACHABILITY_CHECKS)) {
            simulation.schedule(
                    WatchClient.SILENCE_TIMEOUT_NS,
                    () -> run.watchers.forEach(watcher -> watcher.avoidGateways(affectedNodeIds)));
            return;
        }
        run.watchers.forEach(WatchClient::enableReachabilityChecks);
        if (options.contains(Option.DETECT_CUT_OFF_GATEWAYS)) {
            return;
        }
        simulation.schedule(
                WatchClient.SILENCE_TIMEOUT_NS,
                () -> run.watchers.forEach(watcher -> watcher.leaveGateways(affectedNodeIds)));
    }

    private void checkWrites(History.Interval interval) {
        for (RequestLoad.WriteCall call : run.requests.writeCalls) {
            if (!affectedNodeIds.contains(call.gatewayId())
                    && call.sentNs() > interval.startNs()
                    && call.sentNs() < interval.endNs()) {
                long latencyMs = TimeUnit.NANOSECONDS.toMillis(call.endNs() - call.sentNs());
                run.clients.checkPromise(
                        Promise.AVAILABILITY,
                        call.isAcknowledged() && latencyMs <= kind.maxWriteMs,
                        "after %s, a write %s after %d ms on node %d at %s",
                        kind,
                        call.isAcknowledged() ? "succeeded" : "failed",
                        latencyMs,
                        call.gatewayId(),
                        History.formatSeconds(call.endNs()));
            }
        }
    }

    /** An answer's age is the time since the first acknowledgement that it lacks, within {@code interval}. */
    private void checkAnswerAges(History.Interval interval) {
        AckIndex acks = new AckIndex(run.clients.history);
        for (History.QueryTrace query : run.clients.history.queries) {
            for (int index = 1; index < query.frames().size(); index++) {
                long startNs = Math.max(
                        interval.startNs(),
                        acks.findEarliestMissingAckNs(
                                query.frames().get(index - 1).cut()));
                long endNs =
                        Math.min(interval.endNs(), query.frames().get(index).receivedNs());
                long ageMs = TimeUnit.NANOSECONDS.toMillis(endNs - startNs);
                if (ageMs > kind.maxAnswerAgeMs) {
                    run.clients.violations.addViolation(
                            Promise.RECOVERY,
                            endNs,
                            "after %s, an answer is %d ms old in %s".formatted(kind, ageMs, query.name()));
                }
            }
        }
    }

    private void checkResets() {
        for (WatchClient watcher : run.watchers) {
            watcher.queries.forEach((name, query) -> query.resets.stream()
                    .filter(_ -> !kind.allowsResets())
                    .forEach(reset -> run.clients.violations.addViolation(
                            Promise.RECOVERY, reset.timeNs(), "after %s, a reset of %s".formatted(kind, name))));
        }
    }
}
