package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.gateway.watch.ClientStream;
import com.dellwyn.skyline.server.gateway.watch.PackedEncoder;
import com.dellwyn.skyline.server.gateway.watch.QueryService;
import com.dellwyn.skyline.server.gateway.watch.WatchSession;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import io.grpc.Status;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A write to a connection that was reset closes its session before it returns. */
class ClosingWriteTest implements ClientStream {
    @AutoClose("shutdownNow")
    private final ScheduledExecutorService eventLoop = Executors.newSingleThreadScheduledExecutor();

    private final CompletableFuture<Boolean> write = new CompletableFuture<>();
    private WatchSession session;

    @Test
    void leavesNoBytesInTheBudget() throws Exception {
        MeterRegistry registry = new SimpleMeterRegistry();
        GatewayFixture.View view = new GatewayFixture.View(1, 0, List.of());
        try (QueryService queries = new QueryService(
                GatewayFixture.NODE_ID,
                SystemRuntime.INSTANCE,
                new FakeFleet(),
                (_, _) -> null,
                () -> view,
                List.of(eventLoop),
                registry,
                1,
                1 << 20,
                new HeapLedger(Runtime.getRuntime().maxMemory()),
                ClusterLoad::getDefaultInstance)) {
            eventLoop.execute(() -> {
                session = queries.openSession(eventLoop, new PackedEncoder(), this);
                session.sendError("q", Status.INVALID_ARGUMENT.withDescription("x".repeat(10_000)));
            });

            assertThat(write.thenApplyAsync(
                                    _ -> registry.get("skyline.gateway.unsent.bytes")
                                            .gauge()
                                            .value(),
                                    eventLoop)
                            .get(90, TimeUnit.SECONDS))
                    .isZero();
        }
    }

    @Override
    public int getWindowBytes() {
        return Integer.MAX_VALUE;
    }

    @Override
    public int getSocketWindowBytes() {
        return Integer.MAX_VALUE;
    }

    @Override
    public void writeBytes(byte[] message, int startOffset, int endOffset) {
        session.close();
        write.complete(true);
    }

    @Override
    public void abort(Status status) {}

    @Override
    public void reset() {}
}
