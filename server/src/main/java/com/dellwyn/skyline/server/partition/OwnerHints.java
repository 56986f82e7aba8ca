package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.partition.state.RowRange;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.router.OwnerCache;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Tells gateways which trucks the node's leaders own, so that their updates need no redirect. Each stream of batches gets one
 * pass over the rows of each partition, and the trucks that arrive later. Both are paced by the stream's operations, so a
 * gateway with few updates gets few hints. Thread-safe. See journal/update-routing.md.
 */
final class OwnerHints {
    /** A gateway gets this many hints per operation, so it knows every owner after updates for 1/32 of the fleet. */
    private static final int HINTS_PER_OPERATION = 32;

    /** Bounds the time for which one batch occupies the groups' thread. */
    private static final int MAX_PAGE_SLOT_COUNT = 4_096;

    private static final int ARRIVAL_CAPACITY = 1 << 16;
    private static final int PASS_FINISHED = -1;

    /** A ring of the latest trucks that were created or adopted. */
    private final long[] arrivals = new long[ARRIVAL_CAPACITY];

    private long arrivalCount;

    synchronized void addArrival(ByteString truckId, int partition) {
        arrivals[(int) (arrivalCount++ % ARRIVAL_CAPACITY)] =
                OwnerCache.createHint(TruckIds.computeHash(truckId), partition);
    }

    /** {@code sink} gets the hints for one gateway, and must not block. */
    synchronized Cursor openCursor(Consumer<long[]> sink) {
        return new Cursor(sink, arrivalCount);
    }

    /** What one gateway has been told. */
    final class Cursor {
        private final Consumer<long[]> sink;
        private final Int2IntMap nextSlots = new Int2IntOpenHashMap();
        private long nextArrival;

        private Cursor(Consumer<long[]> sink, long nextArrival) {
            this.sink = sink;
            this.nextArrival = nextArrival;
        }

        /** Sends the hints that are due after a batch of {@code operationCount} operations for {@code hosted}. */
        void sendHints(HostedPartition hosted, int operationCount) {
            int maxCount = Math.min(HINTS_PER_OPERATION * operationCount, MAX_PAGE_SLOT_COUNT);
            long[] arrived = takeArrivals(maxCount);
            if (arrived.length > 0) {
                sink.accept(arrived);
            }
            int partition = hosted.getPartition();
            int firstSlot = takeSlots(partition, maxCount);
            if (firstSlot != PASS_FINISHED) {
                var _ = hosted.readLocal(state -> state.getTrucks().copyRange(firstSlot, maxCount))
                        .thenAccept(rows -> sendPage(partition, rows, maxCount));
            }
        }

        private long[] takeArrivals(int maxCount) {
            synchronized (OwnerHints.this) {
                if (arrivalCount - nextArrival > ARRIVAL_CAPACITY) {
                    nextArrival = arrivalCount;
                    nextSlots.clear();
                }
                long[] hints = new long[(int) Math.min(arrivalCount - nextArrival, maxCount)];
                Arrays.setAll(hints, index -> arrivals[(int) ((nextArrival + index) % ARRIVAL_CAPACITY)]);
                nextArrival += hints.length;
                return hints;
            }
        }

        private int takeSlots(int partition, int slotCount) {
            synchronized (OwnerHints.this) {
                int firstSlot = nextSlots.get(partition);
                if (firstSlot != PASS_FINISHED) {
                    nextSlots.put(partition, firstSlot + slotCount);
                }
                return firstSlot;
            }
        }

        private void sendPage(int partition, RowRange rows, int requestedSlotCount) {
            if (rows.getSlotCount() < requestedSlotCount) {
                synchronized (OwnerHints.this) {
                    nextSlots.put(partition, PASS_FINISHED);
                }
            }
            sink.accept(IntStream.range(0, rows.getSlotCount())
                    .mapToObj(rows::getRow)
                    .filter(Objects::nonNull)
                    .mapToLong(row -> OwnerCache.createHint(TruckIds.computeHash(Rows.getId(row)), partition))
                    .toArray());
        }
    }
}
