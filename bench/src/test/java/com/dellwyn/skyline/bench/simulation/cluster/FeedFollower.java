package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.bench.history.Feed;
import com.dellwyn.skyline.bench.measure.Cuts;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Reads the change feeds in rounds. They are the checker's record of what the cluster applied. */
final class FeedFollower {
    final Feed feed;

    private final ClientHost clients;
    private final long[] readCut;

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

    void readNextPages() {
        IntStream.range(0, readCut.length).forEach(this::readNextPage);
    }

    private void readNextPage(int partition) {
        long after = readCut[partition];
        ChangesRequest request = ChangesRequest.newBuilder()
                .setPartition(partition)
                .setAfter(after)
                .build();
        clients.sendRequest(
                clients.drawGatewayId(),
                SkylineGrpc.getGetChangesMethod(),
                request,
                (response, _) -> response.ifPresent(page -> {
                    feed.addPage(clients.simulation.getTimeNs(), partition, after, page);
                    readCut[partition] = Math.max(readCut[partition], page.getThrough());
                }));
    }
}
