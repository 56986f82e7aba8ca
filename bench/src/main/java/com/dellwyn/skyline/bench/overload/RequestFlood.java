package com.dellwyn.skyline.bench.overload;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.bench.transport.Endpoints;
import com.dellwyn.skyline.bench.transport.Requests;
import com.dellwyn.skyline.bench.workload.FleetGenerator;
import com.dellwyn.skyline.bench.workload.QueryGenerator;
import com.dellwyn.skyline.bench.workload.Workload;
import com.google.protobuf.Message;
import java.net.HttpURLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Posts JSON requests to the first gateway at a fixed rate, without retries and whatever their responses. */
record RequestFlood(
        String path,
        List<String> bodies,
        int operationsPerRequest,
        int operationsPerSecond,
        Endpoints endpoints,
        OutcomeCounts counts)
        implements Overload.Scenario {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int TOO_MANY_REQUESTS = 429;
    private static final int UPDATES_PER_REQUEST = 1_000;

    /** The requests are encoded in advance and repeated, so that the flood takes little of the driver's CPU time. */
    private static final int BODY_COUNT = 499;

    static RequestFlood createOneShots(int rate, Workload workload, Endpoints endpoints, OutcomeCounts counts) {
        QueryGenerator queries = new QueryGenerator(workload);
        List<String> bodies = encodeBodies(() -> Requests.toRequest(queries.createQuery()));
        return new RequestFlood("/v1/skyline", bodies, 1, rate, endpoints, counts);
    }

    static RequestFlood createEquipmentQueries(int rate, Workload workload, Endpoints endpoints, OutcomeCounts counts) {
        QueryGenerator queries = new QueryGenerator(workload);
        SplittableRandom random = workload.createRandom(7);
        List<String> bodies = encodeBodies(() -> Requests.toRequest(queries.createQuery()).toBuilder()
                .setEquipment("unused_" + random.nextInt(Integer.MAX_VALUE))
                .build());
        return new RequestFlood("/v1/skyline", bodies, 1, rate, endpoints, counts);
    }

    /** Each price is within 5% of the truck's first one, so the fleet keeps its distribution. */
    static RequestFlood createPriceUpdates(int rate, Workload workload, Endpoints endpoints, OutcomeCounts counts) {
        FleetGenerator fleet = new FleetGenerator(workload);
        SplittableRandom random = workload.createRandom(7);
        List<String> bodies = encodeBodies(() -> {
            UpdateRequest.Builder request = UpdateRequest.newBuilder();
            while (request.getUpdatesCount() < UPDATES_PER_REQUEST) {
                Update truck = fleet.createFullUpdate(random.nextInt(fleet.getTruckCount()));
                request.addUpdatesBuilder()
                        .setTruckId(truck.getTruckId())
                        .setPricePerMile(truck.getPricePerMile() * random.nextDouble(0.95, 1.05));
            }
            return request.build();
        });
        return new RequestFlood("/v1/updates", bodies, UPDATES_PER_REQUEST, rate, endpoints, counts);
    }

    @Override
    public void runUntilInterrupted() throws InterruptedException {
        HttpClient http = endpoints.createHttpClient();
        long startNanos = System.nanoTime();
        try {
            for (long index = 0; !Thread.interrupted(); index++) {
                long dueNanos = startNanos + (long) (1e9 * index * operationsPerRequest / operationsPerSecond);
                TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
                sendRequest(http, bodies.get((int) (index % bodies.size())));
            }
        } finally {
            http.shutdownNow();
        }
    }

    private void sendRequest(HttpClient http, String body) {
        counts.offered.add(operationsPerRequest);
        HttpRequest request = endpoints
                .createHttpRequest(endpoints.urls().getFirst(), path, TIMEOUT)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        var _ = http.sendAsync(request, HttpResponse.BodyHandlers.discarding()).thenAccept(response -> {
            if (response.statusCode() == HttpURLConnection.HTTP_OK) {
                counts.served.add(operationsPerRequest);
            } else if (response.statusCode() == TOO_MANY_REQUESTS) {
                counts.refused.add(operationsPerRequest);
            }
        });
    }

    private static List<String> encodeBodies(Supplier<Message> requests) {
        return Stream.generate(requests)
                .limit(BODY_COUNT)
                .map(Requests::printJson)
                .toList();
    }
}
