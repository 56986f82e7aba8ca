package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.GetTruckRequest;
import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.bench.history.HoldHistory;
import com.dellwyn.skyline.bench.history.HoldHistory.Call;
import com.dellwyn.skyline.bench.history.HoldHistory.Kind;
import com.dellwyn.skyline.bench.history.HoldHistory.Result;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.simulation.FaultInjector;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Dispatchers race for trucks that keep changing their partition, while nodes, disks and links fail. */
final class HoldSimulationTest {
    private static final int TRUCK_COUNT = 4;
    private static final int DISPATCHERS_PER_TRUCK = 3;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final long SECOND_NS = 1_000_000_000;

    @Test
    void holdsAreLinearizableUnderFaults() {
        assertThat(SeedRunner.findViolations(8, 4, simulation -> new Scenario(simulation).runFaults()))
                .isEmpty();
    }

    @Test
    void expiryIsNeverEarlyAndAtMostTwoSecondsLateAlsoAfterARestartOfAllNodes() {
        assertThat(SeedRunner.findViolations(3, 3, simulation -> new Scenario(simulation).runExpiries()))
                .isEmpty();
    }

    @Test
    void outagesWithoutARestartCountTowardTheExpiry() {
        assertThat(SeedRunner.findViolations(3, 3, simulation -> new Scenario(simulation).runOutages()))
                .isEmpty();
    }

    @Test
    @ExpectedToFail("each outage leaves up to 2 s uncounted")
    void expiryIsAtMostTwoSecondsLateAfterSeveralOutages() {
        SeedRunner.runSeed(1, simulation -> new Scenario(simulation).runOutagesDuringOneHold());
    }

    @Test
    void checkRefusesTwoWinnersAnEarlyExpiryAndARevivedId() {
        for (int secondIndex = 0; secondIndex < 2; secondIndex++) {
            HoldHistory history = new HoldHistory();
            assertThat(history.recordResult(history.startCall(Kind.HOLD, 0, 0, 10), Result.OK, 1))
                    .isTrue();
            if (secondIndex == 0) {
                assertThat(history.recordResult(history.startCall(Kind.RELEASE, 0, 2, 0), Result.OK, 3))
                        .isTrue();
            }
            assertThat(history.recordResult(history.startCall(Kind.HOLD, secondIndex, 4, 10), Result.OK, 9))
                    .isFalse();
        }
        HoldHistory history = new HoldHistory();
        assertThat(history.recordResult(history.startCall(Kind.READ, 0, 0, 0), Result.HELD, 1))
                .isFalse();
    }

    private static final class Scenario {
        private final Simulation simulation;
        private final SimulatedCluster cluster;
        private final ClientHost clients;
        private final Violations violations = new Violations();
        private final List<HoldHistory> histories =
                Stream.generate(HoldHistory::new).limit(TRUCK_COUNT).toList();
        private final Set<List<Integer>> winningTrucksAndPartitions = new HashSet<>();
        private final Multiset<Result> holdResults = EnumMultiset.create(Result.class);
        private int holdCount;
        private int activeDispatcherCount;
        private boolean isLoaded = true;

        Scenario(Simulation simulation) {
            this.simulation = simulation;
            int snapshotInterval = simulation.drawElement(List.of(32, 4_096));
            cluster = new SimulatedCluster(
                    simulation, new ClusterSettings(3, 3, 600, snapshotInterval, 2, 1, Duration.ofMillis(2)));
            clients = new ClientHost(simulation, cluster, TRUCK_COUNT, violations);
            cluster.start();
            IntStream.range(0, TRUCK_COUNT).forEach(truck -> moveTruck(truck));
            simulation.runFor(Duration.ofSeconds(3));
        }

        void runFaults() {
            for (int truck = 0; truck < TRUCK_COUNT; truck++) {
                keepMoving(truck);
                keepReading(truck);
                for (int dispatcher = 0; dispatcher < DISPATCHERS_PER_TRUCK; dispatcher++) {
                    activeDispatcherCount++;
                    startBooking(truck);
                }
            }
            int lossyNodeId = clients.drawGatewayId();
            FaultInjector faults =
                    new FaultInjector(simulation, cluster.network, cluster.machines, nodeId -> nodeId == lossyNodeId);
            faults.start(simulation.drawDuration(2_000, 8_000));
            simulation.runFor(Duration.ofSeconds(30));
            faults.stop();
            simulation.runFor(Duration.ofSeconds(20));
            isLoaded = false;
            simulation.requireWithin(
                    TIMEOUT,
                    "recovery",
                    () -> activeDispatcherCount > 0 || clients.hasPendingRequests()
                            ? "a release has not succeeded"
                            : null);
            IntStream.range(0, TRUCK_COUNT)
                    .forEach(truck -> assertThat(isHeld(truck)).isFalse());

            assertThat(violations.getDescriptions()).isEmpty();
            assertThat(holdResults.elementSet()).containsOnly(Result.values());
            assertThat(winningTrucksAndPartitions).as("owners of held trucks").hasSizeGreaterThan(TRUCK_COUNT);
        }

