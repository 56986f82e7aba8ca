package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.api.WatchFrame;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.client.SkylineClient;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A watch stream that can stop reading. What it receives until it has caught up again is what the cluster kept for it,
 * which must be far less than an equal stream received meanwhile.
 */
final class SlowClient extends ClientCall.Listener<WatchFrame> {
    private static final int QUERY_COUNT = 200;
    private static final long WARMUP_MS = 5_000;
    private static final long STALL_MS = 30_000;
    private static final int MIN_CONFLATION_FACTOR = 4;
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(60);

    private final ClientCall<WatchCommand, WatchFrame> call;
    private final AtomicLong byteCount = new AtomicLong();
    private volatile long[] cut = {};
    private volatile long[] stopCut = {Long.MAX_VALUE};
    private volatile boolean isStopped;
    private volatile @Nullable Status endStatus;

    private SlowClient(Channel channel) {
        call = channel.newCall(SkylineGrpc.getWatchMethod(), CallOptions.DEFAULT);
    }

    /** Returns the two byte counts, as text. */
    static String stallStream(RecordedLoad load, int gatewayIndex) {
        var slow = new SlowClient(load.gateways.getChannel(gatewayIndex));
        var fast = new SlowClient(load.gateways.getChannel(gatewayIndex));
        slow.subscribeQueries();
        fast.subscribeQueries();
        Waits.sleepMs(WARMUP_MS);
        slow.stopCut = new long[0];
        fast.byteCount.set(0);
        Waits.sleepMs(STALL_MS);
        long streamedBytes = fast.byteCount.get();
        slow.byteCount.set(0);
        slow.stopCut = fast.cut;
        slow.isStopped = false;
        slow.call.request(1);
        boolean hasCaughtUp = Waits.waitUntil(() -> slow.isStopped || slow.endStatus != null, CATCH_UP_TIMEOUT);
        String description = "a stalled stream had a backlog of %d bytes, of %d streamed; its end status is %s"
                .formatted(slow.byteCount.get(), streamedBytes, slow.endStatus);
        if (!hasCaughtUp || slow.byteCount.get() * MIN_CONFLATION_FACTOR >= streamedBytes) {
            load.violations.addViolation(Promise.API_RULES, load.history.getTimeNs(), description);
        }
        slow.call.cancel("the fault has ended", null);
        fast.call.cancel("the fault has ended", null);
        return description;
    }

    @Override
    public void onMessage(WatchFrame frame) {
        byteCount.addAndGet(frame.getSerializedSize());
        cut = Cuts.toArray(frame.getCutList());
        if (Cuts.includesCut(cut, stopCut)) {
            isStopped = true;
        } else {
            call.request(1);
        }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        endStatus = status;
    }

    /** The answers hold only the crossing trucks, so they are small and change fast. */
    private void subscribeQueries() {
        call.start(this, new Metadata());
        for (int index = 0; index < QUERY_COUNT; index++) {
            call.sendMessage(WatchCommand.newBuilder()
                    .setSubscribe(Subscribe.newBuilder()
                            .setQueryId("slow-" + index)
                            .setPickup(SkylineClient.createPickup(40, -90 + index / 1e3))
                            .setThreshold(0.5)
                            .setMaxPricePerMile(WriteLoad.MAX_CROSSING_PRICE)
                            .setIncludeDetails(true))
                    .build());
        }
        call.request(1);
    }
}
