package com.dellwyn.skyline.server.partition.export;

import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.RowRange;
import com.dellwyn.skyline.server.partition.state.RowTable;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.Capture;
import com.dellwyn.skyline.server.proto.partition.ExportRows;
import com.dellwyn.skyline.server.proto.partition.ExportRowsRequest;
import com.dellwyn.skyline.server.proto.partition.Handoff;
import com.google.protobuf.UnsafeByteOperations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The trucks of one partition, including the absent ones, at one sequence. */
public final class CapturedPartition {
    private static final int PAGE_BYTES = 512 << 10;

    private final RowRange rows;
    private final Capture summary;
    private final Map<Integer, Integer> targetsByFrozenSlot = new HashMap<>();

    public CapturedPartition(PartitionState state) {
        RowTable trucks = state.getTrucks();
        rows = trucks.copyAll();
        Capture.Builder capture = Capture.newBuilder()
                .setSequence(state.getSequence())
                .putAllDependencies(state.copyDependencies())
                .setTruckCount(trucks.getTruckCount())
                .setAbsentTruckCount(trucks.getRowCount() - trucks.getTruckCount());
        for (Handoff handoff : state.getHandoffs().listOutgoing()) {
            List<Integer> frozenSlots =
                    handoff.getTruckIdsList().stream().map(trucks::findSlot).toList();
            int truckCount = (int) frozenSlots.stream()
                    .filter(slot -> Rows.isTruck(trucks.getRow(slot)))
                    .count();
            frozenSlots.forEach(slot -> targetsByFrozenSlot.put(slot, handoff.getPeer()));
            if (!frozenSlots.isEmpty()) {
                capture.addFrozen(Capture.FrozenTrucks.newBuilder()
                        .setTarget(handoff.getPeer())
                        .setFreezeSequence(handoff.getFreezeSequence())
                        .setTruckCount(truckCount)
                        .setAbsentTruckCount(frozenSlots.size() - truckCount));
            }
        }
        for (Handoff handoff : state.getHandoffs().listIncoming()) {
            capture.putAdoptedFreezeSequences(handoff.getPeer(), handoff.getFreezeSequence());
        }
        summary = capture.build();
    }

    public Capture getSummary() {
        return summary;
    }

    public ExportRows readRows(ExportRowsRequest request) {
        ExportRows.Builder page = ExportRows.newBuilder();
        int byteCount = 0;
        for (int slot = request.getFirstSlot(); slot < rows.getSlotCount(); slot++) {
            if (byteCount >= PAGE_BYTES) {
                return page.setNextSlot(slot).build();
            }
            byte[] row = rows.getRow(slot);
            Integer target = targetsByFrozenSlot.get(slot);
            if (row != null
                    && (target == null || !request.getExcludedTargetsList().contains(target))) {
                page.addRows(UnsafeByteOperations.unsafeWrap(row));
                byteCount += row.length;
            }
        }
        return page.build();
    }
}
