package com.dellwyn.skyline.server.runtime;

import static com.dellwyn.skyline.server.runtime.HeapReserve.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class HeapReserveTest {
    private static final long HEAP_BYTES = 200L * CHUNK_BYTES;

    private int collectionCount;
    private final HeapReserve reserve = new HeapReserve(HEAP_BYTES, () -> collectionCount++);

    @Test
    void staysEmptyForAWhileAfterItsRelease() {
        reserve.setTargetBytes(17L * CHUNK_BYTES);
        assertThat(reserve.resize(0)).isTrue();

        reserve.release();
        reserve.release();

        assertThat(collectionCount).isEqualTo(1);
        for (int count = 0; count < HeapReserve.PAUSED_CALL_COUNT; count++) {
            assertThat(reserve.resize(0)).isFalse();
            assertThat(reserve.getByteCount()).isZero();
        }
        assertThat(reserve.resize(0)).isTrue();
        assertThat(reserve.getByteCount()).isEqualTo(16L * CHUNK_BYTES);
        reserve.resize(0);
        assertThat(reserve.getByteCount()).isEqualTo(17L * CHUNK_BYTES);
    }

    @Test
    void takesALimitedShareOfTheHeapAndYieldsToOtherData() {
        reserve.setTargetBytes(HEAP_BYTES);
        for (int count = 0; count < 4; count++) {
            reserve.resize(0);
        }
        assertThat(reserve.getByteCount()).isBetween(HEAP_BYTES / 10, HEAP_BYTES / 8);

        reserve.resize(HEAP_BYTES * 9 / 10);

        assertThat(reserve.getByteCount()).isZero();
    }
}
