package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Unsubscribe;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.api.WatchFrame;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.History.Frame;
import com.dellwyn.skyline.bench.history.History.QueryTrace;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.bench.measure.Cuts;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Standing queries that stay with one gateway, on a stream that proves when each frame was sent. A marker is an
 * unsubscribe of an unknown query whose id holds its send time. The gateway answers it with an error frame, so every
 * frame behind that one was sent after that time, however long it then took to arrive.
 */
final class MarkedWatch {
    private static final double MARKERS_PER_SECOND = 20;
    private static final String MARKER_PREFIX = "marker-";

    private final History history;
    private final Violations violations;
    private final ManagedChannel channel;
    private final List<Subscribe> queries;
    private final Map<String, List<Frame>> frames = new HashMap<>();
    private final List<Long> disconnectTimesNs = new ArrayList<>();
    private @Nullable ClientCall<WatchCommand, WatchFrame> call;
    private long markerNs;

    MarkedWatch(History history, Violations violations, ManagedChannel channel, List<Subscribe> queries) {
        this.history = history;
        this.violations = violations;
        this.channel = channel;
        this.queries = queries;
    }

    void startStream(LoadTasks tasks) {
        tasks.repeatTask(MARKERS_PER_SECOND, this::sendMarker);
    }

    /** The gateway of these queries can be down, so freshness is not required of them. */
    synchronized void finishStream(String name) {
        disconnectTimesNs.add(history.getTimeNs());
        if (call != null) {
            call.cancel("the run has ended", null);
        }
        frames.forEach((queryId, trace) -> history.queries.add(new QueryTrace(
                "query %s at %s".formatted(queryId, name),
                false,
                new long[0],
                List.copyOf(trace),
                List.copyOf(disconnectTimesNs))));
    }

    private synchronized void sendMarker() {
        if (call == null) {
            call = openCall();
        }
        call.sendMessage(WatchCommand.newBuilder()
                .setUnsubscribe(Unsubscribe.newBuilder().setQueryId(MARKER_PREFIX + history.getTimeNs()))
                .build());
    }

    private ClientCall<WatchCommand, WatchFrame> openCall() {
        markerNs = history.getTimeNs();
        channel.resetConnectBackoff();
        ClientCall<WatchCommand, WatchFrame> newCall =
                channel.newCall(SkylineGrpc.getWatchMethod(), CallOptions.DEFAULT);
        newCall.start(new FrameListener(), new Metadata());
        newCall.request(Integer.MAX_VALUE);
        for (Subscribe query : queries) {
            List<Frame> trace = frames.computeIfAbsent(query.getQueryId(), _ -> new ArrayList<>());
            List<Long> minCut = trace.isEmpty()
                    ? List.of()
                    : Arrays.stream(trace.getLast().cut()).boxed().toList();
            newCall.sendMessage(WatchCommand.newBuilder()
                    .setSubscribe(query.toBuilder().addAllMinCut(minCut))
                    .build());
        }
        return newCall;
    }

    private synchronized void recordFrame(WatchFrame frame) {
        String errorQueryId = frame.getError().getQueryId();
        if (errorQueryId.startsWith(MARKER_PREFIX)) {
            markerNs = Long.parseLong(errorQueryId.substring(MARKER_PREFIX.length()));
        } else if (frame.hasError()) {
            violations.addViolation(
                    Promise.API_RULES,
                    history.getTimeNs(),
                    "query %s ended with %s: %s"
                            .formatted(
                                    errorQueryId,
                                    frame.getError().getCode(),
                                    frame.getError().getMessage()));
        }
        long[] cut = Cuts.toArray(frame.getCutList());
        for (Answer answer : frame.getAnswersList()) {
            frames.computeIfAbsent(answer.getQueryId(), _ -> new ArrayList<>())
                    .add(new Frame(markerNs, history.getTimeNs(), answer.getRevision(), cut, frame.getStale()));
        }
    }

    private synchronized void forgetCall() {
        call = null;
        disconnectTimesNs.add(history.getTimeNs());
    }

    private final class FrameListener extends ClientCall.Listener<WatchFrame> {
        @Override
        public void onMessage(WatchFrame frame) {
            recordFrame(frame);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            forgetCall();
        }
    }
}
