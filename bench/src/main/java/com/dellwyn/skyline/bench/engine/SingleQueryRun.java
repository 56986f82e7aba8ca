package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.bench.simulation.SimulatedQuery;
import com.dellwyn.skyline.bench.workload.QueryGenerator;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.AnswerSink;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.engine.zone.Zone;
import java.io.IOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Times first answers over single-fix trucks, for which the answer is the classical skyline in four dimensions. The
 * zones are loaded beforehand, without feedback and without knowledge of any pickup.
 */
final class SingleQueryRun {
    private static final int WARMUP_QUERY_COUNT = 1_000;
    private static final int TIMED_QUERY_COUNT = 200;

    /**
     * @param indexSeconds the CPU time of all threads to load the partitions and zones
     * @param indexMb their heap, which includes their copies of the trucks
     */
    record Result(
            int truckCount, double indexSeconds, double indexMb, double medianMs, double maxMs, List<Sample> samples) {}

    /** A timed query whose answer was verified. */
    record Sample(String queryId, double cpuMs, int memberCount) {}

    private record TimedAnswer(Subscribe request, double cpuMs, List<String> members) {}

    private SingleQueryRun() {}

    /**
     * Verifies the first {@code sampleCount} timed queries, and exports them unless {@code outputDirectory} is null.
     */
    static Result measureQueries(
            Workload workload, int partitionCount, int zoneCount, int sampleCount, @Nullable Path outputDirectory)
            throws IOException {
        PartitionedFleet fleet = new PartitionedFleet(
                workload,
                partitionCount,
                update -> update.toBuilder()
                        .clearFixes()
                        .addFixes(update.getFixes(0))
                        .build());
        long firstHeapBytes = measureHeapBytes();
        CpuTimer indexTimer = new CpuTimer();
        EngineCluster cluster = new EngineCluster(fleet, zoneCount, 0, indexTimer);
        double indexMb = (measureHeapBytes() - firstHeapBytes) / 1e6;

        QueryGenerator generator = new QueryGenerator(workload);
        for (int count = 0; count < WARMUP_QUERY_COUNT; count++) {
            timeQuery(cluster, generator.createQuery());
        }
        List<TimedAnswer> answers = IntStream.range(0, TIMED_QUERY_COUNT)
                .mapToObj(_ -> timeQuery(cluster, generator.createQuery()))
                .toList();
        List<Sample> samples = new ArrayList<>();
        for (TimedAnswer answer : answers.stream().limit(sampleCount).toList()) {
            Map<String, Double> members = new HashMap<>();
            answer.members().forEach(truckId -> members.put(truckId, 1.0));
            fleet.verifyAnswer(answer.request(), members);
            samples.add(new Sample(answer.request().getQueryId(), answer.cpuMs(), members.size()));
            if (outputDirectory != null) {
                exportQuery(fleet, answer, outputDirectory);
            }
        }
        double[] timesMs =
                answers.stream().mapToDouble(TimedAnswer::cpuMs).sorted().toArray();
        return new Result(
                fleet.getTruckCount(),
                indexTimer.drainSeconds(),
                indexMb,
                timesMs[timesMs.length / 2],
                timesMs[timesMs.length - 1],
                samples);
    }

    private static TimedAnswer timeQuery(EngineCluster cluster, Subscribe request) {
        List<String> members = new ArrayList<>();
        CpuTimer timer = new CpuTimer();
        timer.timeTask(() -> {
            QueryParameters parameters = SimulatedQuery.toParameters(request);
            Zone zone = cluster.findZone(parameters.pickup());
            zone.closeQuery(zone.openQuery(parameters, new MemberCollector(members)));
        });
        return new TimedAnswer(request, 1e3 * timer.drainSeconds(), members);
    }

    /** Writes one row of four costs in [0, 1] per truck, and the zero-based row numbers of the members. */
    private static void exportQuery(PartitionedFleet fleet, TimedAnswer answer, Path directory) throws IOException {
        Point pickup = SimulatedQuery.toParameters(answer.request()).pickup();
        double[][] columns = new double[Criteria.COUNT + 1][fleet.getTruckCount()];
        for (int truck = 0; truck < fleet.getTruckCount(); truck++) {
            byte[] record = fleet.getRecord(truck);
            for (int criterion = 0; criterion < Criteria.COUNT; criterion++) {
                columns[criterion][truck] = Criteria.getCost(TruckRecord.getCriteria(record), criterion);
            }
            columns[Criteria.COUNT][truck] = Candidate.computeExpectedMiles(Candidate.fromRecord(record), pickup);
        }
        for (double[] column : columns) {
            var range = Arrays.stream(column).summaryStatistics();
            Arrays.setAll(column, truck -> (column[truck] - range.getMin()) / (range.getMax() - range.getMin()));
        }
        Files.createDirectories(directory);
        String queryId = answer.request().getQueryId();
        try (Writer writer = Files.newBufferedWriter(directory.resolve(queryId + ".points.csv"))) {
            for (int truck = 0; truck < fleet.getTruckCount(); truck++) {
                for (int column = 0; column < columns.length; column++) {
                    writer.write(Float.toString((float) columns[column][truck]));
                    writer.write(column == Criteria.COUNT ? '\n' : ',');
                }
            }
        }
        Files.write(
                directory.resolve(queryId + ".members.txt"),
                answer.members().stream()
                        .map(truckId -> Integer.toString(PartitionedFleet.parseTruckIndex(truckId)))
                        .toList());
    }

    private static long measureHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private record MemberCollector(List<String> members) implements AnswerSink {
        @Override
        public void onUpsert(byte[] truck, double probability) {
            members.add(TruckRecord.getId(truck));
        }

        @Override
        public void onRemoval(byte[] truck) {
            throw new AssertionError("a first answer removes truck " + TruckRecord.getId(truck));
        }

        @Override
        public void onChangesComplete() {}
    }
}
