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
import org.junit.jupiter.api.BeforeEach;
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

    /** The builds at scale 1.0 ended 2.2 to 3.7 s after a kill; see journal/takeover.md. */
    private static final Duration BUILD_DURATION = Duration.ofSeconds(3);

    /** The time from readiness to fresh answers in new JVMs; see journal/cold-gateways.md. */
    private static final Duration COLD_LOAD_DURATION = Duration.ofMillis(5_500);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final ClusterRun run = new ClusterRun(simulation, ClusterSettings.createSmall(3), new Violations());

    @BeforeEach
    void startLoad() {
        run.startLoad(Duration.ofMillis(80));
        run.watchers.add(new WatchClient(run.clients, 1, 20, true));
        simulation.runFor(Duration.ofSeconds(12));
    }

    @Test
    void answersStayFreshAfterAKillWithInstantBuilds() {
        assertThat(measureAgeAfterKill(Duration.ZERO)).isLessThan(PROMISED_AGE);
    }

    @Test
    @ExpectedToFail(
            value = "a standby builds its certificates only after its owner has failed",
            withExceptions = AssertionError.class)
    void answersStayFreshAfterAKillWithFullSizeBuilds() {
        assertThat(measureAgeAfterKill(BUILD_DURATION)).isLessThan(PROMISED_AGE);
    }

    /** A build of 15 s outlasts the timeouts of clients and gateways, and control's change of the zone map. */
    @ParameterizedTest
    @ValueSource(ints = {3, 15})
    void takeoverBuildsEachZoneOnceAndWaitsForNothingElse(int buildSeconds) {
        Duration buildDuration = Duration.ofSeconds(buildSeconds);
        try (var builds = new ZoneDelay("has built the certificates", buildDuration);
                var loads = new ZoneDelay("enters SUBSCRIBING", Duration.ZERO)) {
            run.cluster.machines.get(1).stop(false);

            Duration peakAge = measurePeakAge(buildDuration.plusSeconds(10));
            assertThat(peakAge).isBetween(buildDuration.minusMillis(100), buildDuration.plusMillis(500));
            assertThat(builds.zoneNames).isNotEmpty().doesNotHaveDuplicates();
            assertThat(loads.zoneNames).doesNotHaveDuplicates();
        }
    }

    /** Its gateway falls back to its own coordinator for every zone, but those queries return to their owners. */
    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void isolatedNodeLoadsNoFallbackZoneFromThePartitions(int isolationSeconds) {
        run.watchers.add(new WatchClient(run.clients, 2, 20, true));
        simulation.runFor(Duration.ofSeconds(2));
        try (var starts = new ZoneDelay("enters SUBSCRIBING", Duration.ZERO);
                var takeovers = new ZoneDelay("has built the certificates", Duration.ZERO)) {
            for (int peerId : List.of(1, 3)) {
                run.cluster.network.blockLink(2, peerId);
                run.cluster.network.blockLink(peerId, 2);
            }
            simulation.runFor(Duration.ofSeconds(isolationSeconds));
            run.cluster.network.healLinks();
            simulation.runFor(Duration.ofSeconds(2));

            assertThat(measurePeakAge()).isLessThan(PROMISED_AGE);
            assertThat(starts.zoneNames).isNotEmpty().isSubsetOf(takeovers.zoneNames);
        }
    }

    @Test
    void answersAreFreshAfterARejoinWithInstantLoads() {
        assertThat(measureAgeAfterRejoin(Duration.ZERO)).isLessThan(PROMISED_AGE);
    }

    @Test
    @ExpectedToFail(
            value = "restarted nodes rejoin before their zones have loaded",
            withExceptions = AssertionError.class)
    void answersAreFreshAfterARejoinWithColdLoads() {
        assertThat(measureAgeAfterRejoin(COLD_LOAD_DURATION)).isLessThan(PROMISED_AGE);
    }

    /** Behind a load balancer, clients reach only ready gateways, so no stale query delays the readiness. */
    @Test
    void answersAreFreshOnceAllNodesAreReadyIfClientsConnectOnlyThen() {
        try (var _ = new ZoneDelay("enters SUBSCRIBING", COLD_LOAD_DURATION)) {
            run.watchers.forEach(watcher -> watcher.setOffline(true));
            restartAllNodes(ClusterNode::isReady);
            run.watchers.forEach(watcher -> watcher.setOffline(false));

            assertThat(measurePeakAge()).isLessThan(PROMISED_AGE);
        }
    }

    @Test
    void nodesBecomeReadyIfTheirZonesNeverLoad() {
        try (var _ = new ZoneDelay("enters SUBSCRIBING", Duration.ofHours(1))) {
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

    private Duration measureAgeAfterKill(Duration buildDuration) {
        try (var _ = new ZoneDelay("has built the certificates", buildDuration)) {
            run.cluster.machines.get(1).stop(false);
            return measurePeakAge();
        }
    }

    /** As {@code rejoin_freshness} does, measures from 2 s after all nodes have rejoined. */
    private Duration measureAgeAfterRejoin(Duration loadDuration) {
        try (var _ = new ZoneDelay("enters SUBSCRIBING", loadDuration)) {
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
