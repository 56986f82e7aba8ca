package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of a cluster sent and received, starting with an empty fleet. Times are nanoseconds since this
 * object's creation: a send time is taken before the send, and an end time after the response. Any thread may add.
 * Messages are kept encoded, because parsed ones take up to seven times the heap. The change feeds are in a {@link Feed}.
 */
@SuppressWarnings("ArrayRecordComponent") // Frames share their cuts, and no record is compared.
public final class History {
    /** The error codes which promise that an update was not applied. */
    public static final Set<String> REFUSAL_CODES = Set.of("INVALID_ARGUMENT", "NOT_FOUND", "RESOURCE_EXHAUSTED");

    /** An update, which has {@code observed_at_ms}, and its final result. {@code error} is null if it was acknowledged. */
    public record Write(
            ByteString packedUpdate,
            long sentNs,
            long endNs,
            int partition,
            long sequence,
            boolean isApplied,
            @Nullable Error error) {
        public Write(Update update, long sentNs, long endNs, UpdateResult result) {
            this(
                    PackedRecords.packUpdate(update),
                    sentNs,
                    endNs,
                    result.getPartition(),
                    result.getSequence(),
                    !result.hasError() && result.getApplied(),
                    result.hasError() ? result.getError() : null);
        }

        public Update parseUpdate() {
            return PackedRecords.unpackUpdate(packedUpdate);
        }

        UpdateResult toResult() {
            UpdateResult.Builder result = UpdateResult.newBuilder()
                    .setPartition(partition)
                    .setSequence(sequence)
                    .setApplied(isApplied);
            return (error == null ? result : result.setError(error)).build();
        }

        public boolean isAcknowledged() {
            return error == null;
        }

        public boolean hasErrorCode(String code) {
            return error != null && error.getCode().equals(code);
        }

        /** Returns whether the error code says that the update was not applied. */
        public boolean isRefused() {
            return error != null && REFUSAL_CODES.contains(error.getCode());
        }
    }

    /** An update of an open-loop writer that retries on other gateways, as the client libraries do. */
    public record ScheduledWrite(long scheduledNs, Write write) {}

    /** {@code response} is null if the truck was absent. */
    public record Read(
            String truckId,
            long sentNs,
            long endNs,
            @Nullable GetTruckResponse response) {}

    /** A hold or a release of the id with {@code holdIndex}. {@code result} is null if the outcome is unknown. */
    public record HoldCall(
            String truckId,
            HoldHistory.Kind kind,
            int holdIndex,
            long ttlNs,
            long sentNs,
            long endNs,
            HoldHistory.@Nullable Result result) {}

    /** The {@code stale} flag as the gateway sent it, and as the client delivered it. */
    public enum Staleness {
        FRESH,
        /** The gateway sent {@code stale: false}, but the client library delivered the frame as stale after a wait. */
        DELAYED,
        STALE;

        public static Staleness fromFlag(boolean stale) {
            return stale ? STALE : FRESH;
        }
    }

    /** {@code requestedNs} is the send time of a command that the gateway handled before it sent this frame. */
    public record Frame(long requestedNs, long receivedNs, int revision, long[] cut, Staleness staleness) {
        public Frame(long requestedNs, long receivedNs, int revision, long[] cut, boolean stale) {
            this(requestedNs, receivedNs, revision, cut, Staleness.fromFlag(stale));
        }

        /** Returns the flag as the client delivered it. */
        public boolean isStale() {
            return staleness != Staleness.FRESH;
        }
    }

    /**
     * The frames of a standing query across moves and reconnects, or the one response of a one-shot query.
     *
     * @param disconnectTimesNs when each stream of a standing query ended, in order, and empty for a one-shot query
     */
    public record QueryTrace(
            String name, boolean requiresFreshness, long[] minCut, List<Frame> frames, List<Long> disconnectTimesNs) {}

    /** A standing query needed a reset, or resumed after a disconnect. */
    public record Restart(String queryName, long timeNs, boolean isReset) {}

    /** An answer, to be compared with the oracle. Only a window needs {@code totalCount}. */
    public record Sample(
            String name, long timeNs, Subscribe query, long[] cut, ByteString encodedMembers, int totalCount) {
        public Sample(String name, long timeNs, Subscribe query, long[] cut, List<Member> members, int totalCount) {
            this(
                    name,
                    timeNs,
                    query,
                    cut,
                    SkylineResponse.newBuilder().addAllTrucks(members).build().toByteString(),
                    totalCount);
        }

        public List<Member> parseMembers() {
            try {
                return SkylineResponse.parseFrom(encodedMembers).getTrucksList();
            } catch (InvalidProtocolBufferException e) {
                throw new IllegalStateException("the recorded members of %s are malformed".formatted(name), e);
            }
        }
    }

    /** Each truck is from {@link PackedRecords#packUpdate}. */
    public record Export(long timeNs, long[] cut, List<ByteString> packedTrucks) {}

    public record Interval(long startNs, long endNs) {
        long getOverlapNs(long fromNs, long toNs) {
            return Math.max(0, Math.min(endNs, toNs) - Math.max(startNs, fromNs));
        }
    }

    public final Queue<Write> writes = new ConcurrentLinkedQueue<>();

    /** The writes whose end-to-end delay is measured. They are in {@link #writes} too. */
    public final Queue<ScheduledWrite> scheduledWrites = new ConcurrentLinkedQueue<>();

    public final Queue<Read> reads = new ConcurrentLinkedQueue<>();
    public final Queue<HoldCall> holdCalls = new ConcurrentLinkedQueue<>();
    public final Queue<QueryTrace> queries = new ConcurrentLinkedQueue<>();
    public final Queue<Restart> restarts = new ConcurrentLinkedQueue<>();
    public final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    public final Queue<Export> exports = new ConcurrentLinkedQueue<>();

    /** The periods in which every machine was healthy. */
    public final Queue<Interval> healthyIntervals = new ConcurrentLinkedQueue<>();

    /** The same periods, extended back to when every node had rejoined, even if it was not ready. */
    public final Queue<Interval> rejoinedIntervals = new ConcurrentLinkedQueue<>();

    /** The periods in which the recording process did not run, and so could not receive. */
    public final Queue<Interval> recorderStalls = new ConcurrentLinkedQueue<>();

    /** The periods in which a gateway's process may have been paused, and so could not send. */
    public final Queue<Interval> gatewayPauses = new ConcurrentLinkedQueue<>();

    /** The cluster's {@code policy.position_ttl_seconds}. */
    public volatile Duration positionTtl = Duration.ofDays(1);

    private final int partitionCount;
    private final long originNs = System.nanoTime();

    public History(int partitionCount) {
        this.partitionCount = partitionCount;
    }

    public int getPartitionCount() {
        return partitionCount;
    }

    public long getTimeNs() {
        return System.nanoTime() - originNs;
    }

    public static String formatSeconds(long nanos) {
        return String.format(Locale.ROOT, "%.3f s", nanos / 1e9);
    }

    static long sumOverlapsNs(Collection<Interval> intervals, long fromNs, long toNs) {
        return intervals.stream()
                .mapToLong(interval -> interval.getOverlapNs(fromNs, toNs))
                .sum();
    }

    long getStalledNs(long fromNs, long toNs) {
        return sumOverlapsNs(recorderStalls, fromNs, toNs);
    }
}
