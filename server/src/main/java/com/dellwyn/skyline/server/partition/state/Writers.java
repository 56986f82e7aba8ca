package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.dellwyn.skyline.server.proto.partition.WriterState;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Deduplicates the numbered updates of clients, which have no time to make their retries idempotent. A writer numbers
 * each truck's updates in the order in which it sends them. Its state consists of maxima that hold in every partition,
 * so a handoff merges them into its target's.
 *
 * <p>For each executed update of a remembered writer, the truck's owner has either a number for the truck that is no
 * lower, or a higher floor and the truck in the writer's filter. A handoff therefore needs no other writers.
 *
 * <p>For each executed update of an evicted writer, the owner's watermark is at least its {@code first_sent_at_ms}, and
 * no update up to the watermark is executed. That holds whatever any clock says. For a carrier's writer, that is the higher
 * of the partition's watermark and the one in {@link CarrierWriters}.
 */
public final class Writers {
    private static final long RETENTION_MS = Duration.ofHours(1).toMillis();
    private static final int MAX_WRITER_COUNT = 20_000;

    /** This many writers are admitted even while a node is short of memory. */
    private static final int RESERVED_WRITER_COUNT = 1_000;

    /**
     * Beyond this many numbers, those below a floor are dropped. Beyond this many pending ones, so are all numbers of
     * the writers that are idle for {@link #MIN_RETRY_WINDOW_MS}.
     */
    private static final int MAX_NUMBER_COUNT = 30_000;

    /** A writer with more trucks than this drops the numbers below its floor. */
    private static final int MAX_EXACT_TRUCK_COUNT = 64;

    /**
     * Most handoffs copy a writer that has a filter. Beyond this many of them, they
     * are evicted after {@link #MIN_RETRY_WINDOW_MS}.
     */
    private static final int MAX_IDLE_BULK_WRITER_COUNT = 256;

    /** Beyond this many writers with a filter, such writers are evicted at once. */
    private static final int MAX_BULK_WRITER_COUNT = 2_000;

    /** How far a send time may be ahead of the clock. A client's own wrong time is refused, because it would raise the watermark. */
    private static final long MAX_SEND_TIME_LEAD_MS = Duration.ofHours(12).toMillis();

    private static final int FILTER_BITS_PER_TRUCK = 4;
    private static final long MIN_RETRY_WINDOW_MS = Duration.ofMinutes(1).toMillis();
    private static final long PRUNE_INTERVAL_MS = 2_000;
    private static final int WRITER_BYTES = 264;
    private static final int NUMBER_BYTES = 32;

    private static final class Writer {
        final long id;
        final long carrierHash;

        /** By the hash of a truck's id, the highest executed number. */
        final Long2LongOpenHashMap lastNumbers = new Long2LongOpenHashMap(1);

        /** No update with a lower number is executed any more. */
        long floorNumber;

        /** A Bloom filter of the trucks whose numbers were dropped: the union of their filter masks. */
        long truckFilter;

        long lastUseAgeMs = Long.MIN_VALUE;

        /** The highest {@code first_sent_at_ms} of an executed update, or 0. */
        long newestSentAtMs;

        Writer(long id, long carrierHash) {
            this.id = id;
            this.carrierHash = carrierHash;
        }

        WriterState createState(Map<Long, Long> numbers, long filter, long ageMs) {
            return WriterState.newBuilder()
                    .setWriterId(id)
                    .setCarrierHash(carrierHash)
                    .setFloorNumber(floorNumber)
                    .setIdleMs(ageMs - lastUseAgeMs)
                    .putAllLastNumbers(new TreeMap<>(numbers))
                    .setTruckFilter(filter)
                    .setNewestSentAtMs(newestSentAtMs)
                    .build();
        }

        /** Returns the union of those {@code masks} that {@link #truckFilter} contains. */
        long matchFilter(long[] masks) {
            long filter = 0;
            for (int index = 0; index < masks.length && filter != truckFilter; index++) {
                filter |= (truckFilter & masks[index]) == masks[index] ? masks[index] : 0;
            }
            return filter;
        }

