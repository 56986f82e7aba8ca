package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.History.ScheduledWrite;
import com.dellwyn.skyline.bench.history.History.Write;
import com.dellwyn.skyline.bench.history.PackedRecords;
import com.dellwyn.skyline.bench.workload.FleetGenerator;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.UpdateWriter;
import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Sends and records four streams of updates.
 *
 * <ul>
 *   <li>The workload's updates go through the client library. One position in 20 is replaced by that of another truck,
 *       so witnesses and rivals change partition. Their end-to-end delay is measured.
 *   <li>Crossing trucks jump between regions, through random gateways and without retries, so their updates race and
 *       have unknown outcomes. No truck dominates them, so every answer shows a lost or doubled one.
 *   <li>Reordered trucks get removals, bookings and partial updates whose times are out of order, from before they
 *       exist.
 *   <li>Probe trucks stay in one partition each, and time its outages.
 * </ul>
 */
final class WriteLoad {
    /** Only crossing trucks have a price up to this. */
    static final double MAX_CROSSING_PRICE = 0.1;

    static final int CROSSING_TRUCK_COUNT = 100;

    private static final int REORDERED_UPDATES_PER_SECOND = 50;
    private static final int REORDERED_TRUCK_COUNT = 10;
    private static final int MAX_REORDERING_MS = 3_000;
    private static final int JUMP_INTERVAL = 20;
    private static final double MIN_PROBES_PER_SECOND = 100;
    private static final double MIN_PROBES_PER_PARTITION_PER_SECOND = 15;
    private static final double BATCHES_PER_SECOND = 200;
    private static final int RECENT_WRITE_COUNT = 256;
    private static final int PROBE_OFFSET_COUNT = 10_000;

    private final History history;
    private final Gateways gateways;
    private final UpdateWriter writer;
    private final Workload workload;
    private final FleetGenerator generator;
    private final Map<String, Long> lastTimesMs = new ConcurrentHashMap<>();
    private final Map<Integer, Fix> probePositions = new ConcurrentHashMap<>();
    private final Map<Integer, UpdateResult> recentResults = new ConcurrentHashMap<>();
    private final AtomicInteger callCount = new AtomicInteger();
    private final AtomicInteger pendingCount = new AtomicInteger();
    private final List<ByteString> packedFleet = new ArrayList<>();

    WriteLoad(History history, Gateways gateways, SkylineClient client, Workload workload) {
        this.history = history;
        this.gateways = gateways;
        this.workload = workload;
        writer = client.openWriter();
        generator = new FleetGenerator(workload);
    }

    void loadFleet() {
        for (int index = 0; index < generator.getTruckCount(); index++) {
            Update update = generator.createFullUpdate(index);
            packedFleet.add(PackedRecords.packUpdate(update));
            submitUpdate(stampUpdate(update), _ -> {});
        }
        waitForResults();
        history.writes.stream()
                .filter(Write::isApplied)
                .forEach(write -> probePositions.putIfAbsent(
                        write.partition(), write.parseUpdate().getFixes(0)));
    }

    void startStreams(LoadTasks tasks) {
        long startNs = history.getTimeNs();
        SplittableRandom jumpRandom = workload.createRandom(100);
        tasks.repeatTask(BATCHES_PER_SECOND, () -> submitDueUpdates(startNs, jumpRandom));
        SplittableRandom crossingRandom = workload.createRandom(101);
        tasks.repeatTask(CROSSING_TRUCK_COUNT, () -> {
            Update update = createCrossingUpdate(crossingRandom);
            tasks.startCall(() -> sendUpdates(callCount.incrementAndGet(), List.of(update)));
        });
        SplittableRandom reorderingRandom = workload.createRandom(110);
        tasks.repeatTask(
                REORDERED_UPDATES_PER_SECOND,
                () -> submitUpdate(
                        createReorderedUpdate((history.getTimeNs() - startNs) / 1e9, reorderingRandom), _ -> {}));
        double probesPerSecond =
                Math.max(MIN_PROBES_PER_PARTITION_PER_SECOND, MIN_PROBES_PER_SECOND / probePositions.size());
        probePositions.keySet().forEach(partition -> {
            AtomicInteger probeCount = new AtomicInteger();
            tasks.repeatTask(probesPerSecond, () -> {
                int index = probeCount.incrementAndGet();
                String truckId = "probe-%d-%d".formatted(partition, index % gateways.getCount());
                tasks.startCall(() -> sendUpdates(index, List.of(createProbeUpdate(truckId, partition, index))));
            });
        });
    }

    /** Returns a full update in the region of {@code partition}, whose position is unique to {@code index}. */
    Update createProbeUpdate(String truckId, int partition, int index) {
        Fix origin = Objects.requireNonNullElseGet(
                probePositions.get(partition), () -> getInitialPosition(0).getFirst());
        return Update.newBuilder()
                .setTruckId(truckId)
                .setPricePerMile(1_000)
                .setRating(0)
                .setHoursLeft(0)
                .addFixes(Fix.newBuilder()
                        .setLat(origin.getLat() + 1e-7 * (index % PROBE_OFFSET_COUNT))
                        .setLon(origin.getLon() + 1e-7 * Math.floorDiv(index, PROBE_OFFSET_COUNT)))
                .build();
    }

