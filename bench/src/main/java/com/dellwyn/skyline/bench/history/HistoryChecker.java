package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.bench.history.History.HoldCall;
import com.dellwyn.skyline.bench.history.History.Read;
import com.dellwyn.skyline.bench.history.History.Write;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Checks a complete history against the guarantees. It uses only what clients can observe. */
public final class HistoryChecker {
    private final History history;
    private final Violations violations;
    private final Feed feed;
    private final FrameCheck frameCheck;

    public HistoryChecker(History history, Feed feed, Violations violations) {
        this.history = history;
        this.violations = violations;
        this.feed = feed;
        feed.indexTrucks();
        frameCheck = new FrameCheck(history, violations);
    }

    /** Returns the histories of the trucks that have a violation. */
    public List<TruckHistory> checkHistory() {
        CompletableFuture<List<TruckHistory>> failedTrucks = CompletableFuture.supplyAsync(this::checkTrucks);
        new AnswerCheck(feed, violations, history.getPartitionCount()).checkAnswers(history);
        history.queries.parallelStream().forEach(frameCheck::checkQuery);
        return failedTrucks.join();
    }

    public long countHandoffs() {
        return feed.countHandoffs();
    }

    private List<TruckHistory> checkTrucks() {
        Map<String, List<Write>> writes = List.copyOf(history.writes).parallelStream()
                .map(write -> Map.entry(write.parseUpdate().getTruckId(), write))
                .toList()
                .stream()
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
        Map<String, List<Read>> reads = history.reads.stream().collect(Collectors.groupingBy(Read::truckId));
        Map<String, List<HoldCall>> holdCalls =
                history.holdCalls.stream().collect(Collectors.groupingBy(HoldCall::truckId));
        Set<String> truckIds = new HashSet<>(feed.getTruckIds());
        truckIds.addAll(writes.keySet());
        truckIds.addAll(reads.keySet());
        long maxExpiredSentNs = history.getTimeNs() - history.positionTtl.toNanos();
        return truckIds.parallelStream()
                .map(truckId -> new TruckHistory(
                        truckId,
                        feed.getEntries(truckId),
                        writes.getOrDefault(truckId, List.of()),
                        reads.getOrDefault(truckId, List.of()),
                        maxExpiredSentNs))
                .filter(truck -> {
                    HoldCheck.checkTruck(truck, holdCalls.getOrDefault(truck.truckId(), List.of()), violations);
                    return !TruckCheck.checkTruck(truck, violations);
                })
                .toList();
    }
}
