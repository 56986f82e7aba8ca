package com.dellwyn.skyline.server.coordinator.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.dellwyn.skyline.engine.assembly.ZoneTable;
import com.dellwyn.skyline.engine.stream.ZoneLogEntry;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLogRecord;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * A passive copy of another coordinator's zone: a table of its trucks some seconds ago, and the <em>tail</em> of records
 * since. It evaluates nothing. Thread-safe, and {@link #appendRecord} never waits for the other methods.
 */
public final class Standby {
    /** Covers the time in which a gateway finds an owner silent that still reaches its standby. */
    private static final long TAIL_DURATION_NS = TimeUnit.SECONDS.toNanos(4);

    /** Covers the frames that were on their way to clients when the owner failed. */
    private static final long MIN_REPLAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

    static final long MAX_TAIL_BYTES = 32 << 20;

    /** Until the table is allocated: a candidate with five fixes, and the spare capacity of the table. */
    private static final long BYTES_PER_TRUCK = 280;

    /** A zone needs twice this per truck, so a node could not take over a table with more slots than this allows. */
    private static final long HEAP_BYTES_PER_SLOT = 512;

    private record TailRecord(long number, long timeNs, ZoneLogRecord content) {}

    private final ZoneKey key;
    private final int ownerNodeId;
    private final ZoneTable table;
    private final long maxSlotCount;
    private final Multiset<QuerySpec> tableSpecs = LinkedHashMultiset.create();
    private final Queue<TailRecord> tail = new ConcurrentLinkedQueue<>();
    private final AtomicLong tailBytes = new AtomicLong();
    private final List<Reader> readers = new CopyOnWriteArrayList<>();

    private long receivedCount;
    private long appliedCount;

    /** The number of records up to the end of the checkpoint. */
    private volatile long checkpointRecordCount = Long.MAX_VALUE;

    private volatile int truckCount;
    private volatile long tableBytes;
    private volatile long lastCutNs;

    /** Ages in the tail count from this, because without updates its records have only specs. */
    private volatile long lastRecordNs;

    private volatile long endNs;
    private volatile boolean hasClients;
    private volatile boolean hasEnded;

    /** {@code header} is the first record of a stream, which must also be appended. */
    public Standby(ZoneLogRecord header, long nowNs, long heapBytes) {
        maxSlotCount = heapBytes / HEAP_BYTES_PER_SLOT;
        key = header.getZone();
        ownerNodeId = header.getOwnerNodeId();
        truckCount = header.getTruckCount();
        table = new ZoneTable(truckCount);
        tableBytes = truckCount * BYTES_PER_TRUCK;
        lastCutNs = nowNs;
        lastRecordNs = nowNs;
    }

    public boolean hasCheckpoint() {
        return checkpointRecordCount != Long.MAX_VALUE;
    }

    /** Returns whether the stream is open, and has brought a cut within {@code timeoutNs}. */
    public boolean isAdvancing(long nowNs, long timeoutNs) {
        return !hasEnded && nowNs - lastCutNs < timeoutNs;
    }

    public boolean hasClients() {
        return hasClients;
    }

    /** Must be called by one thread at a time. */
    public void appendRecord(ZoneLogRecord record, long nowNs) {
        tailBytes.addAndGet(record.getSerializedSize());
        tail.add(new TailRecord(receivedCount++, nowNs, record));
        hasClients = record.getHasClients();
        lastRecordNs = nowNs;
        if (record.getCutCount() > 0) {
            lastCutNs = nowNs;
        }
        if (record.getEndsCheckpoint()) {
            checkpointRecordCount = receivedCount;
        }
        readers.forEach(reader -> reader.listener.run());
    }

    /**
     * Returns a reader whose table is at or before each of {@code heldCuts} that the table or the tail has.
     * {@code listener} is called, and must not block, when the reader has more entries or the stream ends.
     */
    public synchronized Reader openReader(Set<List<Long>> heldCuts, Runnable listener) {
        long endNumber = heldCuts.contains(Longs.asList(table.getCut()))
                ? appliedCount
                : tail.stream()
                        .filter(record -> heldCuts.contains(record.content().getCutList()))
                        .mapToLong(record -> record.number() + 1)
                        .findFirst()
                        .orElse(Long.MAX_VALUE);
        applyRecords(record -> (record.number() < endNumber || record.content().getCutCount() == 0)
                && lastRecordNs - record.timeNs() > MIN_REPLAY_NS);
        Reader reader = new Reader(listener);
        readers.add(reader);
        return reader;
    }

    public ZoneKey getKey() {
        return key;
    }

    public int getOwnerNodeId() {
        return ownerNodeId;
    }

    int getTruckCount() {
        return truckCount;
    }

    long getLastCutNs() {
        return lastCutNs;
    }

    boolean hasEnded() {
        return hasEnded;
    }

    boolean hasReaders() {
        return !readers.isEmpty();
    }

    long getTailBytes() {
        return tailBytes.get();
    }

    long estimateBytes() {
        return tableBytes + tailBytes.get();
    }

    /** Valid once the stream has ended. */
    long getEndNs() {
        return endNs;
    }

    void onStreamEnded(long nowNs) {
        endNs = nowNs;
        hasEnded = true;
        readers.forEach(reader -> reader.listener.run());
    }

    /** Moves the records that no client or reader needs from the tail to the table. */
    synchronized void trimTail() {
        applyRecords(record -> lastRecordNs - record.timeNs() > TAIL_DURATION_NS);
    }

    /** Applies the checkpoint, what exceeds the size of the tail, and the expired records that all readers have read. */
    private void applyRecords(Predicate<TailRecord> isExpired) {
        for (TailRecord record = tail.peek(); record != null; record = tail.peek()) {
            boolean isNeeded =
                    !isExpired.test(record) || readers.stream().anyMatch(reader -> reader.nextNumber == appliedCount);
            if (appliedCount >= checkpointRecordCount && isNeeded && tailBytes.get() <= MAX_TAIL_BYTES) {
                break;
            }
            ZoneLogRecord content = record.content();
            if (content.getCutCount() > 0) {
                table.applyEntry(decodeBoundedEntry(content));
                tableBytes = table.countBytes();
            }
            tableSpecs.addAll(content.getAddedSpecsList());
            content.getRemovedSpecsList().forEach(tableSpecs::remove);
            tail.remove();
            tailBytes.addAndGet(-content.getSerializedSize());
            appliedCount++;
        }
        if (appliedCount >= checkpointRecordCount) {
            truckCount = table.getTruckCount();
        }
    }

    private ZoneLogEntry decodeBoundedEntry(ZoneLogRecord record) {
        ZoneLogEntry entry = EntryCodec.decodeEntry(record);
        int slotCount = Math.max(truckCount, Arrays.stream(entry.slots()).max().orElse(0) + 1);
        checkArgument(
                slotCount <= maxSlotCount,
                "the zone log needs %s slots, but the heap allows %s",
                slotCount,
                maxSlotCount);
        return entry;
    }

    /** A position in the log. Used by one thread at a time. */
    public final class Reader {
        private final Runnable listener;
        private long nextNumber = appliedCount;
        private boolean hasReadTable;

        private Reader(Runnable listener) {
            this.listener = listener;
        }

        public Standby getStandby() {
            return Standby.this;
        }

        /** Returns whether records have left the tail unread, after which there are no further entries. */
        public boolean hasGap() {
            synchronized (Standby.this) {
                return hasReadTable && nextNumber < appliedCount;
            }
        }

        /** Returns a copy of the table, which the entries continue. It must be the first read. */
        public ZoneTable readTable() {
            synchronized (Standby.this) {
                hasReadTable = true;
                nextNumber = appliedCount;
                return table.copyTable();
            }
        }

        /** Returns the entries that have not been read. */
        public List<ZoneLogEntry> readEntries() {
            synchronized (Standby.this) {
                List<ZoneLogEntry> entries = new ArrayList<>();
                for (TailRecord record : tail) {
                    if (record.number() == nextNumber) {
                        nextNumber++;
                        if (record.content().getCutCount() > 0) {
                            entries.add(decodeBoundedEntry(record.content()));
                        }
                    }
                }
                return entries;
            }
        }

        /** Returns the specs that were in use at any time since the table's cut. */
        public Set<QuerySpec> listSpecs() {
            synchronized (Standby.this) {
                Set<QuerySpec> specs = new LinkedHashSet<>(tableSpecs.elementSet());
                tail.forEach(record -> specs.addAll(record.content().getAddedSpecsList()));
                return specs;
            }
        }

        public void close() {
            readers.remove(this);
        }
    }
}
