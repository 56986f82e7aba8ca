package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.dellwyn.skyline.api.DrainNodeRequest;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class AuditLogTest {
    private final AtomicLong nowNs = new AtomicLong();
    private final Logger logger = (Logger) LoggerFactory.getLogger(AuditLog.class);
    private final List<String> entries = new CopyOnWriteArrayList<>();
    private final AppenderBase<ILoggingEvent> appender = new AppenderBase<>() {
        @Override
        protected void append(ILoggingEvent event) {
            entries.add(event.getFormattedMessage());
        }
    };

    @AutoClose
    private final GatewayFixture fixture =
            new GatewayFixture(new FakeTokens().createOptions(), GatewayFixture.createRuntime(nowNs::get));

    @BeforeEach
    void captureEntries() {
        appender.start();
        logger.addAppender(appender);
        logger.setLevel(Level.INFO);
    }

    @AfterEach
    void restoreLogger() {
        logger.detachAppender(appender);
        logger.setLevel(null);
    }

    @Test
    void logsAdminCallsAndRefusalsWithTheirSubjectAndWithoutTheToken() throws Exception {
        fixture.sendRequest("/v1/status", null, "Authorization", "Bearer a");
        fixture.sendRequest("/v1/nodes/2/drain", "", "Authorization", "Bearer a");
        fixture.sendRequest("/v1/nodes/x/drain", "", "Authorization", "Bearer a");
        fixture.sendRequest("/v1/export", null, "Authorization", "Bearer query");
        fixture.sendRequest("/v1/trucks/a%22b?access_token=secret", null, "Authorization", "Bearer secret");
        fixture.token = "a";
        fixture.createBlockingStub()
                .drainNode(DrainNodeRequest.newBuilder().setNodeId(3).build());

        String admin = "call subject=\"owner of [admin]\" address=127.0.0.1 route=\"POST ";
        waitUntilAsserted(
                () -> assertThat(entries)
                        .containsExactlyInAnyOrder(
                                admin + "/v1/nodes/2/drain\" target=\"\" outcome=OK",
                                admin + "/v1/nodes/x/drain\" target=\"\" outcome=HTTP_400",
                                admin + "/skyline.v1.Skyline/DrainNode\" target=\"node 3\" outcome=OK",
                                "refusal subject=\"owner of [query]\" address=127.0.0.1 route=\"GET /v1/export\" outcome=PERMISSION_DENIED reason=\"the token has the scopes [query], but this call requires feed\" omitted_before=0",
                                "refusal subject=\"\" address=127.0.0.1 route=\"GET /v1/trucks/a%22b\" outcome=UNAUTHENTICATED reason=\"the token is unknown\" omitted_before=0"));
    }

    @Test
    void anonymousRefusalsAreCountedPastTheirLimitAndHideNoOthers() throws Exception {
        for (int index = 0; index < AuditLog.MAX_REFUSALS_PER_SECOND + 5; index++) {
            fixture.sendRequest("/v1/status", null);
        }
        fixture.sendRequest("/v1/status", null, "Authorization", "Bearer query");
        nowNs.addAndGet(TimeUnit.SECONDS.toNanos(1));
        fixture.sendRequest("/v1/status", null);

        assertThat(entries).hasSize(AuditLog.MAX_REFUSALS_PER_SECOND + 2);
        assertThat(entries.get(AuditLog.MAX_REFUSALS_PER_SECOND)).contains("owner of [query]");
        assertThat(entries.getLast()).endsWith("omitted_before=5");
    }

    @Test
    void refusalsOfOneSubjectHideNoneOfAnother() throws Exception {
        for (int index = 0; index < AuditLog.MAX_REFUSALS_PER_SECOND + 5; index++) {
            fixture.sendRequest("/v1/status", null, "Authorization", "Bearer query");
        }
        fixture.sendRequest("/v1/status", null, "Authorization", "Bearer hold");

        assertThat(entries).hasSize(AuditLog.MAX_REFUSALS_PER_SECOND + 1);
        assertThat(entries.getLast()).contains("owner of [hold]");
    }
}
