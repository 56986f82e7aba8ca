package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.model.LabelSamples;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.proto.ClusterLoad.Lag;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Summarizes the nodes' reports for the gateways' budgets. */
public final class LoadAssessor {
    static final int MAX_EQUIPMENT_NAME_COUNT = 64;
    private static final long EQUIPMENT_RETENTION_MS = TimeUnit.MINUTES.toMillis(10);

    private final Map<String, Long> equipmentSampleTimesMs = new HashMap<>();

    public ClusterLoad assessLoad(ClusterState state, Observation observation) {
        long nowMs = observation.getNowMs();
        equipmentSampleTimesMs.values().removeIf(timeMs -> nowMs - timeMs > EQUIPMENT_RETENTION_MS);
        observation.getLiveReports().stream()
                .flatMap(report -> report.getPartitionLoadsList().stream())
                .flatMap(partitionLoad -> partitionLoad.getSampleEquipmentNamesList().stream())
                .filter(name -> equipmentSampleTimesMs.size() < MAX_EQUIPMENT_NAME_COUNT
                        || equipmentSampleTimesMs.containsKey(name))
                .forEachOrdered(name -> equipmentSampleTimesMs.put(name, nowMs));
        ClusterLoad.Builder load = ClusterLoad.newBuilder()
                .setLag(assessLag(state, observation))
                .addAllEquipmentNames(equipmentSampleTimesMs.keySet());
        addLabelSample(load, observation);
        return MemoryAdmission.applyLimits(load, state, observation).build();
    }

    private static void addLabelSample(ClusterLoad.Builder load, Observation observation) {
        Collection<PartitionLoad> partitions = observation.getLiveReports().stream()
                .flatMap(report -> report.getPartitionLoadsList().stream())
                .collect(Collectors.toMap(
                        PartitionLoad::getPartition, partition -> partition, (first, _) -> first, TreeMap::new))
                .values();
        long truckCount =
                partitions.stream().mapToLong(PartitionLoad::getTruckCount).sum();
        List<ByteString> sample = partitions.stream()
                .flatMap(partition -> partition.getSampleLabelsList().stream()
                        .limit(Math.ceilDiv(
                                LabelSamples.SAMPLE_SIZE * partition.getTruckCount(), Math.max(1, truckCount))))
                .toList();
        load.setTruckCount(truckCount);
        if (!sample.stream().allMatch(LabelSamples.UNLABELLED::equals)) {
            load.addAllSampleLabels(sample);
        }
    }

    private static Lag assessLag(ClusterState state, Observation observation) {
        double lateShare = observation.computeLateCutShare();
        if (lateShare == 0
                || state.getMembersList().stream().anyMatch(member -> observation.isFailingOver(member.getNodeId()))
                || state.getPartitionsList().stream()
                        .anyMatch(group ->
                                observation.findLeader(group.getGroupId()).isEmpty())) {
            return Lag.LAG_NONE;
        }
        return lateShare > 0.5 ? Lag.LAG_MOST_ZONES : Lag.LAG_SOME_ZONES;
    }
}