        long countPendingNumbers() {
            return lastNumbers
                    .values()
                    .longStream()
                    .filter(number -> number >= floorNumber)
                    .count();
        }

        void dropNumbersBelowFloor() {
            lastNumbers.long2LongEntrySet().fastForEach(entry -> {
                if (entry.getLongValue() < floorNumber) {
                    truckFilter |= computeFilterMask(entry.getLongKey());
                }
            });
            lastNumbers.values().removeIf((long number) -> number < floorNumber);
        }
    }

    private final Map<Long, Writer> writers = new HashMap<>();
    private final CarrierWriters carriers = new CarrierWriters();
    private int carrierWriterCount;
    private long numberCount;
    private long watermarkMs;

    Writers() {}

    /**
     * Records the update and returns APPLIED if it is to be executed. Otherwise returns SUPERSEDED, FORGOTTEN or
     * SEND_TIME_REFUSED.
     */
    Outcome admitUpdate(ByteString truckId, UpdateId id, long carrierHash, boolean acceptsSendTime, long ageMs) {
        long truckHash = TruckIds.computeHash(truckId);
        if (!acceptsSendTime) {
            Writer known = writers.get(id.getWriterId());
            return known != null && id.getNumber() <= known.lastNumbers.getOrDefault(truckHash, -1)
                    ? Outcome.SUPERSEDED
                    : Outcome.SEND_TIME_REFUSED;
        }
        Writer writer = advanceWriter(id.getWriterId(), carrierHash, id.getFirstPendingNumber(), ageMs);
        if (id.getNumber() < writer.floorNumber) {
            return Outcome.FORGOTTEN;
        }
        if (!raiseNumber(writer, truckHash, id.getNumber())) {
            return Outcome.SUPERSEDED;
        }
        writer.newestSentAtMs = Math.max(writer.newestSentAtMs, id.getFirstSentAtMs());
        return Outcome.APPLIED;
    }

    /** Like {@link #admitUpdate}, but records nothing, and ignores a writer that has executed no update as recent as {@code id}. */
    Outcome checkEarlierAttempts(ByteString truckId, UpdateId id) {
        Writer writer = writers.get(id.getWriterId());
        if (writer == null || id.getFirstSentAtMs() > writer.newestSentAtMs) {
            return Outcome.APPLIED;
        }
        if (id.getNumber() < writer.floorNumber) {
            return Outcome.FORGOTTEN;
        }
        return id.getNumber() <= writer.lastNumbers.getOrDefault(TruckIds.computeHash(truckId), -1)
                ? Outcome.SUPERSEDED
                : Outcome.APPLIED;
    }

    /** Records the truck's updates up to {@code id} as executed, so that an attempt that is still on its way is not. */
    void cancelUpdates(ByteString truckId, UpdateId id, long carrierHash, boolean acceptsSendTime, long ageMs) {
        if (acceptsSendTime) {
            Writer writer = advanceWriter(id.getWriterId(), carrierHash, id.getFirstPendingNumber(), ageMs);
            // Also below the floor, because a handoff copies only the writers that know the truck.
            raiseNumber(writer, TruckIds.computeHash(truckId), id.getNumber());
            writer.newestSentAtMs = Math.max(writer.newestSentAtMs, id.getFirstSentAtMs());
        }
    }

    public boolean acceptsSendTime(long sentAtMs, long nowMs) {
        return sentAtMs > watermarkMs && sentAtMs <= getAcceptedSendTimeMs(nowMs) + MAX_SEND_TIME_LEAD_MS;
    }

    /** The watermark can be ahead of {@code nowMs} after a clock was corrected. */
    public long getAcceptedSendTimeMs(long nowMs) {
        return Math.max(nowMs, watermarkMs + 1);
    }

    public long getWatermarkMs() {
        return watermarkMs;
    }

    long getCarrierWatermarkMs(long carrierHash) {
        return carriers.getWatermarkMs(carrierHash);
    }

    /** Returns a bound on the {@code first_sent_at_ms} of every executed update of the partition's trucks. */
    long getNewestSendTimeMs() {
        return writers.values().stream()
                .mapToLong(writer -> writer.newestSentAtMs)
                .reduce(Math.max(watermarkMs, carriers.getHighestWatermarkMs()), Math::max);
    }