        void runExpiries() {
            for (long ttlMs : new long[] {1, 700, 3_000, 20_000}) {
                long sentNs = simulation.getTimeNs();
                long acknowledgedNs = holdAndWait(0, ttlMs);
                moveTruck(0);
                while (isHeld(0)) {
                    assertThat(simulation.getTimeNs() - acknowledgedNs).isLessThan(ttlMs * 1_000_000 + 2 * SECOND_NS);
                }
                assertThat(simulation.getTimeNs() - sentNs).isGreaterThanOrEqualTo(ttlMs * 1_000_000);
            }
            var _ = holdAndWait(1, 100_000);
            var _ = holdAndWait(2, 200_000);
            cluster.machines.forEach(machine -> machine.stop(true));
            simulation.runFor(Duration.ofMinutes(2));
            cluster.machines.forEach(SimulatedMachine::start);
            simulation.requireWithin(
                    TIMEOUT, "recovery", () -> cluster.testAllNodes(ClusterNode::isReady) ? null : "not ready");
            simulation.runFor(Duration.ofSeconds(1));

            assertThat(isHeld(1)).isFalse();
            assertThat(isHeld(2)).isTrue();
            assertThat(violations.getDescriptions()).isEmpty();
        }

        /** Repeats the outage, so that nodes which have led before lead again. */
        void runOutages() {
            var _ = holdAndWait(0, 600_000);
            for (int round = 0; round < 4; round++) {
                var _ = holdAndWait(1, 15_000);
                runOutage(Duration.ofSeconds(25));
                simulation.runFor(Duration.ofSeconds(2));

                assertThat(isHeld(1)).isFalse();
                assertThat(isHeld(0)).isTrue();
            }
        }

        void runOutagesDuringOneHold() {
            long acknowledgedNs = holdAndWait(0, 60_000);
            for (int round = 0; round < 3; round++) {
                runOutage(Duration.ofSeconds(6));
            }
            simulation.runFor(Duration.ofNanos(acknowledgedNs + 62 * SECOND_NS - simulation.getTimeNs()));

            assertThat(isHeld(0)).isFalse();
        }

        private void runOutage(Duration duration) {
            for (SimulatedMachine from : cluster.machines) {
                cluster.machines.stream()
                        .filter(to -> to != from)
                        .forEach(to -> cluster.network.blockLink(from.getNodeId(), to.getNodeId()));
            }
            simulation.runFor(duration);
            cluster.network.healLinks();
            simulation.requireWithin(
                    TIMEOUT, "recovery", () -> cluster.testAllNodes(ClusterNode::isReady) ? null : "not ready");
        }

        /** Returns the time of the acknowledgement. */
        private long holdAndWait(int truck, long ttlMs) {
            assertThat(waitForResult(handler -> sendHold(truck, holdCount++, ttlMs * 1_000_000, handler)))
                    .isEqualTo(Result.OK);
            return simulation.getTimeNs();
        }

        private boolean isHeld(int truck) {
            return waitForResult(handler -> sendRead(truck, handler)) == Result.HELD;
        }

        private Result waitForResult(Consumer<Consumer<Optional<Result>>> sender) {
            List<Optional<Result>> results = new ArrayList<>();
            sender.accept(results::add);
            simulation.requireWithin(TIMEOUT, "a call", () -> results.isEmpty() ? "no response" : null);
            return results.getFirst().orElseThrow();
        }

        /** Holds the truck under a new id, may extend or confirm that, releases it, and may then repeat the old request. */
        private void startBooking(int truck) {
            if (!isLoaded) {
                activeDispatcherCount--;
                return;
            }
            int holdIndex = holdCount++;
            sendHold(
                    truck,
                    holdIndex,
                    drawTtlNs(),
                    result -> runLater(result.equals(Optional.of(Result.HELD)) ? 100 : 1_500, () -> {
                        if (simulation.drawBoolean(0.5)) {
                            sendHold(truck, holdIndex, drawTtlNs(), _ -> {});
                        }
                        runLater(300, () -> finishBooking(truck, holdIndex));
                    }));
        }

