package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import com.dellwyn.skyline.bench.history.AckIndex;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.common.base.Preconditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/** Bounds the age of answers in a recovery, with the measured durations of a zone's start. */
@Isolated
final class RecoveryFreshnessTest {
    private static final Duration PROMISED_AGE = Duration.ofSeconds(2);

    /** The time from readiness to fresh answers in new JVMs; see journal/cold-gateways.md. */
    private static final Duration COLD_LOAD_DURATION = Duration.ofMillis(5_500);

    /** A delayed load blocks a thread of the pool of the live zones, which a real one does not. */
    private static final int KILL_CORE_COUNT = 8;

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private ClusterRun run;

    private void startLoad(int evaluatorCount, int coreCount) {
        run = new ClusterRun(
                simulation, new ClusterSettings(3, 2, 600, 32, coreCount, 0, Duration.ofMillis(1)), new Violations());
        run.cluster.editSettings(settings -> settings.getPolicyBuilder().setZoneReplicas(evaluatorCount));
        run.startLoad(Duration.ofMillis(80));
        run.watchers.add(new WatchClient(run.clients, 1, 20, true));
        simulation.runFor(Duration.ofSeconds(12));
    }

    @Test
    void answersStayFreshAfterAKillHoweverLongALoadTakes() {
        startLoad(2, KILL_CORE_COUNT);
        try (var _ = new ZoneDelay("enters LOADING", Duration.ofSeconds(15))) {
            run.cluster.machines.get(1).stop(false);

            assertThat(measurePeakAge(Duration.ofSeconds(25))).isLessThan(Duration.ofSeconds(1));
        }
    }

    /** A load of 15 s outlasts the timeouts of clients and gateways, and control's change of the zone map. */
    @ParameterizedTest
    @ValueSource(ints = {3, 15})
    void onlyEvaluatorIsReplacedByOneLoad(int loadSeconds) {
        startLoad(1, KILL_CORE_COUNT);
        Duration loadDuration = Duration.ofSeconds(loadSeconds);
        try (var loads = new ZoneDelay("enters LOADING", loadDuration)) {
            run.cluster.machines.get(1).stop(false);

            Duration peakAge = measurePeakAge(loadDuration.plusSeconds(10));
            assertThat(peakAge).isBetween(loadDuration.minusMillis(100), loadDuration.plusMillis(500));
            assertThat(loads.zoneNames).isNotEmpty().doesNotHaveDuplicates();
        }
        run.checkHistory(true);
        assertThat(run.clients.violations.getDescriptions()).isEmpty();
    }

    /** Its gateway reaches no other coordinator, but those queries return to their evaluators. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void isolatedNodeLoadsNoFallbackZone(int evaluatorCount) {
        startLoad(evaluatorCount, 2);
        run.watchers.add(new WatchClient(run.clients, 2, 20, true));
        simulation.runFor(Duration.ofSeconds(2));
        double zoneCount = run.cluster.getNode(2).getGaugeValue("skyline.zones");
        for (int peerId : List.of(1, 3)) {
            run.cluster.network.blockLink(2, peerId);
            run.cluster.network.blockLink(peerId, 2);
        }

        for (int count = 0; count < 6; count++) {
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(run.cluster.getNode(2).getGaugeValue("skyline.zones")).isLessThanOrEqualTo(zoneCount);
        }
        run.cluster.network.healLinks();
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(measurePeakAge()).isLessThan(PROMISED_AGE);
    }

    @Test
    void answersAreFreshAfterARejoinWithInstantLoads() {
        startLoad(2, 2);
        assertThat(measureAgeAfterRejoin(Duration.ZERO)).isLessThan(PROMISED_AGE);
    }

    @Test
    @ExpectedToFail(
            value = "restarted nodes rejoin before their zones have loaded",
            withExceptions = AssertionError.class)
    void answersAreFreshAfterARejoinWithColdLoads() {
        startLoad(2, 2);
        assertThat(measureAgeAfterRejoin(COLD_LOAD_DURATION)).isLessThan(PROMISED_AGE);
    }

    /** Behind a load balancer, clients reach only ready gateways, so no stale query delays the readiness. */
    @Test
    void answersAreFreshOnceAllNodesAreReadyIfClientsConnectOnlyThen() {
        startLoad(2, 2);
        try (var _ = new ZoneDelay("enters LOADING", COLD_LOAD_DURATION)) {
            run.watchers.forEach(watcher -> watcher.setOffline(true));
            restartAllNodes(ClusterNode::isReady);
            run.watchers.forEach(watcher -> watcher.setOffline(false));

            assertThat(measurePeakAge()).isLessThan(PROMISED_AGE);
        }
    }

