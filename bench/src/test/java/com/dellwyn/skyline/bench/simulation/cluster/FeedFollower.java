package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.bench.history.Feed;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.server.proto.partition.FeedRequest;
import io.grpc.Status;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** Reads the change feeds in rounds. They are the checker's record of what the cluster applied. */
final class FeedFollower {
    final Feed feed;

    private final ClientHost clients;
    private final long[] readCut;
    private final Set<FeedRequest> refusedRequests = new HashSet<>();

    FeedFollower(ClientHost clients) {
        this.clients = clients;
        readCut = new long[clients.history.getPartitionCount()];
        feed = new Feed(readCut.length, clients.violations);
    }

    boolean hasRead(long[] cut) {
        return Cuts.includesCut(readCut, cut);
    }

    /** Makes the next round start from the beginning. {@link Feed} compares the two reads. */
    void rewindFeeds() {
        Arrays.fill(readCut, 0);
    }

    /** A recovery refuses all earlier cursors. The checker needs every change, so a repeated request reads the files as a replica does. */
    void readAcrossRecoveries() {
        clients.expectsRecovery = true;
        clients.cluster.network.setRequestFilter(message -> message instanceof FeedRequest request
                        && refusedRequests.contains(
                                request.toBuilder().clearProbe().build())
                ? request.toBuilder().setRepair(true).build()
                : message);
    }

    void readNextPages() {
        IntStream.range(0, clients.cluster.getLatestView().getPartitionCount()).forEach(this::readNextPage);
    }

    private void readNextPage(int partition) {
        long after = readCut[partition];
        ChangesRequest request = ChangesRequest.newBuilder()
                .setPartition(partition)
                .setAfter(after)
                .build();
        clients.sendRequest(clients.drawGatewayId(), SkylineGrpc.getGetChangesMethod(), request, (response, status) -> {
            if (status.getCode() == Status.Code.OUT_OF_RANGE) {
                refusedRequests.add(FeedRequest.newBuilder()
                        .setPartition(partition)
                        .setAfter(after)
                        .build());
            }
            response.ifPresent(page -> {
                feed.addPage(clients.simulation.getTimeNs(), partition, after, page);
                readCut[partition] = Math.max(readCut[partition], page.getThrough());
            });
        });
    }
}
