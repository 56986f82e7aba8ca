package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.bench.simulation.SimulatedQuery;
import com.dellwyn.skyline.bench.workload.QueryGenerator;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.server.model.Messages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Per-query forwarding: each partition keeps a {@link LocalSkyline} for each query, and forwards its changes. Only the
 * partitions' work for a sample of fixed pickups is run, so the CPU time is a lower bound.
 */
final class NaiveRun {
    private static final int TICK_MS = 25;

    /** The figures of one interval. The last two are extrapolated from the sample to all queries of the workload. */
    record Result(
            int sampledQueryCount,
            double candidatesPerQuery,
            double extrapolatedCores,
            double extrapolatedShippedPerUpdate) {}

    private final Workload workload;
    private final PartitionedFleet fleet;
    private final List<Subscribe> requests;

    /** By partition, the skyline of each request. */
    private final List<List<LocalSkyline>> skylines = new ArrayList<>();

    private long timeMs;
    private long forwardedCount;

    NaiveRun(Workload workload, int partitionCount, int sampleCount) {
        this.workload = workload;
        fleet = new PartitionedFleet(workload, partitionCount, UnaryOperator.identity());
        requests = new QueryGenerator(workload)
                .getQueries().stream().limit(sampleCount).toList();
        for (int partition = 0; partition < partitionCount; partition++) {
            byte[] @Nullable [] records = fleet.copyRecords(partition);
            skylines.add(requests.stream()
                    .map(request -> new LocalSkyline(
                            SimulatedQuery.toParameters(request).pickup(), records.length))
                    .toList());
            IntArrayList slots = IntArrayList.toList(IntStream.range(0, records.length));
            applyEntry(partition, new PartitionedFleet.Entry(slots, Arrays.asList(records)), new CpuTimer());
        }
    }

    /** Advances the virtual clock. Throws an AssertionError if the forwarded trucks do not give the oracle's answer. */
    Result runSeconds(int seconds) {
        CpuTimer timer = new CpuTimer();
        long firstUpdateCount = fleet.getUpdateCount();
        forwardedCount = 0;
        for (int tick = 0; tick < seconds * 1000 / TICK_MS; tick++) {
            timeMs += TICK_MS;
            List<PartitionedFleet.Entry> entries = fleet.advanceClock(timeMs);
            fleet.trimUndoLog(timeMs);
            for (int partition = 0; partition < entries.size(); partition++) {
                applyEntry(partition, entries.get(partition), timer);
            }
        }
        verifyFirstRequest();
        double factor = (double) workload.getQueryCount() / requests.size();
        long candidateCount = skylines.stream()
                .flatMap(List::stream)
                .mapToLong(skyline -> skyline.getCandidateSlots().size())
                .sum();
        return new Result(
                requests.size(),
                (double) candidateCount / requests.size(),
                factor * timer.drainSeconds() / seconds,
                factor * forwardedCount / (fleet.getUpdateCount() - firstUpdateCount));
    }

    private void applyEntry(int partition, PartitionedFleet.Entry entry, CpuTimer timer) {
        // All queries would share this conversion, so its time must not be extrapolated.
        byte[] @Nullable [] trucks = new byte[entry.slots().size()][];
        Arrays.setAll(trucks, index -> {
            byte[] record = entry.records().get(index);
            return record == null ? null : Candidate.fromRecord(record);
        });
        timer.timeTask(() -> {
            for (LocalSkyline skyline : skylines.get(partition)) {
                for (int index = 0; index < trucks.length; index++) {
                    skyline.putTruck(entry.slots().getInt(index), trucks[index]);
                }
                forwardedCount += skyline.drainChangeCount();
            }
        });
    }

    private void verifyFirstRequest() {
        Oracle coordinator = new Oracle();
        for (int partition = 0; partition < skylines.size(); partition++) {
            byte[] @Nullable [] records = fleet.copyRecords(partition);
            skylines.get(partition)
                    .getFirst()
                    .getCandidateSlots()
                    .forEach((int slot) ->
                            coordinator.putTruck(Messages.toTruck(Objects.requireNonNull(records[slot]))));
        }
        fleet.verifyAnswer(
                requests.getFirst(),
                coordinator.computeAnswer(requests.getFirst()).getMembers());
    }
}
