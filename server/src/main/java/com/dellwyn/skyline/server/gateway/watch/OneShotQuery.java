package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.MemberOrder;
import com.dellwyn.skyline.api.MessageFields;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.server.proto.WindowSpec;
import io.grpc.Status;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A query that is opened, answered once and closed. It aims for a cut that was confirmed after the call began. */
final class OneShotQuery implements FrameSink {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Comparator<Member> MOST_PROBABLE_FIRST =
            Comparator.comparingDouble(Member::getProbability).reversed().thenComparing(MemberOrder.TIE_ORDER);

    private final WatchServices services;
    private final QueryDefinition definition;
    private final Cut minCut;
    private final CompletableFuture<FrameBatch.Frame> firstFrame = new CompletableFuture<>();

    /** Throws INVALID_ARGUMENT for a bad {@code request}. */
    OneShotQuery(SkylineRequest request, WatchServices services) {
        this.services = services;
        this.definition = QueryDefinition.parse(
                MessageFields.copyCommonFields(request, Subscribe.newBuilder()).build());
        this.minCut = Cut.parseMinCut(request.getMinCutList(), services.views().get());
    }

    /** Runs the query on {@code loop}, whose thread is {@code eventLoop}, and expands its answer on {@code workers}. */
    CompletableFuture<SkylineResponse> execute(WatchLoop loop, Executor eventLoop, Executor workers) {
        CompletableFuture<SkylineResponse> response = services.freshness()
                .confirmCut()
                .thenComposeAsync(
                        confirmed -> {
                            minCut.requireReachedBy(confirmed);
                            minCut.requireSameOrigins(services.fleet());
                            WatchSession session = loop.openSession(this);
                            var _ = firstFrame.whenCompleteAsync((_, _) -> session.unsubscribeAndClose(), eventLoop);
                            session.addQuery(
                                    new GatewayQuery(
                                            session,
                                            "one-shot",
                                            definition,
                                            minCut,
                                            confirmed.getPrefix(
                                                    services.views().get().getRegionCount())),
                                    OpeningWindow.Priority.INTERACTIVE);
                            return firstFrame.thenApplyAsync(frame -> createResponse(frame, confirmed), workers);
                        },
                        eventLoop);
        services.runtime().failOnTimeout(response, TIMEOUT);
        var _ = response.whenComplete((_, _) -> firstFrame.cancel(false));
        return response;
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public void write(FrameBatch batch) {
        batch.getErrors()
                .forEach(error ->
                        abort(Status.Code.valueOf(error.getCode()).toStatus().withDescription(error.getMessage())));
        batch.getFrames().forEach(firstFrame::complete);
    }

    @Override
    public void abort(Status status) {
        firstFrame.completeExceptionally(status.asRuntimeException());
    }

    private SkylineResponse createResponse(FrameBatch.Frame frame, Cut confirmed) {
        Cut cut = frame.cut();
        Answer answer = PlainEncoder.expandAnswer(frame.answers().getFirst());
        WindowSpec window = definition.spec().getWindow();
        Comparator<Member> order = definition.spec().hasWindow()
                ? MemberOrder.parseName(window.getOrderBy()).createComparator(window.getScoreWeights())
                : MOST_PROBABLE_FIRST;
        return SkylineResponse.newBuilder()
                .addAllCut(cut.toList())
                .addAllTrucks(answer.getUpsertsList().stream().sorted(order).toList())
                .setTotalCount(answer.hasTotalCount() ? answer.getTotalCount() : answer.getUpsertsCount())
                .setStale(services.freshness().isStaleForCall(cut, confirmed))
                .build();
    }
}
