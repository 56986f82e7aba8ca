package com.dellwyn.skyline.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BlockStoreTest {
    private static final int SLOT_COUNT = 200;

    @ParameterizedTest
    @ValueSource(ints = {1 << 13, 1 << 16, 1 << 24})
    void blocksSurviveGrowthReuseAndCompaction(int segmentBytes) {
        for (long seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            BlockStore<byte[]> store = new BlockStore<>(byte[]::new, Byte.BYTES, segmentBytes);
            byte[][] expected = new byte[SLOT_COUNT][0];
            store.reserveSlots(SLOT_COUNT);
            for (int round = 0; round < 30; round++) {
                int maxLength = 1 << random.nextInt(13);
                for (int count = 0; count < SLOT_COUNT; count++) {
                    int slot = random.nextInt(SLOT_COUNT);
                    expected[slot] = new byte[random.nextInt(maxLength)];
                    random.nextBytes(expected[slot]);
                    store.put(slot, expected[slot], 0, expected[slot].length);
                }
                store.compactIfSparse();

                byte[][] actual = new byte[SLOT_COUNT][];
                Arrays.setAll(
                        actual,
                        slot -> Arrays.copyOfRange(
                                store.getArray(slot),
                                store.getOffset(slot),
                                store.getOffset(slot) + store.getLength(slot)));
                assertThat(Arrays.deepEquals(actual, expected))
                        .as("seed %d, round %d", seed, round)
                        .isTrue();
            }
        }
    }

    @Test
    void blocksThatChangeTheirSizeClassNeedNoSecondArray() {
        BlockStore<float[]> store = new BlockStore<>(float[]::new, Float.BYTES);
        store.reserveElements(SLOT_COUNT * 1_024);
        store.reserveSlots(SLOT_COUNT);
        float[] array = store.getArray(0);
        float[] block = new float[1_024];
        for (int length : new int[] {1_024, 992, 960}) {
            for (int slot = 0; slot < SLOT_COUNT; slot++) {
                Arrays.fill(block, slot);
                store.put(slot, block, 0, length);
                store.compactIfSparse();
            }
        }

        assertThat(store.getArray(0)).isSameAs(array);
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            assertThat(Arrays.copyOfRange(array, store.getOffset(slot), store.getOffset(slot) + 960))
                    .containsOnly(slot);
        }
    }

    @Test
    void largeStoreAllocatesOnlySmallArraysAndReleasesThem() {
        BlockStore<float[]> store = new BlockStore<>(float[]::new, Float.BYTES);
        List<Integer> allocatedLengths = new ArrayList<>();
        LongAdder growthBytes = new LongAdder();
        store.setAllocationListener((length, replacedLength) -> {
            allocatedLengths.add(length);
            growthBytes.add((long) (length - replacedLength) * Float.BYTES);
        });
        float[] block = new float[1 << 16];
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            store.put(slot, block, 0, block.length);
        }
        assertThat(allocatedLengths).isNotEmpty().allMatch(length -> length * Float.BYTES < 16 << 20);
        assertThat(store.countBytes()).isBetween(50L << 20, 59L << 20);
        assertThat(growthBytes.sum()).isCloseTo(store.countBytes(), within(1L << 20));

        for (int slot = 0; slot < SLOT_COUNT; slot += 2) {
            store.remove(slot);
        }
        store.compactIfSparse();

        assertThat(store.countBytes()).isBetween(25L << 20, 30L << 20);
    }

    @Test
    void compactionReleasesRemovedBlocks() {
        BlockStore<float[]> store = new BlockStore<>(float[]::new, Float.BYTES);
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            store.put(slot, new float[1_000], 0, 1_000);
        }
        for (int slot = 1; slot < SLOT_COUNT; slot++) {
            store.remove(slot);
        }

        store.compactIfSparse();

        assertThat(store.getArray(0).length).isBetween(1_000, 2_000);
    }
}
