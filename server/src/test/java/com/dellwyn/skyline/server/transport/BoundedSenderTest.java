package com.dellwyn.skyline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.server.memory.BytePool;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.google.protobuf.StringValue;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BoundedSenderTest {
    private static final int HEAP_MB = 1024;
    private static final StringValue MEGABYTE = StringValue.of("x".repeat((1 << 20) - 4));

    private final BytePool budget = BoundedSender.createPool((long) HEAP_MB << 20);

    @Test
    void stalledPeersShareOneLimitAndLeaveRoomForAReadingPeer() {
        int peerCount = 20;
        int queuedMb = Stream.generate(this::fillStalledCall)
                .limit(peerCount)
                .mapToInt(call -> call.messages.size())
                .sum();

        assertThat(queuedMb).isBetween(HEAP_MB / 8, HEAP_MB / 4 + peerCount);
        WindowedCall<StringValue> call = new WindowedCall<>();
        BoundedSender<StringValue> sender = new BoundedSender<>(call, budget);
        call.extendWindow(1);
        for (int round = 0; round < 50; round++) {
            sender.send(MEGABYTE);
            sender.send(MEGABYTE);
            call.extendWindow(2);
        }
        assertThat(call.messages).hasSize(100);
    }

    @Test
    void backlogIsReleasedWhenItIsReadOrItsCallEnds() {
        fillStalledCall().cancelHandler.run();
        fillStalledCall().closeHandler.run();
        fillStalledCall().extendWindow(HEAP_MB);

        assertThat(fillStalledCall().messages.size()).isEqualTo(HEAP_MB / 8);
    }

    private WindowedCall<StringValue> fillStalledCall() {
        WindowedCall<StringValue> call = new WindowedCall<>();
        BoundedSender<StringValue> sender = new BoundedSender<>(call, budget);
        while (!sender.isClosed()) {
            sender.send(MEGABYTE);
        }
        return call;
    }

    @Test
    void heldAndImmediateMessagesKeepTheirOrder() {
        WindowedCall<StringValue> call = new WindowedCall<>();
        call.extendWindow(Integer.MAX_VALUE);
        BoundedSender<StringValue> sender = new BoundedSender<>(call, BoundedSender.createPool(0));
        List<StringValue> expected = Stream.of("small", "large".repeat(100_000), "held", "immediate", "last")
                .map(StringValue::of)
                .toList();

        ScheduledExecutorService timer = SystemRuntime.INSTANCE.createScheduler("coalescer");

        expected.subList(0, 3).forEach(message -> sender.sendCoalesced(message, SystemRuntime.INSTANCE, timer));
        sender.send(expected.get(3));
        sender.sendCoalesced(expected.get(4), SystemRuntime.INSTANCE, timer);

        await().untilAsserted(() -> assertThat(call.messages).isEqualTo(expected));
        timer.shutdown();
    }
}
