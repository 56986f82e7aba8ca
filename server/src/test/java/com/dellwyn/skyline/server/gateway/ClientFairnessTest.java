package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.WatchCommand;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The limits of a gateway that one client can use up. See journal/limits-between-clients.md. */
class ClientFairnessTest {
    private static final int SHARED_FILTER_COUNT = 64;

    private final FakeTokens tokens = new FakeTokens();

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(tokens.createOptions());

    @Test
    @ExpectedToFail(
            value = "one valid token exempts its connection from the budget",
            withExceptions = AssertionError.class)
    void forgedTokensOnAnAuthenticatedConnectionCostBoundedChecks() throws Exception {
        fixture.sendRequest("/v1/status", null, "Authorization", "Bearer r");

        for (int index = 0; index < 300; index++) {
            fixture.sendRequest("/v1/status", null, "Authorization", "Bearer forged-" + index);
        }

        assertThat(tokens.checkCount).hasValueLessThan(300);
    }

    @Test
    @ExpectedToFail(value = "no limit on filters is per subject", withExceptions = AssertionError.class)
    void filtersOfOneSubjectLeaveCapacityForAnother() {
        subscribeWithFilters("r", SHARED_FILTER_COUNT);

        assertThat(subscribeWithFilters("query", 1).errors).hasSize(1);
    }

    /** Ends with an invalid query, whose error shows that the gateway has decided the others. */
    private WatchClient subscribeWithFilters(String token, int filterCount) {
        fixture.token = token;
        WatchClient client = new WatchClient(fixture, WatchClient.Transport.WEB_SOCKET);
        for (int index = 0; index < filterCount; index++) {
            client.sendCommand(WatchCommand.newBuilder()
                    .setSubscribe(WatchClient.createSubscribe("q" + index, 45).setEquipment(token + index)));
        }
        client.sendCommand(WatchCommand.newBuilder().setSubscribe(WatchClient.createSubscribe("invalid", 91)));
        await().atMost(Duration.ofSeconds(60))
                .until(() ->
                        client.errors.stream().anyMatch(error -> error.getCode().equals("INVALID_ARGUMENT")));
        return client;
    }
}
