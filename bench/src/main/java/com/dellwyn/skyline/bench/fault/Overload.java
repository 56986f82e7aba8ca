package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.history.Promise;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Sends one gateway far more updates at once than it can queue. The history checker verifies every result. */
final class Overload {
    private static final int REQUEST_COUNT = 100;
    private static final int UPDATES_PER_REQUEST = 10_000;
    private static final String SUCCESS_CODE = "OK";
    private static final String REFUSAL_CODE = Status.Code.RESOURCE_EXHAUSTED.name();

    private Overload() {}

    /** Returns the number of results by code, as text. */
    static String floodGateway(RecordedLoad load, int gatewayIndex) {
        int firstIndex = load.history.writes.size() / UPDATES_PER_REQUEST;
        List<List<Update>> requests = IntStream.range(firstIndex, firstIndex + REQUEST_COUNT)
                .mapToObj(request -> IntStream.range(0, UPDATES_PER_REQUEST)
                        .mapToObj(truck -> load.writes.createProbeUpdate(
                                "flood-" + truck, truck % load.history.getPartitionCount(), request + truck))
                        .toList())
                .toList();
        long startNs = load.history.getTimeNs();
        Map<String, Integer> counts = new ConcurrentHashMap<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            requests.forEach(updates -> executor.execute(() -> load.writes
                    .sendUpdates(gatewayIndex, updates)
                    .forEach(result -> counts.merge(
                            result.hasError() ? result.getError().getCode() : SUCCESS_CODE, 1, Integer::sum))));
        }
        long[] refusalsMs = load.history.writes.stream()
                .filter(write -> write.sentNs() >= startNs && write.hasErrorCode(REFUSAL_CODE))
                .mapToLong(write -> TimeUnit.NANOSECONDS.toMillis(write.endNs() - write.sentNs()))
                .sorted()
                .toArray();
        if (!counts.keySet().equals(Set.of(SUCCESS_CODE, REFUSAL_CODE))) {
            load.violations.addViolation(
                    Promise.API_RULES,
                    load.history.getTimeNs(),
                    "an overload gave %s; expected both %s and %s, and nothing else"
                            .formatted(counts, SUCCESS_CODE, REFUSAL_CODE));
        }
        return "results " + new TreeMap<>(counts)
                + (refusalsMs.length == 0
                        ? ""
                        : ", refused after %d ms at the median and %d ms at most"
                                .formatted(refusalsMs[refusalsMs.length / 2], refusalsMs[refusalsMs.length - 1]));
    }
}