    /** Refuses every attempt that was first sent up to {@code sentAtMs}. */
    public void raiseWatermark(long sentAtMs) {
        watermarkMs = Math.max(watermarkMs, sentAtMs);
    }

    /** Returns whether {@code id} adds a writer beyond {@link #RESERVED_WRITER_COUNT}. Carriers cannot use up the reserve of others. */
    boolean exceedsReserve(UpdateId id, long carrierHash) {
        int writerCount = writers.size() - (carrierHash == CarrierWriters.NO_CARRIER ? carrierWriterCount : 0);
        return writerCount >= RESERVED_WRITER_COUNT && !writers.containsKey(id.getWriterId());
    }

    /** Returns what the next owner of {@code truckIds} needs: the writers that may have updated one of them. */
    public List<WriterState> copyForTrucks(List<ByteString> truckIds, long ageMs) {
        List<WriterState> states = new ArrayList<>();
        if (truckIds.isEmpty()) {
            return states;
        }
        LongSet hashes = computeHashes(truckIds);
        long[] masks = hashes.longStream().map(Writers::computeFilterMask).toArray();
        for (Writer writer : writers.values()) {
            Map<Long, Long> numbers = Maps.filterKeys(writer.lastNumbers, hash -> hashes.contains(hash.longValue()));
            long filter = writer.matchFilter(masks);
            if (filter != 0 || !numbers.isEmpty()) {
                states.add(writer.createState(numbers, filter, ageMs));
            }
        }
        states.addAll(carriers.copyWatermarks(ageMs));
        return states;
    }

    /** Drops the numbers of {@code truckIds}, which another partition has adopted, and the writers left without a truck. */
    void releaseTrucks(List<ByteString> truckIds) {
        if (truckIds.isEmpty()) {
            return;
        }
        LongSet hashes = computeHashes(truckIds);
        numberCount = 0;
        for (Writer writer : writers.values()) {
            writer.lastNumbers.keySet().removeIf((long hash) -> hashes.contains(hash));
            numberCount += writer.lastNumbers.size();
        }
        writers.values().removeIf(writer -> writer.lastNumbers.isEmpty() && writer.truckFilter == 0);
        recountCarrierWriters();
    }

    List<WriterState> copyStates(long ageMs) {
        return Stream.concat(
                        listByPriority().stream()
                                .map(writer -> writer.createState(writer.lastNumbers, writer.truckFilter, ageMs)),
                        carriers.copyWatermarks(ageMs).stream())
                .toList();
    }

    void mergeStates(List<WriterState> states, long ageMs) {
        for (WriterState state : states) {
            if (state.getEvicted()) {
                carriers.raiseWatermark(state.getCarrierHash(), state.getNewestSentAtMs(), ageMs - state.getIdleMs());
                continue;
            }
            Writer writer = advanceWriter(
                    state.getWriterId(), state.getCarrierHash(), state.getFloorNumber(), ageMs - state.getIdleMs());
            writer.truckFilter |= state.getTruckFilter();
            writer.newestSentAtMs = Math.max(writer.newestSentAtMs, state.getNewestSentAtMs());
            state.getLastNumbersMap().forEach((hash, number) -> raiseNumber(writer, hash, number));
        }
    }

