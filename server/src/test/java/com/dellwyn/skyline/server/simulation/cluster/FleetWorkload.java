package com.dellwyn.skyline.server.simulation.cluster;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.partition.Fleet;
import com.dellwyn.skyline.server.partition.routing.SequenceConfirmer;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.dellwyn.skyline.server.simulation.cluster.TruckHistory.State;
import com.dellwyn.skyline.server.simulation.cluster.TruckHistory.Write;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sends clients' requests to gateways, and checks the responses. Each method returns a future of whether the request
 * succeeded, which never completes if the gateway dies.
 */
final class FleetWorkload {
    /** An applied update, as its acknowledgement and the change feed both name it. */
    private record AppliedUpdate(int partition, long sequence, String truckId) {}

    final List<TruckHistory> trucks;

    private final Simulation simulation;
    private final long[] acknowledgedSequences;
    private final List<AppliedUpdate> appliedUpdates = new ArrayList<>();

    FleetWorkload(Simulation simulation, int truckCount, int partitionCount) {
        this.simulation = simulation;
        trucks = IntStream.range(0, truckCount)
                .mapToObj(index -> new TruckHistory(simulation, index))
                .toList();
        acknowledgedSequences = new long[partitionCount];
    }

    CompletableFuture<Boolean> writeTrucks(Fleet gateway, List<TruckHistory> targets) {
        List<Write> writes = targets.stream().map(TruckHistory::createWrite).toList();
        UpdateRequest request = UpdateRequest.newBuilder()
                .addAllUpdates(writes.stream().map(Write::update).toList())
                .build();
        return checkOutcome(gateway.applyUpdates(request).thenApply(response -> {
            for (int index = 0; index < writes.size(); index++) {
                onResult(writes.get(index), response.getResults(index));
            }
            return response.getResultsList().stream().noneMatch(UpdateResult::hasError);
        }));
    }

    CompletableFuture<Boolean> readTruck(Fleet gateway, TruckHistory truck) {
        State floor = truck.getFloor();
        return checkOutcome(gateway.getTruck(truck.truckId)
                .thenApply(response -> {
                    truck.onFound(
                            "a read", floor, response.getTruck().getPricePerMile(), response.getFixesObservedAtMs());
                    return true;
                })
                .exceptionallyCompose(failure -> {
                    if (Status.fromThrowable(failure).getCode() != Status.Code.NOT_FOUND) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    truck.onAbsent("a read", floor);
                    return CompletableFuture.completedFuture(true);
                }));
    }

    /** A gateway marks a cut as fresh by these sequences, so they must cover every acknowledged update. */
    CompletableFuture<Boolean> confirmSequences(Fleet gateway) {
        long[] floors = acknowledgedSequences.clone();
        return checkOutcome(gateway.confirmSequences().thenApply(sequences -> {
            for (int partition = 0; partition < floors.length; partition++) {
                simulation.check(
                        sequences[partition] == SequenceConfirmer.UNCONFIRMED
                                || sequences[partition] >= floors[partition],
                        "stale confirmation: partition %d is at %d, after %d",
                        partition,
                        sequences[partition],
                        floors[partition]);
            }
            return true;
        }));
    }

    /** An export has each truck once, also during a handoff. Blocks. */
    boolean exportFleet(Fleet gateway) {
        List<State> floors = trucks.stream().map(TruckHistory::getFloor).toList();
        Map<String, Update> rows = new HashMap<>();
        return checkOutcome(CompletableFuture.supplyAsync(
                        () -> {
                            try (Fleet.Export export = gateway.openExport().join()) {
                                for (Optional<ExportPage> page =
                                                export.readPage().join();
                                        page.isPresent();
                                        page = export.readPage().join()) {
                                    page.get()
                                            .getTrucksList()
                                            .forEach(row -> simulation.check(
                                                    rows.put(row.getTruckId(), row) == null,
                                                    "duplicate: an export has %s twice",
                                                    row.getTruckId()));
                                }
                            }
                            for (int index = 0; index < trucks.size(); index++) {
                                checkExportedRow(
                                        trucks.get(index),
                                        floors.get(index),
                                        Optional.ofNullable(rows.get(trucks.get(index).truckId)));
                            }
                            return true;
                        },
                        Runnable::run))
                .join();
    }

    /** The feeds have every applied update, and no version of a truck twice. Blocks. */
    boolean readFeeds(Fleet gateway) {
        List<AppliedUpdate> missing = new ArrayList<>(appliedUpdates);
        long[] endSequences = acknowledgedSequences.clone();
        Set<AppliedUpdate> found = new HashSet<>();
        Set<String> versions = new HashSet<>();
        for (int partition = 0; partition < endSequences.length; partition++) {
            for (long after = 0; after < endSequences[partition]; ) {
                CompletableFuture<ChangesResponse> page = gateway.getChanges(ChangesRequest.newBuilder()
                        .setPartition(partition)
                        .setAfter(after)
                        .build());
                if (!checkOutcome(page.thenApply(_ -> true)).join()) {
                    return false;
                }
                for (Change change : page.join().getChangesList()) {
                    found.add(new AppliedUpdate(partition, change.getSequence(), change.getTruckId()));
                    String version = "version " + change.getVersion() + " of " + change.getTruckId();
                    simulation.check(versions.add(version), "duplicate: the feeds have %s twice", version);
                }
                after = page.join().getThrough();
            }
        }
        missing.removeAll(found);
        simulation.check(missing.isEmpty(), "incomplete feed: it lacks %s", missing);
        return true;
    }

    private static void checkExportedRow(TruckHistory truck, State floor, Optional<Update> row) {
        row.ifPresentOrElse(
                update -> truck.onFound(
                        "an export",
                        floor,
                        update.getPricePerMile(),
                        update.getFieldTimesMs().hasFixes()
                                ? update.getFieldTimesMs().getFixes()
                                : update.getObservedAtMs()),
                () -> truck.onAbsent("an export", floor));
    }

    private void onResult(Write write, UpdateResult result) {
        if (!result.hasError()) {
            write.truck().onAcknowledged(write);
            int partition = result.getPartition();
            acknowledgedSequences[partition] = Math.max(acknowledgedSequences[partition], result.getSequence());
            if (result.getApplied()) {
                appliedUpdates.add(new AppliedUpdate(partition, result.getSequence(), result.getTruckId()));
            }
        } else if (result.getError().getCode().equals(Status.Code.RESOURCE_EXHAUSTED.name())) {
            write.truck().onRefused(write);
        } else {
            simulation.check(
                    result.getError().getCode().equals(Status.Code.UNAVAILABLE.name()),
                    "unexpected error: %s",
                    result.getError().getMessage());
        }
    }

    /** A fault may make a request unavailable, and nothing else. */
    private CompletableFuture<Boolean> checkOutcome(CompletableFuture<Boolean> request) {
        return request.exceptionally(failure -> {
            Status.Code code = Status.fromThrowable(failure).getCode();
            if (code != Status.Code.UNAVAILABLE && code != Status.Code.RESOURCE_EXHAUSTED) {
                simulation.reportViolation("unexpected error: " + failure.getMessage(), failure);
            }
            return false;
        });
    }
}
