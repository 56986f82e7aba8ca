package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.PackedRecords;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.simulation.SimulatedDisk;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Loses acknowledged entries while trucks change partition and queries are open, and recovers by the procedures of
 * docs/operations.md. The feeds then lack the lost changes, so the checks compare with exports of the idle cluster.
 */
final class LossyRecoveryScenario {
    enum Loss {
        /** One replica of a partition lags, and the other two lose their disks. */
        TWO_DISKS,
        THREE_DISKS,
        /** The lost logs have had two forced recoveries, so Raft's term falls. */
        THREE_DISKS_AFTER_RECOVERIES,
        /** Every node gets its copy from one stop of the cluster. */
        ROLLBACK,
        /** The replicas of a partition get earlier copies, while the other nodes keep running. */
        PARTIAL_ROLLBACK
    }

    private static final int PARTITION_COUNT = 10;
    private static final int TRUCK_COUNT = 60;
    private static final Duration LOAD_DURATION = Duration.ofSeconds(7);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Simulation simulation;
    private final Violations violations = new Violations();
    private final SimulatedCluster cluster;
    private final ClientHost clients;
    private final RequestLoad requests;
    private final History history;
    private final List<WatchClient> watchers = new ArrayList<>();
    private boolean isLoaded = true;
    private boolean recoversAfterRollback = true;

    LossyRecoveryScenario(Simulation simulation) {
        this.simulation = simulation;
        cluster = new SimulatedCluster(
                simulation, new ClusterSettings(5, PARTITION_COUNT, 600, 64, 2, 0, Duration.ofMillis(1)));
        clients = new ClientHost(simulation, cluster, TRUCK_COUNT, violations);
        requests = new RequestLoad(clients);
        history = clients.history;
    }

    /** The operator only starts the nodes after a {@link Loss#PARTIAL_ROLLBACK}. */
    LossyRecoveryScenario omitRecovery() {
        recoversAfterRollback = false;
        return this;
    }

    void runPhases(Loss loss) {
        cluster.start();
        startWatchers(List.of(1, 2, 3));
        simulation.repeat(Duration.ofMillis(200), () -> {
            if (isLoaded) {
                requests.writeUpdates(Stream.generate(this::drawUpdate).limit(4).toList());
            }
        });
        simulation.runFor(LOAD_DURATION);
        int partition = selectPartition();
        long earlySequence = requests.getAcknowledgedCut()[partition];
        long lostSequence = loseEntries(loss, partition);
        simulation.requireWithin(TIMEOUT, "no recovery", cluster::findPendingWork);
        startWatchers(List.of(4, 5));
        checkFreshCutsAreCommitted();
        for (int round = 0; round < 2; round++) {
            isLoaded = true;
            simulation.runFor(LOAD_DURATION);
            checkIdleCluster();
        }
        assertCursorIsRefused(partition, lostSequence);
        if (loss != Loss.ROLLBACK) {
            // A consumer that was behind would otherwise keep the trucks that were lost with their handoff.
            assertCursorIsRefused(partition, earlySequence);
        }
        assertThat(readChanges(partition, requests.getAcknowledgedCut()[partition] - 1))
                .isCompleted();
        watchers.forEach(WatchClient::stop);
        history.queries.forEach(LossyRecoveryScenario::checkMonotonicCuts);
        assertThat(violations.getDescriptions()).isEmpty();
    }

    private void assertCursorIsRefused(int partition, long after) {
        CompletableFuture<ChangesResponse> page = readChanges(partition, after);
        assertThat(page).as("the changes after %d", after).isCompletedExceptionally();
        assertThat(Status.fromThrowable(page.exceptionNow()).getCode()).isEqualTo(Status.Code.OUT_OF_RANGE);
    }

    private CompletableFuture<ChangesResponse> readChanges(int partition, long after) {
        CompletableFuture<ChangesResponse> page = cluster.getNode(1)
                .getFleet()
                .getChanges(ChangesRequest.newBuilder()
                        .setPartition(partition)
                        .setAfter(after)
                        .build());
        waitUntil("a feed page", page::isDone);
        return page;
    }

    private void startWatchers(List<Integer> gatewayIds) {
        gatewayIds.forEach(gatewayId -> watchers.add(new WatchClient(clients, gatewayId, 3, true)));
    }

