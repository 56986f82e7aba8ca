package com.dellwyn.skyline.server.partition.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.partition.TestUpdates;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.proto.partition.Capture;
import com.dellwyn.skyline.server.proto.partition.CaptureRequest;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.ExportRows;
import com.dellwyn.skyline.server.proto.partition.ExportRowsRequest;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import com.dellwyn.skyline.server.replication.Disk;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ExportCapturesTest {
    private static final int TRUCK_COUNT = 5_000;
    private static final int EXPORT_COUNT = 8;

    /** The rows take about a fifth of this. */
    private static final long HEAP_BYTES = 4 << 20;

    @TempDir
    private Path directory;

    private final PartitionState state = new PartitionState(0);

    @Test
    void captureCopiesNoRows() {
        updateTrucks(0, TRUCK_COUNT);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        // Loads the classes.
        new CapturedPartition(state, CapturedPartition.summarizeState(state)).releaseRows();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        new CapturedPartition(state, CapturedPartition.summarizeState(state)).releaseRows();

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .isLessThan(state.getTrucks().getByteCount() / 10);
    }

    @Test
    void eightExportsKeepTheirRowsWithinTheMemoryLimitWhileAllTrucksChange() {
        SeedRunner.runSeed(1, simulation -> {
            ExportCaptures exports =
                    new ExportCaptures(new SimulatedProcess(simulation, 1), directory, Disk.SYSTEM, HEAP_BYTES);
            updateTrucks(0, TRUCK_COUNT);
            Map<ExportRowsRequest, List<ByteString>> expectedRows = new LinkedHashMap<>();
            for (int exportId = 0; exportId < EXPORT_COUNT; exportId++) {
                expectedRows.keySet().forEach(request -> exports.renewLease(request.getExportId()));
                expectedRows.put(openExport(exports, exportId), copyRows());
                updateAllTrucksGradually(simulation, exports);
            }

            expectedRows.forEach((request, rows) -> {
                assertThat(readAllRows(exports, request)).isEqualTo(rows);
                exports.removeExport(request.getExportId());
            });
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(directory).isEmptyDirectory();
        });
    }

    @Test
    void fullDiskDropsAnExportOnlyOnceItsChangedRowsDoNotFit() {
        Disk fullDisk = new Disk() {
            @Override
            public void write(FileChannel file, ByteBuffer source, long offset) throws IOException {
                throw new IOException("No space left on device");
            }
        };
        SeedRunner.runSeed(1, simulation -> {
            ExportCaptures exports =
                    new ExportCaptures(new SimulatedProcess(simulation, 1), directory, fullDisk, HEAP_BYTES);
            updateTrucks(0, TRUCK_COUNT);
            List<ByteString> expectedRows = copyRows();
            ExportRowsRequest request = openExport(exports, 1);
            updateTrucks(0, 1_000);
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(readAllRows(exports, request)).isEqualTo(expectedRows);

            updateAllTrucksGradually(simulation, exports);

            assertThatThrownBy(() -> exports.getCapture(request)).hasMessageContaining("neither memory nor disk space");
        });
    }

    private void updateAllTrucksGradually(Simulation simulation, ExportCaptures exports) {
        for (int firstIndex = 0; firstIndex < TRUCK_COUNT; firstIndex += 500) {
            updateTrucks(firstIndex, firstIndex + 500);
            simulation.runFor(Duration.ofMillis(300));
            assertThat(exports.getRetainedBytes()).isLessThanOrEqualTo(HEAP_BYTES / 10);
        }
    }

    private ExportRowsRequest openExport(ExportCaptures exports, long exportId) {
        Capture capture = exports.addCapture(
                CaptureRequest.newBuilder().setExportId(exportId).build(),
                new CapturedPartition(state, CapturedPartition.summarizeState(state)));
        return ExportRowsRequest.newBuilder()
                .setExportId(exportId)
                .setSequence(capture.getSequence())
                .build();
    }

    private static List<ByteString> readAllRows(ExportCaptures exports, ExportRowsRequest request) {
        List<ByteString> rows = new ArrayList<>();
        ExportRows page = ExportRows.getDefaultInstance();
        do {
            page = exports.getCapture(request)
                    .readRows(
                            request.toBuilder().setFirstSlot(page.getNextSlot()).build());
            rows.addAll(page.getRowsList());
        } while (page.hasNextSlot());
        return rows;
    }

    private List<ByteString> copyRows() {
        return IntStream.range(0, TRUCK_COUNT)
                .mapToObj(slot -> ByteString.copyFrom(state.getTrucks().getRow(slot)))
                .toList();
    }

    private void updateTrucks(int firstIndex, int endIndex) {
        long sequence = state.getSequence() + 1;
        UpdateBatch.Builder batch = UpdateBatch.newBuilder().setNumber(sequence).setFirstPendingNumber(sequence);
        for (int index = firstIndex; index < endIndex; index++) {
            batch.addOperationsBuilder()
                    .setTruckId(ByteString.copyFromUtf8("T" + index))
                    .setGrant(Grant.newBuilder().setOwnershipNumber(1))
                    .addUpdates(TestUpdates.createStoredTruck(0).toBuilder().setTimeMs(sequence));
        }
        state.apply(
                sequence,
                Command.newBuilder()
                        .setFormatVersion(Formats.VERSION)
                        .setUpdates(UpdateBatches.newBuilder().addBatches(batch))
                        .build());
    }
}
