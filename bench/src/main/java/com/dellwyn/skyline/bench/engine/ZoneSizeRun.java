package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.zone.Zone;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.UnaryOperator;

/** Counts what zones hold once they are loaded. Only a sample of them is loaded, so that a large fleet fits. */
final class ZoneSizeRun {
    record Result(double meanCandidateCount, int maxCandidateCount, double meanFilterCount, int maxFilterCount) {}

    private ZoneSizeRun() {}

    static Result measureZones(Workload workload, SteadyRun.Settings settings, int sampleCount) {
        PartitionedFleet fleet = new PartitionedFleet(workload, settings.partitionCount(), UnaryOperator.identity());
        EngineCluster cluster =
                new EngineCluster(fleet, settings.zoneCount(), sampleCount, settings.reserveDepth(), new CpuTimer());
        // The first snapshots precede the filters, so the partitions apply those in one more tick.
        cluster.tickPartitions(0, fleet.advanceClock(0), new CpuTimer());
        cluster.tickZones(new CpuTimer(), new CpuTimer());
        List<ZoneAssembler> assemblers =
                cluster.getZones().stream().map(Zone::getAssembler).toList();
        IntSummaryStatistics candidates =
                assemblers.stream().mapToInt(ZoneAssembler::getCandidateCount).summaryStatistics();
        IntSummaryStatistics filters =
                assemblers.stream().mapToInt(ZoneAssembler::getFilterCount).summaryStatistics();
        return new Result(candidates.getAverage(), candidates.getMax(), filters.getAverage(), filters.getMax());
    }
}