    @Test
    void nodesBecomeReadyIfTheirZonesNeverLoad() {
        startLoad(2, 2);
        try (var _ = new ZoneDelay("enters LOADING", Duration.ofHours(1))) {
            run.stopLoad();
            run.watchers.forEach(WatchClient::stop);
            long startNs = simulation.getTimeNs();
            restartAllNodes(ClusterNode::isReady);

            assertThat(Duration.ofNanos(simulation.getTimeNs() - startNs))
                    .isBetween(Duration.ofSeconds(30), Duration.ofSeconds(40));
        }
    }

    private void restartAllNodes(Predicate<ClusterNode> endCondition) {
        run.cluster.machines.forEach(machine -> machine.stop(false));
        run.cluster.machines.forEach(SimulatedMachine::start);
        Preconditions.checkState(
                simulation.runUntil(() -> run.cluster.testAllNodes(endCondition), Duration.ofMinutes(1)),
                "the nodes did not meet endCondition within 1 minute");
    }

    /** As {@code rejoin_freshness} does, measures from 2 s after all nodes have rejoined. */
    private Duration measureAgeAfterRejoin(Duration loadDuration) {
        try (var _ = new ZoneDelay("enters LOADING", loadDuration)) {
            restartAllNodes(ClusterNode::hasRejoined);
            simulation.runFor(Duration.ofSeconds(2));
            return measurePeakAge();
        }
    }

    private Duration measurePeakAge() {
        return measurePeakAge(Duration.ofSeconds(5));
    }

    /** Runs for {@code duration}, and returns the longest time in it for which an answer lacked an acknowledged update. */
    private Duration measurePeakAge(Duration duration) {
        long startNs = simulation.getTimeNs();
        long ageNs = LongStream.generate(() -> Math.min(sampleMaxAgeNs(), simulation.getTimeNs() - startNs))
                .limit(duration.toMillis() / 100)
                .reduce(0, Math::max);
        return Duration.ofNanos(ageNs);
    }

    private long sampleMaxAgeNs() {
        simulation.runFor(Duration.ofMillis(100));
        AckIndex acks = new AckIndex(run.clients.history);
        return simulation.getTimeNs()
                - run.clients.history.queries.stream()
                        .mapToLong(query -> acks.findEarliestMissingAckNs(
                                query.frames().getLast().cut()))
                        .reduce(simulation.getTimeNs(), Math::min);
    }

    /** Blocks a zone's thread when it logs {@code eventPrefix}, because simulated costs ignore truck counts and the JIT. */
    private final class ZoneDelay extends TurboFilter implements AutoCloseable {
        /** Has an element for each event. */
        final List<String> zoneNames = new ArrayList<>();

        private final LoggerContext loggerContext = (LoggerContext) LoggerFactory.getILoggerFactory();
        private final String eventPrefix;
        private final Duration duration;

        ZoneDelay(String eventPrefix, Duration duration) {
            this.eventPrefix = eventPrefix;
            this.duration = duration;
            // The simulation's own filter ends the chain.
            loggerContext.getTurboFilterList().addFirst(this);
        }

        @Override
        public FilterReply decide(
                Marker marker,
                Logger logger,
                Level level,
                String format,
                Object @Nullable [] arguments,
                Throwable cause) {
            if (arguments != null
                    && arguments.length > 1
                    && arguments[1] instanceof String event
                    && event.startsWith(eventPrefix)) {
                zoneNames.add(String.valueOf(arguments[0]));
                long endNs = simulation.getTimeNs() + duration.toNanos();
                Thread thread = Thread.currentThread();
                simulation.schedule(duration, () -> LockSupport.unpark(thread));
                while (simulation.getTimeNs() < endNs && !thread.isInterrupted()) {
                    LockSupport.park();
                }
            }
            return FilterReply.NEUTRAL;
        }

        @Override
        public void close() {
            loggerContext.getTurboFilterList().remove(this);
        }
    }
}
