package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.api.MessageFields;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.bench.simulation.SimulatedQuery;
import com.dellwyn.skyline.bench.workload.FleetGenerator;
import com.dellwyn.skyline.bench.workload.QueryGenerator;
import com.dellwyn.skyline.bench.workload.Variant;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.bench.workload.WorkloadKind;
import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.NearbyTrucks;
import com.dellwyn.skyline.engine.stream.CutChanges;
import com.dellwyn.skyline.engine.stream.StreamId;
import com.dellwyn.skyline.engine.zone.AnswerSink;
import com.dellwyn.skyline.engine.zone.MemoryBudget;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.model.Messages;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Measures one zone of nearby trucks, around the first pickup of a workload with private filters at scale 1.0. Its arguments are
 * workload names. See journal/query-filters.md.
 */
final class FrontierBenchmark implements AnswerSink, Upstream {
    private static final double HALF_TILE_WIDTH = 0.05;
    private static final int BATCHES_PER_SECOND = 10;
    private static final int BATCH_COUNT = 100;

    private final Workload workload;
    private final Area area;
    private final Zone zone;
    private final List<Subscribe> requests;
    private final Map<String, Truck.Builder> trucks = new HashMap<>();
    private final Map<String, Integer> slots = new HashMap<>();
    private final Map<Integer, byte @Nullable []> changes = new LinkedHashMap<>();
    private final Oracle oracle = new Oracle();
    private long changeCount;

    private FrontierBenchmark(WorkloadKind kind) {
        workload = new Workload(kind, 1, 4711).withVariants(Variant.PRIVATE_FILTERS);
        List<Subscribe> all = new QueryGenerator(workload)
                .getQueries().stream().filter(Subscribe::hasExcludeCarriers).toList();
        FacePoint centre = projectPickup(all.getFirst());
        Tile tile = new Tile(
                centre.face(),
                centre.u() - HALF_TILE_WIDTH,
                centre.u() + HALF_TILE_WIDTH,
                centre.v() - HALF_TILE_WIDTH,
                centre.v() + HALF_TILE_WIDTH);
        requests = all.stream()
                .filter(request -> tile.contains(projectPickup(request)))
                .limit(100)
                .toList();
        area = new Area(tile);
        zone = new Zone(
                tile,
                NearbyTrucks.SELECTOR,
                1,
                ZoneAssembler.Settings.DEFAULT,
                this,
                Parallelism.NONE,
                MemoryBudget.UNLIMITED);
    }

    public static void main(String[] arguments) {
        for (String name : arguments) {
            new FrontierBenchmark(WorkloadKind.valueOf(name.toUpperCase(Locale.ROOT))).measureZone();
        }
    }

    private void measureZone() {
        FleetGenerator fleet = new FleetGenerator(workload);
        for (int index = 0; index < fleet.getTruckCount(); index++) {
            applyUpdate(fleet.createFullUpdate(index));
        }
        double loadSeconds = applyChanges();
        List<QueryParameters> queries = requests.stream()
                .map(request -> SimulatedQuery.toParameters(request, true))
                .toList();
        queries.forEach(query -> zone.closeQuery(zone.openQuery(query, this)));
        long memberCount = changeCount;
        double startSeconds = getCpuSeconds();
        double estimatedCores =
                queries.stream().mapToDouble(zone::estimateExtraCores).sum();
        double estimateSeconds = getCpuSeconds() - startSeconds;
        queries.forEach(query -> zone.openQuery(query, this));
        double openSeconds = getCpuSeconds() - startSeconds - estimateSeconds;
        SimulatedQuery verified = new SimulatedQuery(zone, requests.getFirst(), true);
        double steadySeconds = 0;
        for (int batch = -BATCH_COUNT / 2; batch < BATCH_COUNT; batch++) {
            for (int count = 0; count < workload.getUpdatesPerSecond() / BATCHES_PER_SECOND; count++) {
                applyUpdate(fleet.createNextUpdate());
            }
            double seconds = applyChanges();
            steadySeconds += batch < 0 ? 0 : seconds;
        }
        verified.verifyAnswer(oracle);
        System.out.printf(
                "%s: %d trucks loaded in %.2f s, %d queries of %d members, %.1f ms per estimate, %.1f ms per opening, %.3f cores (estimated %.3f)%n",
                workload.kind(),
                slots.size(),
                loadSeconds,
                queries.size(),
                memberCount / queries.size(),
                1e3 * estimateSeconds / queries.size(),
                1e3 * openSeconds / queries.size(),
                steadySeconds * BATCHES_PER_SECOND / BATCH_COUNT,
                estimatedCores);
    }

    /** Follows only the trucks that are near the zone at a full update. */
    private void applyUpdate(Update update) {
        String truckId = update.getTruckId();
        Truck.Builder truck = update.hasCarrierId() ? Truck.newBuilder() : trucks.get(truckId);
        if (truck == null) {
            return;
        }
        byte[] candidate = null;
        if (!update.getRemove()) {
            MessageFields.copyCommonFields(update, truck);
            candidate = Candidate.fromRecord(Messages.toRecord(truck.build()));
        }
        if (candidate != null && NearbyTrucks.mayBeNear(candidate, area)) {
            trucks.put(truckId, truck);
            oracle.putTruck(truck.build());
            changes.put(slots.computeIfAbsent(truckId, _ -> slots.size()), candidate);
        } else if (trucks.remove(truckId) != null) {
            oracle.removeTruck(truckId);
            changes.put(slots.get(truckId), null);
        }
    }

    /** Returns the CPU time in seconds. */
    private double applyChanges() {
        int[] changedSlots =
                changes.keySet().stream().mapToInt(Integer::intValue).toArray();
        var entry = new CutChanges(new long[1], changedSlots, changes.values().toArray(byte[][]::new));
        changes.clear();
        double startSeconds = getCpuSeconds();
        zone.applyChanges(entry);
        return getCpuSeconds() - startSeconds;
    }

    private static FacePoint projectPickup(Subscribe request) {
        return FacePoint.project(SimulatedQuery.toParameters(request).pickup().toDirection());
    }

    private static double getCpuSeconds() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e9;
    }

    @Override
    public void onUpsert(byte[] truck, double probability) {
        changeCount++;
    }

    @Override
    public void onRemoval(byte[] truck) {
        changeCount++;
    }

    @Override
    public void onChangesComplete() {}

    @Override
    public void sendFilters(long subscription, byte[] difference) {}

    @Override
    public void sendInventory(StreamId stream, byte[] inventory) {}

    @Override
    public void resubscribe(StreamId stream) {}
}
