package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangePage;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.json.JsonReader;
import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.client.SkylineClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedResources.class)
final class ChangeFeedIT {
    /** The wait exceeds the client's timeout, and the gateway's timeout of other HTTP requests. */
    @Test
    void longPollsOfBothProtocolsReturnTheFirstChange(TestCluster cluster) throws InterruptedException {
        List<Long> cut = cluster.readCurrentCut();
        String truckId = cluster.createIdPrefix();
        Program curl = cluster.distribution.startProgram(
                "curl",
                "-sSf",
                cluster.getUrls().getFirst() + "/v1/changes",
                "-d",
                "{\"after\": " + cut + ", \"wait_ms\": 60000}");
        try (var client = new SkylineClient(new ClientOptions(cluster.getUrls()).setTimeout(Duration.ofSeconds(8)))) {
            CompletableFuture<ChangePage> poll =
                    CompletableFuture.supplyAsync(() -> client.readChanges(cut, Duration.ofMinutes(1)));
            Thread.sleep(Duration.ofSeconds(11));
            assertThat(poll).isNotDone();

            cluster.client.applyUpdates(
                    List.of(Update.newBuilder().setTruckId(truckId).setRating(4).build()));

            ChangePage httpPage = JsonReader.mergeObject(
                            JsonReader.parseTree(curl.awaitSuccess().getBytes(StandardCharsets.UTF_8)),
                            ChangePage.newBuilder())
                    .build();
            assertThat(poll.join().getChangesList())
                    .isEqualTo(httpPage.getChangesList())
                    .extracting(Change::getTruckId)
                    .containsExactly(truckId);
        }
    }
}
