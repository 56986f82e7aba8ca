package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Resume;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.server.gateway.GatewayFixture.View;
import com.dellwyn.skyline.server.gateway.WatchClient.HeldAnswer;
import com.dellwyn.skyline.server.gateway.WatchClient.Transport;
import com.dellwyn.skyline.server.proto.OpenQuery;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The coordinators can resume from any answer. {@link WatchClient} checks exactness for every frame. */
class WatchResumeTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final FakeFleet fleet = fixture.fleet;
    private final FakeCoordinator preferred = fixture.coordinators.get(0);
    private final FakeCoordinator fallback = fixture.coordinators.get(1);

    @BeforeEach
    void enableResume() {
        fixture.coordinators.forEach(coordinator -> coordinator.canResume = true);
        fleet.commitChanges(Map.of("A", 1.0, "B", 1.0));
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
        assertThat(preferred.violations).isEmpty();
        assertThat(fallback.violations).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void continuesOnANewStreamWithAnotherPickup(Transport transport) {
        WatchClient client = new WatchClient(fixture, transport);
        HeldAnswer held = client.subscribe("q", 45);
        client.waitUntilCurrent();
        client.disconnect();
        waitUntilAsserted(() -> assertThat(preferred.detachedCount).hasValue(1));
        fleet.commitChanges(Map.of("A", 0.0, "C", 0.5));
        held.latitudesByRevision.add(46);

        client.reconnect(fixture, transport).waitUntilCurrent();

        assertThat(held.resetCount).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void reopensAQueryThatItsZoneDropsForLackOfMemory(Transport transport) {
        WatchClient client = new WatchClient(fixture, transport);
        HeldAnswer held = client.subscribe("q", 45);
        client.waitUntilCurrent();

        preferred.canResume = false;
        preferred.dropQueries();
        fleet.commitChanges(Map.of("A", 0.0));
        client.waitUntilCurrent();

        assertThat(preferred.getQueryCount()).isEqualTo(1);
        assertThat(held.resetCount).isEqualTo(2);
    }

    @Test
    void continuesAtAFallbackForAClientThatSendsNoToken() {
        WatchClient client = new WatchClient(fixture, Transport.WEB_SOCKET);
        HeldAnswer held = client.subscribe("q", 45);
        client.waitUntilCurrent();

        preferred.isSilent = true;
        fleet.commitChanges(Map.of("A", 0.0));
        client.waitUntilCurrent();

        assertThat(fallback.getQueryCount()).isEqualTo(1);
        assertThat(held.resetCount).isEqualTo(1);
    }

    @Test
    void leavesAnEvaluatorThatFallsBehindItsTwinAndReturnsAfterwards() {
        fixture.view = fixture.view.withTwoEvaluators();
        WatchClient client = new WatchClient(fixture, Transport.GRPC_PACKED);
        HeldAnswer held = client.subscribe("q", 45);
        waitUntilAsserted(() -> assertThat(fallback.getShadowCount()).isEqualTo(1));

        preferred.lagSequenceCount = 1;
        fleet.commitChanges(Map.of("A", 0.0));
        client.waitUntilCurrent();
        assertThat(fallback.getQueryCount()).isEqualTo(1);
        waitUntilAsserted(() -> assertThat(preferred.getShadowCount()).isEqualTo(1));

        preferred.lagSequenceCount = 0;
        waitUntilAsserted(() -> assertThat(fallback.getShadowCount()).isEqualTo(1));
        fleet.commitChanges(Map.of("B", 0.5));
        client.waitUntilCurrent();
        assertThat(held.resetCount).isEqualTo(1);
    }

    @Test
    void opensAtTheOtherEvaluatorWhileThePreferredOneLoads() {
        fixture.view = fixture.view.withTwoEvaluators();
        preferred.coldZones = _ -> true;
        WatchClient client = new WatchClient(fixture, Transport.GRPC_PACKED);

        client.subscribe("q", 45);

        client.waitUntilCurrent();
        assertThat(fallback.getQueryCount()).isEqualTo(1);
    }

    @Test
    void keepsItsSourceUntilTheSuccessorHasLoaded() {
        WatchClient client = new WatchClient(fixture, Transport.GRPC_PACKED);
        HeldAnswer held = client.subscribe("q", 45);
        client.waitUntilCurrent();

        fallback.coldZones = _ -> true;
        fixture.view = new View(2, 0, List.of(1, 0));
        waitUntilAsserted(() -> assertThat(fallback.getShadowCount()).isEqualTo(1));
        fleet.commitChanges(Map.of("transient", 1.0));
        client.waitUntilCurrent();
        fleet.commitChanges(Map.of("transient", 0.0));
        fallback.coldZones = _ -> false;

        waitUntilAsserted(() -> assertThat(preferred.getQueryCount() + preferred.getShadowCount())
                .isZero());
        client.waitUntilCurrent();
        assertThat(held.resetCount).isEqualTo(1);
    }

    @Test
    void namesNoHeldAnswerForOtherEquipmentOrDetails() {
        WatchClient client = new WatchClient(fixture, Transport.GRPC_PACKED);
        HeldAnswer held = client.subscribe("q", 45);
        client.waitUntilCurrent();
        Resume resume = Resume.newBuilder()
                .setToken(held.resumeToken)
                .addAllCut(List.of(held.sequence, FakeFleet.IDLE_SEQUENCE))
                .build();

        for (Subscribe.Builder changed : List.of(
                WatchClient.createSubscribe("reefer", 45).setEquipment("reefer"),
                WatchClient.createSubscribe("details", 45).setIncludeDetails(true))) {
            client.sendCommand(WatchCommand.newBuilder().setSubscribe(changed.setResume(resume)));
        }

        waitUntilAsserted(() -> assertThat(preferred.receivedOpenings).hasSize(3));
        assertThat(preferred.receivedOpenings).noneMatch(OpenQuery::hasHeld);
    }

    @Test
    void refusesABadTokenOrCut() {
        WatchClient client = new WatchClient(fixture, Transport.WEB_SOCKET);
        HeldAnswer held = client.subscribe("q", 45);
        client.waitUntilCurrent();

        for (Resume.Builder resume : List.of(
                Resume.newBuilder().setToken("not a token").addCut(1).addCut(1),
                Resume.newBuilder().setToken(held.resumeToken))) {
            client.sendCommand(WatchCommand.newBuilder()
                    .setSubscribe(WatchClient.createSubscribe("bad", 45).setResume(resume)));
        }

        waitUntilAsserted(() -> assertThat(client.errors)
                .extracting(error -> error.getMessage())
                .containsExactly(
                        "resume.token is \"not a token\", but must be the resume_token of an answer",
                        "resume.cut has 0 entries, but must have 2, one per partition"));
    }

    @Test
    void staysExactUnderRandomReconnectsMovesAndRelocations() throws InterruptedException {
        Random random = new Random(Long.getLong("seed", 1));
        int queryCount = 12;
        WatchClient client = new WatchClient(fixture, Transport.GRPC_PACKED);
        for (int index = 0; index < queryCount; index++) {
            client.subscribe("q" + index, 30 + index);
        }
        for (int step = 0; step < 1_000; step++) {
            fleet.commitChanges(Map.of("T" + random.nextInt(20), random.nextInt(3) / 2.0));
            FakeCoordinator coordinator = fixture.coordinators.get(random.nextInt(2));
            int action = random.nextInt(200);
            if (action < 40) {
                client.moveQuery("q" + random.nextInt(queryCount), random.nextInt(25, 50));
            } else if (action < 48) {
                coordinator.lagSequenceCount = random.nextInt(20);
            } else if (action < 54) {
                List<Integer> nodeIds = random.nextBoolean() ? List.of(0, 1) : List.of(1, 0);
                fixture.view = new View(
                        fixture.view.version() + 1, random.nextInt(-1, 2) / 10.0, nodeIds, 2, random.nextInt(1, 3));
            } else if (action < 58) {
                coordinator.canResume = random.nextInt(4) > 0;
            } else if (action < 61) {
                client = client.reconnect(fixture, List.of(Transport.values()).get(random.nextInt(3)));
            } else if (action < 62 && step > 600) {
                coordinator.failStreams();
            }
            // Lets faults overlap with flushes and answers in flight.
            Thread.sleep(3);
        }
        fixture.coordinators.forEach(coordinator -> coordinator.lagSequenceCount = 0);

        client.waitUntilCurrent();
        assertThat(fixture.registry.counter("skyline.gateway.resumes").count()).isPositive();
    }
}