        private void finishBooking(int truck, int holdIndex) {
            ReleaseRequest request = ReleaseRequest.newBuilder()
                    .setTruckId("T" + truck)
                    .setHoldId("H" + holdIndex)
                    .build();
            Call call = histories.get(truck).startCall(Kind.RELEASE, holdIndex, simulation.getTimeNs(), 0);
            sendCall(truck, call, SkylineGrpc.getReleaseHoldMethod(), request, _ -> Result.OK, result -> {
                if (result.isEmpty()) {
                    runLater(500, () -> finishBooking(truck, holdIndex));
                } else if (simulation.drawBoolean(0.2)) {
                    runLater(1_000, () -> sendHold(truck, holdIndex, drawTtlNs(), _ -> startBooking(truck)));
                } else {
                    startBooking(truck);
                }
            });
        }

        private void sendHold(int truck, int holdIndex, long ttlNs, Consumer<Optional<Result>> handler) {
            HoldRequest.Builder request =
                    HoldRequest.newBuilder().setTruckId("T" + truck).setHoldId("H" + holdIndex);
            if (ttlNs != HoldHistory.NO_TTL) {
                request.setTtlSeconds(ttlNs / 1e9);
            }
            Function<HoldResponse, Result> reader = response -> {
                winningTrucksAndPartitions.add(List.of(truck, response.getPartition()));
                return Result.OK;
            };
            Call call = histories.get(truck).startCall(Kind.HOLD, holdIndex, simulation.getTimeNs(), ttlNs);
            sendCall(truck, call, SkylineGrpc.getHoldTruckMethod(), request.build(), reader, result -> {
                result.ifPresent(holdResults::add);
                handler.accept(result);
            });
        }

        private void sendRead(int truck, Consumer<Optional<Result>> handler) {
            sendCall(
                    truck,
                    histories.get(truck).startCall(Kind.READ, 0, simulation.getTimeNs(), 0),
                    SkylineGrpc.getGetTruckMethod(),
                    GetTruckRequest.newBuilder().setTruckId("T" + truck).build(),
                    response -> response.getTruck().getHeld() ? Result.HELD : Result.OK,
                    handler);
        }

        /** {@code handler} gets no result if the outcome is unknown. */
        private <Q, R> void sendCall(
                int truck,
                Call call,
                MethodDescriptor<Q, R> method,
                Q request,
                Function<R, Result> reader,
                Consumer<Optional<Result>> handler) {
            clients.sendRequest(clients.drawGatewayId(), method, request, (response, status) -> {
                assertThat(status.getCode()).isNotEqualTo(Status.Code.NOT_FOUND);
                Optional<Result> result = switch (status.getCode()) {
                    case ALREADY_EXISTS -> Optional.of(Result.HELD);
                    case FAILED_PRECONDITION -> Optional.of(Result.ID_ENDED);
                    default -> response.map(reader);
                };
                HoldHistory history = histories.get(truck);
                result.ifPresentOrElse(
                        known -> assertThat(history.recordResult(call, known, simulation.getTimeNs()))
                                .as("some order explains the result %s of %s for truck %d", known, call, truck)
                                .isTrue(),
                        () -> history.recordUnknownOutcome(call));
                handler.accept(result);
            });
        }

        private void keepMoving(int truck) {
            if (isLoaded) {
                moveTruck(truck);
                runLater(3_000, () -> keepMoving(truck));
            }
        }

        private void keepReading(int truck) {
            if (isLoaded) {
                sendRead(truck, _ -> runLater(400, () -> keepReading(truck)));
            }
        }

        private void moveTruck(int truck) {
            UpdateRequest.Builder request = UpdateRequest.newBuilder();
            request.addUpdatesBuilder()
                    .setTruckId("T" + truck)
                    .setPricePerMile(2)
                    .setRating(4)
                    .setHoursLeft(8)
                    .addFixesBuilder()
                    .setLat(simulation.getRandom().nextDouble(30, 47))
                    .setLon(simulation.getRandom().nextDouble(-122, -72));
            clients.sendRequest(
                    clients.drawGatewayId(), SkylineGrpc.getApplyUpdatesMethod(), request.build(), (_, _) -> {});
        }

        private long drawTtlNs() {
            return simulation.drawBoolean(0.3)
                    ? HoldHistory.NO_TTL
                    : simulation.getRandom().nextLong(100, 3_000) * 1_000_000;
        }

        private void runLater(long maxDelayMs, Runnable action) {
            simulation.schedule(simulation.getRandom().nextLong(maxDelayMs * 1_000_000), action);
        }
    }
}
