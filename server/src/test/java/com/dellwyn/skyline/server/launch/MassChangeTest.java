package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.client.PackedListener;
import com.dellwyn.skyline.client.PackedStream;
import com.dellwyn.skyline.client.SkylineClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MassChangeTest {
    private static final int QUERY_COUNT = 250;
    private static final int TRUCK_COUNT = 2_000;

    @TempDir
    Path directory;

    private final List<MemberListener> listeners = new ArrayList<>();

    @Test
    void streamCarriesTheTrucksBehindADominantTruckOnceForAllItsQueries() {
        try (ClusterFixture fixture = new ClusterFixture(directory, 1)) {
            fixture.cluster.startStoppedNodes();
            try (SkylineClient client = fixture.openClient();
                    PackedStream stream = client.openPackedStream()) {
                List<Update> trucks = IntStream.range(0, TRUCK_COUNT)
                        .mapToObj(index -> createTruck("truck-" + index, 41, 2 + index / 100.0, index / 100.0))
                        .toList();
                Update dominant = createTruck("dominant", 40, 1, 100);
                client.applyUpdates(trucks);
                client.applyUpdates(List.of(dominant));
                for (int index = 0; index < QUERY_COUNT; index++) {
                    listeners.add(new MemberListener());
                    stream.subscribe(
                            SkylineRequest.newBuilder()
                                    .setPickup(SkylineClient.createPickup(40 + index / 1e5, -90))
                                    .setThreshold(0.5)
                                    .build(),
                            listeners.getLast());
                }
                awaitMembers(Set.of("dominant"));
                long initialByteCount = stream.getReceivedByteCount();

                client.applyUpdates(List.of(Update.newBuilder()
                        .setTruckId("dominant")
                        .setRemove(true)
                        .build()));
                awaitMembers(trucks.stream().map(Update::getTruckId).collect(Collectors.toSet()));
                client.applyUpdates(List.of(dominant));
                awaitMembers(Set.of("dominant"));

                assertThat(stream.getReceivedByteCount() - initialByteCount)
                        .as("less than one byte per changed entry")
                        .isLessThan(2L * QUERY_COUNT * TRUCK_COUNT);
            }
        }
    }

    private void awaitMembers(Set<String> expected) {
        await().atMost(ClusterFixture.TIMEOUT)
                .until(() -> listeners.stream().allMatch(listener -> listener.members.equals(expected)));
    }

    private static Update createTruck(String truckId, double lat, double price, double hours) {
        return Update.newBuilder()
                .setTruckId(truckId)
                .setPricePerMile(price)
                .setRating(4)
                .setHoursLeft(hours)
                .addFixes(Fix.newBuilder().setLat(lat).setLon(-90))
                .build();
    }

    private static final class MemberListener implements PackedListener {
        final Set<String> members = ConcurrentHashMap.newKeySet();

        @Override
        public void onAnswer(PackedAnswer answer, int revision, long[] cut, boolean stale) {
            if (answer.getReset()) {
                members.clear();
            }
            PackedChanges.decodeMembers(
                    answer.getChanges(), members::remove, member -> members.add(member.getTruckId()));
        }

        @Override
        public void onError(Error error) {
            members.clear();
        }
    }
}
