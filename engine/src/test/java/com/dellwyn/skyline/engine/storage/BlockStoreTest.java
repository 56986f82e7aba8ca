package com.dellwyn.skyline.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class BlockStoreTest {
    private static final int SLOT_COUNT = 200;

    @Test
    void blocksSurviveGrowthReuseAndCompaction() {
        for (long seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            BlockStore<byte[]> store = new BlockStore<>(byte[]::new);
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
                                store.getArray(),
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
        BlockStore<float[]> store = new BlockStore<>(float[]::new);
        store.reserveElements(SLOT_COUNT * 1_024);
        float[] array = store.getArray();
        float[] block = new float[1_024];
        for (int length : new int[] {1_024, 992, 960}) {
            for (int slot = 0; slot < SLOT_COUNT; slot++) {
                Arrays.fill(block, slot);
                store.put(slot, block, 0, length);
                store.compactIfSparse();
            }
        }

        assertThat(store.getArray()).isSameAs(array);
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            assertThat(Arrays.copyOfRange(array, store.getOffset(slot), store.getOffset(slot) + 960))
                    .containsOnly(slot);
        }
    }

    @Test
    void compactionReleasesRemovedBlocks() {
        BlockStore<float[]> store = new BlockStore<>(float[]::new);
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            store.put(slot, new float[1_000], 0, 1_000);
        }
        for (int slot = 1; slot < SLOT_COUNT; slot++) {
            store.remove(slot);
        }

        store.compactIfSparse();

        assertThat(store.getArray().length).isBetween(1_000, 2_000);
    }
}
