package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.dellwyn.skyline.server.proto.partition.WriterState;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Deduplicates the numbered updates of clients, which have no time to make their retries idempotent. A writer numbers
 * each truck's updates in the order in which it sends them. Its state consists of maxima that hold in every partition,
 * so a handoff merges them into its target's.
 */
public final class Writers {
    private static final long RETENTION_MS = Duration.ofHours(1).toMillis();
    private static final int MAX_WRITER_COUNT = 20_000;

    /** Beyond this many numbers, the writers that are idle for {@link #MIN_RETRY_WINDOW_MS} keep only their floor. */
    private static final int MAX_NUMBER_COUNT = 30_000;

    private static final long MIN_RETRY_WINDOW_MS = Duration.ofMinutes(1).toMillis();
    private static final long PRUNE_INTERVAL_MS = 2_000;
    private static final int WRITER_BYTES = 256;
    private static final int NUMBER_BYTES = 32;

    private static final class Writer {
        final long id;

        /** By the hash of a truck's id, the highest executed number. */
        final Long2LongOpenHashMap lastNumbers = new Long2LongOpenHashMap(1);

        /** No update with a lower number is executed any more. */
        long floorNumber;

        long lastUseAgeMs = Long.MIN_VALUE;

        Writer(long id) {
            this.id = id;
        }
    }

    private final Map<Long, Writer> writers = new HashMap<>();
    private long numberCount;

    Writers() {}

    /** Records the update and returns APPLIED if it is to be executed. Otherwise returns SUPERSEDED or FORGOTTEN. */
    Outcome admitUpdate(ByteString truckId, UpdateId id, long ageMs) {
        Writer writer = advanceWriter(id.getWriterId(), id.getFirstPendingNumber(), ageMs);
        if (id.getNumber() < writer.floorNumber) {
            return Outcome.FORGOTTEN;
        }
        return raiseNumber(writer, TruckIds.computeHash(truckId), id.getNumber())
                ? Outcome.APPLIED
                : Outcome.SUPERSEDED;
    }

    /** Returns what the next owner of {@code truckIds} needs. */
    public List<WriterState> copyForTrucks(List<ByteString> truckIds, long ageMs) {
        Set<Long> hashes = truckIds.stream().map(TruckIds::computeHash).collect(Collectors.toSet());
        return hashes.isEmpty() ? List.of() : copyStates(hashes::contains, ageMs);
    }

    List<WriterState> copyStates(Predicate<Long> hashFilter, long ageMs) {
        return listNewestFirst().stream()
                .map(writer -> WriterState.newBuilder()
                        .setWriterId(writer.id)
                        .setFloorNumber(writer.floorNumber)
                        .setIdleMs(ageMs - writer.lastUseAgeMs)
                        .putAllLastNumbers(new TreeMap<>(Maps.filterKeys(writer.lastNumbers, hashFilter::test)))
                        .build())
                .filter(state -> state.getFloorNumber() > 0 || state.getLastNumbersCount() > 0)
                .toList();
    }

    void mergeStates(List<WriterState> states, long ageMs) {
        for (WriterState state : states) {
            Writer writer = advanceWriter(state.getWriterId(), state.getFloorNumber(), ageMs - state.getIdleMs());
            state.getLastNumbersMap().forEach((hash, number) -> raiseNumber(writer, hash, number));
        }
    }

    /** Prunes when the age passes a multiple of the interval, which is the same entry on every replica. */
    void pruneIfDue(long previousAgeMs, long ageMs) {
        if (previousAgeMs / PRUNE_INTERVAL_MS == ageMs / PRUNE_INTERVAL_MS) {
            return;
        }
        int writerCount = 0;
        numberCount = 0;
        for (Writer writer : listNewestFirst()) {
            long idleMs = ageMs - writer.lastUseAgeMs;
            if (++writerCount > MAX_WRITER_COUNT || idleMs > RETENTION_MS) {
                writers.remove(writer.id);
                continue;
            }
            Long2LongMap numbers = writer.lastNumbers;
            if (idleMs > MIN_RETRY_WINDOW_MS && numberCount + numbers.size() > MAX_NUMBER_COUNT) {
                writer.floorNumber = numbers.values().longStream().reduce(writer.floorNumber - 1, Math::max) + 1;
            }
            numbers.values().removeIf((long number) -> number < writer.floorNumber);
            writer.lastNumbers.trim();
            numberCount += numbers.size();
        }
    }

    /** Returns an estimate of the heap usage. */
    public long getByteCount() {
        return (long) writers.size() * WRITER_BYTES + numberCount * NUMBER_BYTES;
    }

    private Writer advanceWriter(long writerId, long floorNumber, long useAgeMs) {
        Writer writer = writers.computeIfAbsent(writerId, Writer::new);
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

    private List<Writer> listNewestFirst() {
        return writers.values().stream()
                .sorted(Comparator.<Writer>comparingLong(writer -> -writer.lastUseAgeMs)
                        .thenComparingLong(writer -> writer.id))
                .toList();
    }
}