    /** Sends one request without retries, and returns its recorded results. */
    List<UpdateResult> sendUpdates(int gatewayIndex, List<Update> unstamped) {
        List<Update> updates = unstamped.stream().map(this::stampUpdate).toList();
        long sentNs = history.getTimeNs();
        List<UpdateResult> results;
        try {
            results = gateways.createStub(gatewayIndex)
                    .applyUpdates(
                            UpdateRequest.newBuilder().addAllUpdates(updates).build())
                    .getResultsList();
        } catch (StatusRuntimeException e) {
            Error.Builder error = Error.newBuilder()
                    .setCode(e.getStatus().getCode().name())
                    .setMessage(String.valueOf(e.getStatus().getDescription()));
            results = Collections.nCopies(
                    updates.size(), UpdateResult.newBuilder().setError(error).build());
        }
        for (int index = 0; index < updates.size(); index++) {
            recordWrite(updates.get(index), sentNs, results.get(index));
        }
        return results;
    }

    /** Sends {@code update} through the client library, with the position of a random truck. */
    void submitJump(Update update, SplittableRandom random) {
        submitUpdate(
                stampUpdate(update.toBuilder().addAllFixes(drawPosition(random)).build()), _ -> {});
    }

    /** Returns one of the latest acknowledgements. */
    Optional<UpdateResult> drawRecentResult(SplittableRandom random) {
        return Optional.ofNullable(recentResults.get(random.nextInt(RECENT_WRITE_COUNT)));
    }

    /** Returns when every update that went through the client library is recorded. */
    void waitForResults() {
        writer.flush();
        Waits.waitUntil(() -> pendingCount.get() == 0, Duration.ofMinutes(1));
    }

    static String getCrossingTruckId(int index) {
        return "crossing-" + index;
    }

    private void submitDueUpdates(long startNs, SplittableRandom random) {
        double seconds = (history.getTimeNs() - startNs) / 1e9;
        while (generator.getNextUpdateSeconds() <= seconds) {
            long scheduledNs = startNs + (long) (generator.getNextUpdateSeconds() * 1e9);
            Update update = generator.createNextUpdate();
            if (update.getFixesCount() > 0 && random.nextInt(JUMP_INTERVAL) == 0) {
                update = update.toBuilder()
                        .clearFixes()
                        .addAllFixes(drawPosition(random))
                        .build();
            }
            submitUpdate(
                    stampUpdate(update), write -> history.scheduledWrites.add(new ScheduledWrite(scheduledNs, write)));
        }
    }

    private Update createCrossingUpdate(SplittableRandom random) {
        int index = random.nextInt(CROSSING_TRUCK_COUNT);
        return Update.newBuilder()
                .setTruckId(getCrossingTruckId(index))
                .setPricePerMile(MAX_CROSSING_PRICE * (index + 1) / CROSSING_TRUCK_COUNT)
                .setRating(random.nextInt(100) / 100.0)
                .setHoursLeft(index / 100.0)
                .addAllFixes(drawPosition(random))
                .build();
    }

    /** Each second a new truck takes the turn of the oldest. Their prices keep them in most answers. */
    private Update createReorderedUpdate(double seconds, SplittableRandom random) {
        Update.Builder update = Update.newBuilder()
                .setTruckId("reordered-" + ((long) seconds + random.nextInt(REORDERED_TRUCK_COUNT)))
                .setObservedAtMs(System.currentTimeMillis() - random.nextInt(MAX_REORDERING_MS));
        int kind = random.nextInt(8);
        boolean isFull = kind < 2;
        if (isFull || kind == 2) {
            update.setPricePerMile(random.nextInt(200, 400) / 1e3).setRating(random.nextInt(100, 200) / 1e2);
        }
        if (isFull || kind == 3 || kind == 4) {
            update.setHoursLeft(random.nextInt(100) / 1e2).addAllFixes(drawPosition(random));
        }
        return switch (kind) {
            case 5 -> update.setAvailable(random.nextBoolean()).build();
            case 6 -> update.setEquipment(random.nextBoolean() ? "reefer" : "").build();
            case 7 -> update.setRemove(true).build();
            default -> update.build();
        };
    }

    private List<Fix> drawPosition(SplittableRandom random) {
        return getInitialPosition(random.nextInt(packedFleet.size()));
    }

    private List<Fix> getInitialPosition(int truckIndex) {
        return PackedRecords.unpackUpdate(packedFleet.get(truckIndex)).getFixesList();
    }

    private void submitUpdate(Update update, Consumer<Write> listener) {
        long sentNs = history.getTimeNs();
        pendingCount.incrementAndGet();
        var _ = writer.submit(update).thenAccept(result -> {
            listener.accept(recordWrite(update, sentNs, result));
            pendingCount.decrementAndGet();
        });
    }

    private Update stampUpdate(Update update) {
        long timeMs = lastTimesMs.merge(
                update.getTruckId(), System.currentTimeMillis(), (lastMs, nowMs) -> Math.max(lastMs + 1, nowMs));
        return update.toBuilder().setObservedAtMs(timeMs).build();
    }

    private Write recordWrite(Update update, long sentNs, UpdateResult result) {
        var write = new Write(update, sentNs, history.getTimeNs(), result);
        history.writes.add(write);
        if (!result.hasError()) {
            recentResults.put(ThreadLocalRandom.current().nextInt(RECENT_WRITE_COUNT), result);
        }
        return write;
    }
}
