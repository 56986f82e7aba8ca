package com.dellwyn.skyline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.google.protobuf.StringValue;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BoundedSenderTest {
    @Test
    void heldAndImmediateMessagesKeepTheirOrder() {
        WindowedCall<StringValue> call = new WindowedCall<>();
        call.extendWindow(Integer.MAX_VALUE);
        BoundedSender<StringValue> sender = new BoundedSender<>(call, 0);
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
