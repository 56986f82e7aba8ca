package com.dellwyn.skyline.server.partition.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.dellwyn.skyline.server.proto.partition.RowList;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Converts between a {@link PartitionState} and snapshot chunks. */
public final class Snapshots {
    private static final int CHUNK_BYTES = 480 << 10;

    /** A copy is encoded without the lock that the group's thread needs. A larger state saves the memory instead. */
    private static final long MAX_COPIED_BYTES = 16 << 20;

    private Snapshots() {}

    /** Returns the heap that the snapshot of a state of {@code rowBytes} takes while it is encoded. */
    public static long estimateEncodingBytes(long rowBytes) {
        // A copy omits the table of ids.
        return Math.max(rowBytes, Math.min(rowBytes, MAX_COPIED_BYTES) * 3 / 2);
    }

    /** Captures the rows. The supplier encodes them later, on any thread, and may be called once. */
    public static Supplier<List<byte[]>> captureState(PartitionState state) {
        SnapshotHeader header = state.createHeader();
        if (state.getTrucks().getByteCount() + state.getPointers().getByteCount() <= MAX_COPIED_BYTES) {
            RowRange trucks = state.getTrucks().copyAll();
            RowRange pointers = state.getPointers().copyAll();
            return () -> encodeState(header, trucks, pointers);
        }
        RowView trucks = state.getTrucks().openView();
        RowView pointers = state.getPointers().openView();
        return () -> {
            try (trucks;
                    pointers) {
                return encodeState(header, trucks.getRows(), pointers.getRows());
            }
        };
    }

    /** Returns the state that {@code chunks} hold in the current format, or throws IllegalArgumentException. */
    public static PartitionState restoreState(int partition, List<byte[]> chunks) {
        return restoreState(partition, chunks, VersionRange.BUILD.max());
    }

    public static PartitionState restoreState(int partition, List<byte[]> chunks, int maxVersion) {
        SnapshotHeader header = parseHeader(partition, chunks, maxVersion);
        Formats.checkRange("format_version", header.getFormatVersion(), Formats.VERSION, maxVersion);
        return restoreState(
                new PartitionState(partition), header, chunks, Formats::checkTruckRows, ByteString::toByteArray);
    }

    public static SnapshotHeader parseHeader(int partition, List<byte[]> chunks, int maxVersion) {
        checkArgument(!chunks.isEmpty(), "snapshot of partition %s has no header", partition);
        SnapshotHeader header = parseChunk(SnapshotHeader.parser(), chunks.getFirst());
        Formats.checkVersion("snapshot", header.getFormatVersion(), maxVersion);
        return header;
    }

    /** Fills and returns the empty {@code state}. The two functions apply to the rows of trucks. */
    public static PartitionState restoreState(
            PartitionState state,
            SnapshotHeader header,
            List<byte[]> chunks,
            Consumer<RowList> checker,
            Function<ByteString, byte[]> decoder) {
        Iterator<byte[]> rowChunks = chunks.listIterator(1);
        BitSet freeSlots = BitSet.valueOf(header.getFreeTruckSlots().toByteArray());
        decodeRows(rowChunks, header.getTruckRowCount(), checker, decoder, freeSlots, state.getTrucks());
        decodeRows(
                rowChunks,
                header.getPointerRowCount(),
                rows -> Formats.checkRows(rows, 0),
                ByteString::toByteArray,
                new BitSet(),
                state.getPointers());
        checkArgument(
                !rowChunks.hasNext(), "snapshot of partition %s has chunks after its last row", state.getPartition());
        state.restoreFrom(header);
        return state;
    }

    private static <T> T parseChunk(Parser<T> parser, byte[] chunk) {
        try {
            return parser.parseFrom(chunk);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException("snapshot chunk of " + chunk.length + " bytes is malformed", exception);
        }
    }

    private static List<byte[]> encodeState(SnapshotHeader header, RowRange trucks, RowRange pointers) {
        List<byte[]> chunks = new ArrayList<>();
        chunks.add(header.toByteArray());
        encodeRows(trucks, chunks);
        encodeRows(pointers, chunks);
        return chunks;
    }

    private static void encodeRows(RowRange range, List<byte[]> chunks) {
        RowList.Builder chunk = RowList.newBuilder();
        int byteCount = 0;
        for (int index = 0; index < range.getSlotCount(); index++) {
            byte[] row = range.getRow(index);
            if (row != null) {
                chunk.addRows(UnsafeByteOperations.unsafeWrap(row))
                        .addOwnershipNumbers(range.getOwnershipNumber(index));
                byteCount += row.length;
            }
            if (byteCount >= CHUNK_BYTES || (byteCount > 0 && index == range.getSlotCount() - 1)) {
                chunks.add(chunk.build().toByteArray());
                chunk.clear();
                byteCount = 0;
            }
        }
    }

    private static void decodeRows(
            Iterator<byte[]> chunks,
            int rowCount,
            Consumer<RowList> checker,
            Function<ByteString, byte[]> decoder,
            BitSet freeSlots,
            RowTable table) {
        int slot = -1;
        while (table.getRowCount() < rowCount && chunks.hasNext()) {
            RowList rows = parseChunk(RowList.parser(), chunks.next());
            checker.accept(rows);
            for (int index = 0; index < rows.getRowsCount(); index++) {
                byte[] row = decoder.apply(rows.getRows(index));
                slot = freeSlots.nextClearBit(slot + 1);
                table.putRow(Rows.getId(row), row, rows.getOwnershipNumbers(index), slot);
            }
        }
        Formats.checkRange("snapshot row count", table.getRowCount(), rowCount, rowCount);
    }
}