    /** Returns a full update or a removal, so that a truck's newest update determines it. */
    private Update drawUpdate() {
        Update full = clients.generator.createFullUpdate(clients.generator.drawTruckIndex());
        return simulation.drawBoolean(0.9)
                ? full
                : Update.newBuilder()
                        .setTruckId(full.getTruckId())
                        .setObservedAtMs(full.getObservedAtMs())
                        .setRemove(true)
                        .build();
    }

    /** Returns a partition whose nodes can fail while control keeps its majority. */
    private int selectPartition() {
        StateView view = cluster.getLatestView();
        List<Integer> controlIds = StateView.getVoterNodeIds(view.getPlacement(ReplicaHost.CONTROL_GROUP_ID));
        return IntStream.range(0, PARTITION_COUNT)
                .filter(partition -> view.getReplicaNodeIds(partition).stream()
                                .filter(controlIds::contains)
                                .count()
                        == 1)
                .findFirst()
                .orElseThrow();
    }

    /** Returns an acknowledged sequence that {@code partition} has lost. */
    private long loseEntries(Loss loss, int partition) {
        List<SimulatedMachine> machines = loss == Loss.ROLLBACK
                ? cluster.machines
                : cluster.getLatestView().getReplicaNodeIds(partition).stream()
                        .sorted()
                        .map(id -> cluster.machines.get(id - 1))
                        .toList();
        List<SimulatedDisk.Image> copies = new ArrayList<>();
        if (loss == Loss.TWO_DISKS) {
            copies.addAll(stopNodes(machines.subList(0, 1)));
        } else if (loss == Loss.THREE_DISKS_AFTER_RECOVERIES) {
            for (int count = 0; count < 2; count++) {
                var _ = stopNodes(machines);
                startAndRecover(machines);
                simulation.requireWithin(TIMEOUT, "no earlier recovery", cluster::findPendingWork);
            }
        } else if (loss != Loss.THREE_DISKS) {
            copies.addAll(stopNodes(machines));
            machines.forEach(SimulatedMachine::start);
            simulation.requireWithin(TIMEOUT, "no restart", cluster::findPendingWork);
        }
        simulation.runFor(LOAD_DURATION);
        long earlierSequence = requests.getAcknowledgedCut()[partition];
        waitUntil("an update", () -> requests.getAcknowledgedCut()[partition] > earlierSequence);
        long lostSequence = requests.getAcknowledgedCut()[partition];
        var _ = stopNodes(machines);
        for (int index = 0; index < machines.size(); index++) {
            machines.get(index).restoreDisk(index < copies.size() ? copies.get(index) : SimulatedDisk.Image.EMPTY);
        }
        simulation.runFor(Duration.ofSeconds(2));
        history.writes.clear();
        if (copies.size() < machines.size()) {
            machines.forEach(SimulatedMachine::start);
            simulation.runFor(LOAD_DURATION);
            assertThat(history.writes.stream()
                            .filter(write -> write.isAcknowledged() && write.partition() == partition)
                            .count())
                    .as("updates that were acknowledged without a recovery")
                    .isZero();
            var _ = stopNodes(machines);
        }
        if (loss == Loss.ROLLBACK || !recoversAfterRollback) {
            machines.forEach(SimulatedMachine::start);
        } else if (loss == Loss.PARTIAL_ROLLBACK) {
            startAndRecover(machines);
        } else {
            machines.forEach(SimulatedMachine::start);
            cluster.recoverNodes(cluster.listRunningIds());
        }
        return lostSequence;
    }

    /** The signal keeps replicas that agree with each other from serving before the recovery. */
    private void startAndRecover(List<SimulatedMachine> machines) {
        machines.forEach(SimulatedCluster::addRecoverySignal);
        machines.forEach(SimulatedMachine::start);
        cluster.recoverNodes(cluster.listRunningIds());
    }

    private static List<SimulatedDisk.Image> stopNodes(List<SimulatedMachine> machines) {
        machines.forEach(machine -> machine.stop(false));
        return machines.stream().map(SimulatedMachine::getStoredFiles).toList();
    }

