package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.dellwyn.skyline.server.proto.partition.WriterState;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Separates each carrier's {@link Writers} from all others, since format 8. A carrier has its own writer ids, and a watermark
 * of its own, which the early eviction of its writers raises instead of the partition's.
 */
final class CarrierWriters {
    /** The carrier hash of a writer that may update any truck. */
    static final long NO_CARRIER = 0;

    private static final int WATERMARK_BYTES = 96;

    /** {@code lastUseAgeMs} is that of the newest evicted writer. */
    private record Watermark(long sentAtMs, long lastUseAgeMs) {}

    private final Map<Long, Watermark> watermarksByCarrier = new TreeMap<>();

    /** Part of the stored format, like {@link #scopeId}. */
    static long hashCarrier(String carrierId) {
        return Hashing.sha256().hashString(carrierId, StandardCharsets.UTF_8).asLong() | 1;
    }

    /** The hash is cryptographic, so that no carrier can construct the id of another writer. */
    static UpdateId scopeId(UpdateId id, long carrierHash) {
        if (carrierHash == NO_CARRIER) {
            return id;
        }
        return id.toBuilder()
                .setWriterId(Hashing.sha256()
                        .newHasher()
                        .putLong(carrierHash)
                        .putLong(id.getWriterId())
                        .hash()
                        .asLong())
                .build();
    }

    long getWatermarkMs(long carrierHash) {
        Watermark watermark = watermarksByCarrier.get(carrierHash);
        return watermark == null ? Long.MIN_VALUE : watermark.sentAtMs();
    }

    long getHighestWatermarkMs() {
        return watermarksByCarrier.values().stream()
                .mapToLong(Watermark::sentAtMs)
                .reduce(Long.MIN_VALUE, Math::max);
    }

    void raiseWatermark(long carrierHash, long sentAtMs, long lastUseAgeMs) {
        watermarksByCarrier.merge(
                carrierHash,
                new Watermark(sentAtMs, lastUseAgeMs),
                (stored, _) -> new Watermark(
                        Math.max(stored.sentAtMs(), sentAtMs), Math.max(stored.lastUseAgeMs(), lastUseAgeMs)));
    }

    /** Removes the watermarks of writers last used before {@code ageMs}, and returns a bound on them for the partition's. */
    long removeWatermarksBefore(long ageMs) {
        long highestMs = watermarksByCarrier.values().stream()
                .filter(watermark -> watermark.lastUseAgeMs() < ageMs)
                .mapToLong(Watermark::sentAtMs)
                .reduce(Long.MIN_VALUE, Math::max);
        watermarksByCarrier.values().removeIf(watermark -> watermark.lastUseAgeMs() < ageMs);
        return highestMs;
    }

    List<WriterState> copyWatermarks(long ageMs) {
        return watermarksByCarrier.entrySet().stream()
                .map(entry -> WriterState.newBuilder()
                        .setCarrierHash(entry.getKey())
                        .setEvicted(true)
                        .setNewestSentAtMs(entry.getValue().sentAtMs())
                        .setIdleMs(ageMs - entry.getValue().lastUseAgeMs())
                        .build())
                .toList();
    }

    long getByteCount() {
        return (long) watermarksByCarrier.size() * WATERMARK_BYTES;
    }
}
