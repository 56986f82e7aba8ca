package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.client.PackedListener;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.server.cluster.Roles;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GatewayLossTest {
    private static final SkylineRequest QUERY = SkylineRequest.newBuilder()
            .setPickup(SkylineClient.createPickup(40, -90))
            .setThreshold(0.5)
            .build();

    @TempDir
    Path directory;

    @Test
    void queriesResumeOnAnotherGatewayWithoutAReset() {
        try (ClusterFixture fixture = new ClusterFixture(directory, 2)) {
            LocalCluster cluster = fixture.cluster;
            cluster.updateSettings(1, settings -> settings.removeSeeds(2));
            cluster.updateSettings(2, settings -> settings.removeSeeds(2).addRoles(Roles.GATEWAY));
            cluster.startStoppedNodes();
            try (SkylineClient client = fixture.openClient();
                    ContinuousLoad load = new ContinuousLoad(client)) {
                // The client assigns its streams to the gateways in turn.
                List<RecordingListener> listeners = List.of(new RecordingListener(), new RecordingListener());
                for (RecordingListener listener : listeners) {
                    client.openPackedStream().subscribe(QUERY, listener);
                    await().atMost(ClusterFixture.TIMEOUT).until(() -> listener.members.size() > 20);
                }

                fixture.killNode(2);
                await().atMost(ClusterFixture.TIMEOUT)
                        .until(() -> listeners.stream().anyMatch(listener -> listener.isDisconnected));
                load.verifyAnswer();

                long truckCount = client.querySkyline(QUERY).getTrucksCount();
                for (RecordingListener listener : listeners) {
                    await().atMost(ClusterFixture.TIMEOUT).until(() -> listener.members.size() == truckCount);
                    assertThat(listener.resetCount).hasValue(1);
                    assertThat(listener.upsertCount).hasValue((int) truckCount);
                }
            }
        }
    }

    private static final class RecordingListener implements PackedListener {
        final Set<String> members = ConcurrentHashMap.newKeySet();
        final AtomicInteger resetCount = new AtomicInteger();
        final AtomicInteger upsertCount = new AtomicInteger();
        volatile boolean isDisconnected;

        @Override
        public void onAnswer(PackedAnswer answer, int revision, long[] cut, boolean stale) {
            resetCount.addAndGet(answer.getReset() ? 1 : 0);
            PackedChanges.decodeMembers(answer.getChanges(), members::remove, member -> {
                upsertCount.incrementAndGet();
                members.add(member.getTruckId());
            });
        }

        @Override
        public boolean canResume() {
            return true;
        }

        @Override
        public void onDisconnect(Error cause) {
            isDisconnected = true;
        }

        @Override
        public void onError(Error error) {
            members.clear();
        }
    }
}