    private void checkFreshCutsAreCommitted() {
        isLoaded = false;
        simulation.runFor(Duration.ofSeconds(3));
        List<History.Frame> frames = history.queries.stream()
                .flatMap(query -> query.frames().reversed().stream().limit(1))
                .toList();
        CompletableFuture<long[]> confirmedCut = cluster.getNode(1).getFleet().confirmSequences();
        waitUntil("a confirmed cut", confirmedCut::isDone);
        clients.checkPromise(
                Promise.EXACTNESS,
                frames.stream()
                        .allMatch(frame -> frame.isStale() || Cuts.includesCut(confirmedCut.join(), frame.cut())),
                "a frame with a lost cut is not stale");
    }

    private void checkIdleCluster() {
        isLoaded = false;
        waitUntil("the end of the updates", () -> !clients.hasPendingRequests());
        simulation.runFor(Duration.ofSeconds(2));
        history.samples.clear();
        history.reads.clear();
        requests.exportFleet();
        IntStream.range(0, TRUCK_COUNT).forEach(requests::readTruck);
        waitUntil("the reads", () -> !clients.hasPendingRequests());
        Set<String> readIds = history.reads.stream().map(History.Read::truckId).collect(Collectors.toSet());
        for (History.Write write : history.writes) {
            String truckId = write.parseUpdate().getTruckId();
            clients.checkPromise(
                    Promise.DURABILITY,
                    !write.isAcknowledged() || readIds.contains(truckId),
                    "%s was acknowledged after the loss, and no partition answers its read",
                    truckId);
        }
        assertThat(violations.getViolatedPromises())
                .as("%s", violations.getViolatedPromises())
                .doesNotContain(Promise.DURABILITY, Promise.EXACTNESS);
        assertThat(history.reads.size()).as("answered reads").isEqualTo(TRUCK_COUNT);
        assertThat(history.exports).as("exports").hasSize(1);
        List<Update> trucks = history.exports.remove().packedTrucks().stream()
                .map(PackedRecords::unpackUpdate)
                .toList();
        Map<String, Long> timesMs = new HashMap<>();
        trucks.forEach(truck -> assertThat(timesMs.put(truck.getTruckId(), truck.getObservedAtMs()))
                .as("a second copy of %s", truck.getTruckId())
                .isNull());
        for (History.Read read : history.reads) {
            assertThat(read.response() != null)
                    .as("the read of %s", read.truckId())
                    .isEqualTo(timesMs.containsKey(read.truckId()));
            checkDurability(read.truckId(), timesMs.getOrDefault(read.truckId(), 0L));
        }
        Oracle oracle = new Oracle();
        trucks.forEach(oracle::applyUpdate);
        waitUntil(
                "an answer of every query",
                () -> history.samples.stream()
                                .map(History.Sample::name)
                                .distinct()
                                .count()
                        == history.queries.size());
        history.samples.forEach(sample -> checkAnswer(sample, oracle));
        history.queries.forEach(query -> assertThat(query.frames().getLast().isStale())
                .as("%s is stale", query.name())
                .isFalse());
    }

    /** The state of a truck, whose {@code timeMs} is 0 if it is absent, is that of its last acknowledged update or a later one. */
    private void checkDurability(String truckId, long timeMs) {
        List<History.Write> writes = history.writes.stream()
                .filter(write -> write.parseUpdate().getTruckId().equals(truckId))
                .toList();
        writes.stream()
                .filter(History.Write::isAcknowledged)
                .mapToLong(write -> write.parseUpdate().getObservedAtMs())
                .max()
                .ifPresent(acknowledgedMs -> assertThat(writes.stream()
                                .map(History.Write::parseUpdate)
                                .filter(update -> update.getObservedAtMs() >= acknowledgedMs)
                                .map(update -> update.getRemove() ? 0 : update.getObservedAtMs()))
                        .as("the possible times of %s", truckId)
                        .contains(timeMs));
    }

    private static void checkAnswer(History.Sample sample, Oracle oracle) {
        assertThat(oracle.computeAnswer(sample.query()).findDifferences(sample.parseMembers(), false))
                .as("the differences of %s", sample.name())
                .isEmpty();
    }

    private static void checkMonotonicCuts(History.QueryTrace query) {
        List<History.Frame> frames = query.frames();
        for (int index = 1; index < frames.size(); index++) {
            assertThat(Cuts.includesCut(
                            frames.get(index).cut(), frames.get(index - 1).cut()))
                    .as("cut %d of %s covers its predecessor", index, query.name())
                    .isTrue();
        }
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        assertThat(simulation.runUntil(condition, TIMEOUT)).as(description).isTrue();
    }
}
