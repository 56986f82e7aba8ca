package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of a cluster sent and received, starting with an empty fleet. Times are nanoseconds since this
 * object's creation: a send time is taken before the send, and an end time after the response. Any thread may add.
 * Updates and feed pages are kept encoded, because parsed messages take about three times the heap.
 */
@SuppressWarnings("ArrayRecordComponent") // Frames share their cuts, and no record is compared.
public final class History {
    /** The error codes which promise that an update was not applied. */
    public static final Set<String> REFUSAL_CODES = Set.of("INVALID_ARGUMENT", "NOT_FOUND", "RESOURCE_EXHAUSTED");

    /** An update, which has {@code observed_at_ms}, and its final result. */
    public record Write(ByteString encodedUpdate, long sentNs, long endNs, UpdateResult result) {
        public Write(Update update, long sentNs, long endNs, UpdateResult result) {
            this(update.toByteString(), sentNs, endNs, result);
        }

        public Update parseUpdate() {
            return parseMessage(Update.parser(), encodedUpdate);
        }

        public boolean isAcknowledged() {
            return !result.hasError();
        }

        public boolean isApplied() {
            return isAcknowledged() && result.getApplied();
        }

        /** Returns whether the error code says that the update was not applied. */
        public boolean isRefused() {
            return REFUSAL_CODES.contains(result.getError().getCode());
        }
    }

    /** {@code response} is null if the truck was absent. */
    public record Read(
            String truckId,
            long sentNs,
            long endNs,
            @Nullable GetTruckResponse response) {}

    /** {@code requestedNs} is the send time of a command that the gateway handled before it sent this frame. */
    public record Frame(long requestedNs, long receivedNs, int revision, long[] cut, boolean stale) {}

    /** The frames of a standing query across moves and reconnects, or the one response of a one-shot query. */
    public record QueryTrace(String name, boolean requiresFreshness, long[] minCut, List<Frame> frames) {}

    /** A whole answer, to be compared with the oracle. */
    public record Sample(String name, long timeNs, Subscribe query, long[] cut, List<Member> members) {}

    public record Export(long timeNs, long[] cut, List<Update> trucks) {}

    public record FeedPage(long timeNs, int partition, long after, ByteString encodedResponse) {
        public FeedPage(long timeNs, int partition, long after, ChangesResponse response) {
            this(timeNs, partition, after, response.toByteString());
        }

        ChangesResponse parseResponse() {
            return parseMessage(ChangesResponse.parser(), encodedResponse);
        }
    }

    public record Interval(long startNs, long endNs) {
        long getOverlapNs(long fromNs, long toNs) {
            return Math.max(0, Math.min(endNs, toNs) - Math.max(startNs, fromNs));
        }
    }

    public final Queue<Write> writes = new ConcurrentLinkedQueue<>();
    public final Queue<Read> reads = new ConcurrentLinkedQueue<>();
    public final Queue<QueryTrace> queries = new ConcurrentLinkedQueue<>();
    public final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    public final Queue<Export> exports = new ConcurrentLinkedQueue<>();
    public final Queue<FeedPage> feedPages = new ConcurrentLinkedQueue<>();

    /** The periods in which every machine was healthy. */
    public final Queue<Interval> healthyIntervals = new ConcurrentLinkedQueue<>();

    /** The same periods, extended back to when every node had rejoined, even if it was not ready. */
    public final Queue<Interval> rejoinedIntervals = new ConcurrentLinkedQueue<>();

    /** The periods in which the recording process did not run, and so could not receive. */
    public final Queue<Interval> recorderStalls = new ConcurrentLinkedQueue<>();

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

    static <M> M parseMessage(Parser<M> parser, ByteString encoded) {
        try {
            return parser.parseFrom(encoded);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a recorded message of %d bytes is malformed".formatted(encoded.size()), e);
        }
    }

    long getStalledNs(long fromNs, long toNs) {
        return recorderStalls.stream()
                .mapToLong(stall -> stall.getOverlapNs(fromNs, toNs))
                .sum();
    }
}
