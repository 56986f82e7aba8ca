package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.ObjIntConsumer;

/**
 * Holds the trucks that were bound for an unreachable partition, and searches for them together, because a search
 * reaches every node. Used only on the router's thread.
 */
final class SearchQueue {
    private static final Duration SEARCH_DELAY = Duration.ofMillis(50);

    private record WaitingTruck(PendingTruck truck, Status outage) {}

    private final OwnerSearch search;
    private final ScheduledExecutorService executor;
    private final ObjIntConsumer<PendingTruck> ownerListener;
    private final List<WaitingTruck> waitingTrucks = new ArrayList<>();

    SearchQueue(OwnerSearch search, ScheduledExecutorService executor, ObjIntConsumer<PendingTruck> ownerListener) {
        this.search = search;
        this.executor = executor;
        this.ownerListener = ownerListener;
    }

    /** Each truck is passed to the listener with its owner, or fails with UNAVAILABLE. */
    void addTrucks(List<PendingTruck> trucks, int unreachablePartition) {
        Status outage = Leaders.describeOutage(unreachablePartition);
        for (PendingTruck truck : trucks) {
            if (truck.wasSearched) {
                truck.failRemaining(outage);
                continue;
            }
            if (waitingTrucks.isEmpty()) {
                TaskGuard.scheduleTask(executor, SEARCH_DELAY.toNanos(), this::startSearch);
            }
            truck.wasSearched = true;
            waitingTrucks.add(new WaitingTruck(truck, outage));
        }
    }

    private void startSearch() {
        List<WaitingTruck> searched = List.copyOf(waitingTrucks);
        waitingTrucks.clear();
        search.findOwners(
                searched.stream().map(waiting -> waiting.truck().id).toList(),
                owners -> TaskGuard.scheduleTask(executor, 0, () -> onSearchEnded(searched, owners)));
    }

    private void onSearchEnded(List<WaitingTruck> searched, Map<ByteString, Ownership> owners) {
        for (WaitingTruck waiting : searched) {
            Ownership ownership = owners.get(waiting.truck().id);
            if (ownership == null) {
                waiting.truck().failRemaining(waiting.outage());
            } else {
                ownerListener.accept(waiting.truck(), ownership.getOwner());
            }
        }
    }
}
