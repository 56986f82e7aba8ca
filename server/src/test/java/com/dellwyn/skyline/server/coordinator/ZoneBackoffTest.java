package com.dellwyn.skyline.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.memory.HeapProbe;
import com.dellwyn.skyline.server.memory.ZoneAccount;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class ZoneBackoffTest {
    private static final long HEAP_BYTES = 1 << 30;

    @Test
    void zoneWhoseSubscriptionFillsTheHeapBacksOff() {
        try (Simulation simulation = new Simulation(1)) {
            SimulatedProcess process = new SimulatedProcess(simulation, 1);
            process.setMaxHeapBytes(HEAP_BYTES);
            AtomicLong partitionBytes = new AtomicLong();
            HeapLedger ledger = new HeapLedger(HEAP_BYTES, partitionBytes::get, HeapProbe.NONE);
            ZoneAdmission admission = new ZoneAdmission(new ZoneServices(
                    1,
                    process,
                    (_, _) -> {
                        throw new UnsupportedOperationException();
                    },
                    () -> StateView.createEmpty(1),
                    Runnable::run,
                    Runnable::run,
                    Runnable::run,
                    ledger,
                    new SimpleMeterRegistry(),
                    1));
            ZoneKey zone = ZoneKey.getDefaultInstance();
            int attemptCount = 0;
            for (int tick = 0; tick < 600; tick++) {
                ZoneAccount account = ledger.openZoneAccount();
                if (admission.findShortage(zone) == null && admission.tryAdmitZone(zone, false, account)) {
                    attemptCount++;
                    partitionBytes.set(HEAP_BYTES);
                    assertThatThrownBy(account::finishTick).isInstanceOf(ZoneAccount.LimitExceededException.class);
                    partitionBytes.set(0);
                }
                admission.closeAccount(zone, account);
                simulation.runFor(Duration.ofMillis(100));
            }
            assertThat(attemptCount).isBetween(5, 8);
        }
    }
}