    /** Prunes when the age passes a multiple of the interval, which is the same entry on every replica. */
    void pruneIfDue(long previousAgeMs, long ageMs) {
        if (previousAgeMs / PRUNE_INTERVAL_MS == ageMs / PRUNE_INTERVAL_MS) {
            return;
        }
        int writerCount = 0;
        int bulkWriterCount = 0;
        long pendingCount = 0;
        numberCount = 0;
        for (Writer writer : listByPriority()) {
            long idleMs = ageMs - writer.lastUseAgeMs;
            // Only an entry of an earlier format can lack a send time.
            boolean exceedsBulkLimit = writer.truckFilter != 0
                    && writer.newestSentAtMs != 0
                    && ++bulkWriterCount
                            > (idleMs > MIN_RETRY_WINDOW_MS ? MAX_IDLE_BULK_WRITER_COUNT : MAX_BULK_WRITER_COUNT);
            if (exceedsBulkLimit || ++writerCount > MAX_WRITER_COUNT || idleMs > RETENTION_MS) {
                if (writer.carrierHash == CarrierWriters.NO_CARRIER || idleMs > RETENTION_MS) {
                    raiseWatermark(writer.newestSentAtMs);
                } else {
                    carriers.raiseWatermark(writer.carrierHash, writer.newestSentAtMs, writer.lastUseAgeMs);
                }
                writers.remove(writer.id);
                continue;
            }
            Long2LongMap numbers = writer.lastNumbers;
            long writerPendingCount = writer.countPendingNumbers();
            if (idleMs > MIN_RETRY_WINDOW_MS && pendingCount + writerPendingCount > MAX_NUMBER_COUNT) {
                writer.floorNumber = numbers.values().longStream().reduce(writer.floorNumber - 1, Math::max) + 1;
            } else {
                pendingCount += writerPendingCount;
            }
            if (numbers.size() > MAX_EXACT_TRUCK_COUNT || numberCount + numbers.size() > MAX_NUMBER_COUNT) {
                writer.dropNumbersBelowFloor();
            }
            writer.lastNumbers.trim();
            numberCount += numbers.size();
        }
        raiseWatermark(carriers.removeWatermarksBefore(ageMs - RETENTION_MS));
        recountCarrierWriters();
    }

    /** Returns an estimate of the heap usage. */
    public long getByteCount() {
        return (long) writers.size() * WRITER_BYTES + numberCount * NUMBER_BYTES + carriers.getByteCount();
    }

    private void recountCarrierWriters() {
        carrierWriterCount = (int) writers.values().stream()
                .filter(writer -> writer.carrierHash != CarrierWriters.NO_CARRIER)
                .count();
    }

    private Writer advanceWriter(long writerId, long carrierHash, long floorNumber, long useAgeMs) {
        Writer writer = writers.get(writerId);
        if (writer == null) {
            writer = new Writer(writerId, carrierHash);
            writers.put(writerId, writer);
            carrierWriterCount += carrierHash == CarrierWriters.NO_CARRIER ? 0 : 1;
        }
        writer.floorNumber = Math.max(writer.floorNumber, floorNumber);
        writer.lastUseAgeMs = Math.max(writer.lastUseAgeMs, useAgeMs);
        return writer;
    }

    private boolean raiseNumber(Writer writer, long truckHash, long number) {
        long lastNumber = writer.lastNumbers.getOrDefault(truckHash, -1);
        if (number <= lastNumber) {
            return false;
        }
        writer.lastNumbers.put(truckHash, number);
        numberCount += lastNumber < 0 ? 1 : 0;
        return true;
    }

    private static LongSet computeHashes(List<ByteString> truckIds) {
        return LongOpenHashSet.toSet(truckIds.stream().mapToLong(TruckIds::computeHash));
    }

    /** Returns {@link #FILTER_BITS_PER_TRUCK} distinct bits. Part of the stored format. */
    private static long computeFilterMask(long truckHash) {
        int segmentBits = Long.SIZE / FILTER_BITS_PER_TRUCK;
        long mask = 0;
        for (int offset = 0; offset < Long.SIZE; offset += segmentBits) {
            mask |= 1L << (offset + Math.floorMod(truckHash >>> offset, segmentBits));
        }
        return mask;
    }

    /** The limits apply in this order: the writers of no carrier, then each carrier's from the smallest, each the newest first. */
    private List<Writer> listByPriority() {
        Long2LongOpenHashMap byteCounts = new Long2LongOpenHashMap();
        for (Writer writer : writers.values()) {
            byteCounts.addTo(writer.carrierHash, WRITER_BYTES + (long) writer.lastNumbers.size() * NUMBER_BYTES);
        }
        byteCounts.remove(CarrierWriters.NO_CARRIER);
        return writers.values().stream()
                .sorted(Comparator.<Writer>comparingLong(writer -> byteCounts.get(writer.carrierHash))
                        .thenComparingLong(writer -> -writer.lastUseAgeMs)
                        .thenComparingLong(writer -> writer.id))
                .toList();
    }
}
