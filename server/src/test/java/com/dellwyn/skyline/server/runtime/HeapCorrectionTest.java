package com.dellwyn.skyline.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import org.junit.jupiter.api.Test;

final class HeapCorrectionTest {
    @Test
    void fullCollectionRevealsUncountedBytes() {
        HeapCorrection correction = new HeapCorrection(SystemRuntime.INSTANCE);
        byte[] uncounted = new byte[32 << 20];
        try {
            System.gc();
            assertThat(correction.computeUncountedBytes(0)).isGreaterThan(uncounted.length);
        } finally {
            Reference.reachabilityFence(uncounted);
        }

        System.gc();
        assertThat(correction.computeUncountedBytes(Runtime.getRuntime().maxMemory()))
                .isZero();
    }
}
