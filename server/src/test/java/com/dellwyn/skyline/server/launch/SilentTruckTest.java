package com.dellwyn.skyline.server.launch;

import static com.dellwyn.skyline.server.partition.TestUpdates.createPosition;
import static com.dellwyn.skyline.server.partition.TestUpdates.createRemoval;
import static com.dellwyn.skyline.server.partition.TestUpdates.createTruck;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.ExplainRequest;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.client.SkylineClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SilentTruckTest {
    private static final Pickup PICKUP = SkylineClient.createPickup(39, -95);

    @TempDir
    Path directory;

    @Test
    void expiresInAnIdleClusterAndHidesNobodyUntilItsNextPosition() {
        try (ClusterFixture fixture = new ClusterFixture(directory, 1, 1)) {
            fixture.cluster.updateSettings(
                    1, settings -> settings.getPolicyBuilder().setPositionTtlSeconds(2));
            fixture.cluster.startStoppedNodes();
            try (SkylineClient client = fixture.openClient()) {
                client.applyUpdates(List.of(
                        createTruck("silent", 0).build(), createTruck("live", 1).build()));

                GetTruckResponse read = await().atMost(ClusterFixture.TIMEOUT)
                        .until(
                                () -> client.getTruck("silent").orElseThrow(),
                                response -> response.getTruck().getExpired());

                assertThat(client.getChanges(0, 0).getChangesList())
                        .anyMatch(change -> change.getTruck().equals(read.getTruck()) && change.getVersion() == 2);
                assertThat(client.explainTruck(ExplainRequest.newBuilder()
                                .setTruckId("silent")
                                .setPickup(PICKUP)
                                .build()))
                        .matches(explanation -> explanation.getProbability() == 0
                                && explanation.getExclusionsList().contains("expired"));
                waitUntilOnlyMember(client, "live", 1);
                waitUntilOnlyMember(client, "silent", 0);
            }
        }
    }

    @Test
    void positionFromAMonthAgoIsExpiredAtOnceAndHidesNobody() {
        try (ClusterFixture fixture = new ClusterFixture(directory, 1, 1)) {
            fixture.cluster.startStoppedNodes();
            try (SkylineClient client = fixture.openClient()) {
                long observedAtMs = Instant.now().minus(Duration.ofDays(30)).toEpochMilli();

                assertThat(client.applyUpdates(List.of(
                                createTruck("silent", 0)
                                        .setObservedAtMs(observedAtMs)
                                        .build(),
                                createTruck("live", 1).build())))
                        .extracting(UpdateResult::getExpired)
                        .containsExactly(true, false);

                waitUntilOnlyMember(client, "live", 1);
            }
        }
    }

    @Test
    void retentionFreesRemovedTrucksInAnIdleClusterAndVersionsContinue() {
        try (ClusterFixture fixture = new ClusterFixture(directory, 1, 3)) {
            fixture.cluster.updateSettings(
                    1,
                    settings ->
                            settings.getPolicyBuilder().setPositionTtlSeconds(0).setTombstoneRetentionSeconds(2));
            fixture.cluster.startStoppedNodes();
            try (SkylineClient client = fixture.openClient()) {
                for (int index = 0; index < 20; index++) {
                    client.applyUpdates(List.of(
                            createTruck("T" + index, 0).build(),
                            createRemoval("T" + index).build()));
                }

                await().atMost(ClusterFixture.TIMEOUT)
                        .untilAsserted(() -> client.exportFleet(page ->
                                assertThat(page.getTotalAbsentTruckCount()).isZero()));

                client.applyUpdates(
                        List.of(createTruck("T0", 0).setObservedAtMs(1).build()));
                assertThat(client.getTruck("T0").orElseThrow().getVersion()).isEqualTo(3);
            }
        }
    }

    /** On a slow machine the truck may expire again between its position and the query. */
    private static void waitUntilOnlyMember(SkylineClient client, String truckId, int region) {
        await().atMost(ClusterFixture.TIMEOUT).untilAsserted(() -> {
            client.applyUpdates(List.of(createPosition(truckId, region).build()));
            assertThat(client.querySkyline(SkylineRequest.newBuilder()
                                    .setPickup(PICKUP)
                                    .setThreshold(0.5)
                                    .build())
                            .getTrucksList())
                    .extracting(Member::getTruckId)
                    .containsExactly(truckId);
        });
    }
}
