package com.dellwyn.skyline.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import org.junit.jupiter.api.Test;

final class JvmHeapProbeTest {
    @Test
    void fullCollectionRevealsUncountedBytes() {
        HeapProbe probe = new JvmHeapProbe(System::nanoTime);
        byte[] uncounted = new byte[32 << 20];
        try {
            System.gc();
            assertThat(probe.computeUncountedBytes(0)).isGreaterThan(uncounted.length);
        } finally {
            Reference.reachabilityFence(uncounted);
        }

        System.gc();
        assertThat(probe.computeUncountedBytes(Runtime.getRuntime().maxMemory()))
                .isZero();
    }
}
