package com.dellwyn.skyline.server.partition.export;

import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.RowTable;
import com.dellwyn.skyline.server.partition.state.RowView;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.Capture;
import com.dellwyn.skyline.server.proto.partition.EndedHoldIds;
import com.dellwyn.skyline.server.proto.partition.ExportRows;
import com.dellwyn.skyline.server.proto.partition.ExportRowsRequest;
import com.dellwyn.skyline.server.proto.partition.Handoff;
import com.dellwyn.skyline.server.replication.Disk;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The trucks of one partition, including the absent ones, at one sequence. Thread-safe. */
public final class CapturedPartition {
    private static final Logger LOG = LoggerFactory.getLogger(CapturedPartition.class);
    private static final int PAGE_BYTES = 512 << 10;

    private interface RowReader {
        byte @Nullable [] readRow(int slot) throws IOException;
    }

    private final int slotCount;
    private final Capture summary;
    private final Map<Integer, Integer> targetsByFrozenSlot = new HashMap<>();
    private final Map<Integer, EndedHoldIds> endedHoldsBySlot = new HashMap<>();

    /** Null once the rows are in {@link #spillFile}. Both are null after {@link #releaseRows}. */
    private volatile @Nullable RowView view;

    private @Nullable SpillFile spillFile;

    public CapturedPartition(PartitionState state, Capture summary) {
        this.summary = summary;
        RowTable trucks = state.getTrucks();
        view = trucks.openView();
        slotCount = trucks.getSlotCount();
        for (Handoff handoff : state.getHandoffs().listOutgoing()) {
            handoff.getTruckIdsList().forEach(id -> targetsByFrozenSlot.put(trucks.findSlot(id), handoff.getPeer()));
        }
        // Version 7 could not restore a backup that has them.
        if (state.getFormatVersion() >= VersionRange.VERSION_8) {
            state.getHolds()
                    .copyAllEndedIds()
                    .forEach(ended -> endedHoldsBySlot.put(trucks.findSlot(ended.getTruckId()), ended));
        }
    }

    /** Sets all but the age and the time, which only a leader knows. */
    public static Capture summarizeState(PartitionState state) {
        RowTable trucks = state.getTrucks();
        Capture.Builder capture = Capture.newBuilder()
                .setSequence(state.getSequence())
                .putAllDependencies(state.copyDependencies())
                .setTruckCount(trucks.getTruckCount())
                .setAbsentTruckCount(trucks.getRowCount() - trucks.getTruckCount())
                .setNewestSentAtMs(state.getNewestSendTimeMs())
                .setForgottenTimeMs(state.getDirectory().getForgottenTimeMs())
                .setRestore(state.getRestoreGate().getState());
        for (Handoff handoff : state.getHandoffs().listOutgoing()) {
            int truckCount = (int) handoff.getTruckIdsList().stream()
                    .filter(id -> Rows.isTruck(trucks.getRow(trucks.findSlot(id))))
                    .count();
            if (handoff.getTruckIdsCount() > 0) {
                capture.addFrozen(Capture.FrozenTrucks.newBuilder()
                        .setTarget(handoff.getPeer())
                        .setFreezeSequence(handoff.getFreezeSequence())
                        .setTruckCount(truckCount)
                        .setAbsentTruckCount(handoff.getTruckIdsCount() - truckCount));
            }
        }
        for (Handoff handoff : state.getHandoffs().listIncoming()) {
            capture.putAdoptedFreezeSequences(handoff.getPeer(), handoff.getFreezeSequence());
        }
        return capture.build();
    }

    public Capture getSummary() {
        return summary;
    }

    public synchronized ExportRows readRows(ExportRowsRequest request) {
        RowView currentView = view;
        SpillFile file = spillFile;
        try {
            if (currentView != null) {
                return buildPage(request, currentView.getRows()::getRow);
            }
            if (file == null) {
                throw Tasks.createUnavailable("the export is closed");
            }
            ExportRows page = buildPage(request, file::readRow);
            file.clearCache();
            return page;
        } catch (IOException exception) {
            throw Tasks.createUnavailable("cannot read the temporary file of the export: " + exception);
        }
    }

    long getRetainedBytes() {
        RowView currentView = view;
        return currentView == null ? 0 : currentView.getRetainedBytes();
    }

    /** Moves the rows from the heap to a file in {@code directory}. Blocks, but does not block readers meanwhile. */
    void spillRows(Path directory, Disk disk, NodeRuntime runtime) throws IOException {
        SpillFile file = new SpillFile(directory, disk);
        boolean isInUse = false;
        try {
            for (byte[] block = encodeNextBlock(file); block.length > 0; block = encodeNextBlock(file)) {
                file.appendBlock(block);
                // A node with one core has one carrier for all virtual threads.
                runtime.parkThread(1);
            }
            isInUse = replaceView(file);
        } finally {
            if (!isInUse) {
                file.close();
            }
        }
    }

    synchronized void releaseRows() {
        if (!replaceView(null) && spillFile != null) {
            try {
                spillFile.close();
            } catch (IOException exception) {
                LOG.warn("Cannot close the temporary file of an export", exception);
            }
            spillFile = null;
        }
    }

    private synchronized byte[] encodeNextBlock(SpillFile file) {
        RowView currentView = view;
        return currentView == null ? new byte[0] : file.encodeNextBlock(currentView.getRows());
    }

    /** Returns false if the view was closed before. */
    private synchronized boolean replaceView(@Nullable SpillFile file) {
        RowView currentView = view;
        if (currentView == null) {
            return false;
        }
        currentView.close();
        view = null;
        spillFile = file;
        return true;
    }

    private ExportRows buildPage(ExportRowsRequest request, RowReader reader) throws IOException {
        ExportRows.Builder page = ExportRows.newBuilder();
        int byteCount = 0;
        for (int slot = request.getFirstSlot(); slot < slotCount; slot++) {
            if (byteCount >= PAGE_BYTES) {
                return page.setNextSlot(slot).build();
            }
            byte[] row = reader.readRow(slot);
            Integer target = targetsByFrozenSlot.get(slot);
            if (row != null
                    && (target == null || !request.getExcludedTargetsList().contains(target))) {
                page.addRows(UnsafeByteOperations.unsafeWrap(row));
                byteCount += row.length;
                EndedHoldIds ended = endedHoldsBySlot.get(slot);
                if (ended != null) {
                    page.addEndedHolds(ended);
                    // In the API's form, an id takes about three times as much.
                    byteCount += 3 * ended.getSerializedSize();
                }
            }
        }
        return page.build();
    }
}
