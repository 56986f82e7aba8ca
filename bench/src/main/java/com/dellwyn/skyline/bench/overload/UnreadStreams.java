package com.dellwyn.skyline.bench.overload;

import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.bench.transport.Endpoints;
import com.dellwyn.skyline.bench.transport.Requests;
import com.dellwyn.skyline.bench.workload.QueryGenerator;
import com.dellwyn.skyline.bench.workload.Workload;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Opens WebSockets to the first gateway, subscribes queries with details on each, and reads nothing. */
record UnreadStreams(int streamCount, Workload workload, Endpoints endpoints, OutcomeCounts counts)
        implements Overload.Scenario {
    private static final int QUERIES_PER_STREAM = 20;

    @Override
    public void runUntilInterrupted() throws IOException, InterruptedException {
        HttpClient http = endpoints.createHttpClient();
        QueryGenerator queries = new QueryGenerator(workload);
        List<WebSocket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < streamCount) {
                counts.offered.increment();
                sockets.add(endpoints
                        .openWebSocket(http, endpoints.urls().getFirst(), new PausedListener())
                        .get());
            }
            for (WebSocket socket : sockets) {
                for (int index = 0; index < QUERIES_PER_STREAM; index++) {
                    WatchCommand command = WatchCommand.newBuilder()
                            .setSubscribe(queries.createQuery().toBuilder().setIncludeDetails(true))
                            .build();
                    socket.sendText(Requests.printJson(command), true).get();
                }
                counts.served.increment();
            }
            Thread.sleep(Long.MAX_VALUE);
        } catch (ExecutionException e) {
            throw new IOException("stream %d of the overload failed".formatted(sockets.size()), e);
        } finally {
            sockets.forEach(WebSocket::abort);
            http.shutdownNow();
        }
    }

    /** Requests no message. */
    private static final class PausedListener implements WebSocket.Listener {
        @Override
        public void onOpen(WebSocket socket) {}
    }
}
