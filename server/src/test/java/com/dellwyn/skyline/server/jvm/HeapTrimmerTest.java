package com.dellwyn.skyline.server.jvm;

import static com.dellwyn.skyline.server.jvm.HeapTrimmer.Action.COLLECT;
import static com.dellwyn.skyline.server.jvm.HeapTrimmer.Action.EXPAND;
import static com.dellwyn.skyline.server.jvm.HeapTrimmer.Action.NONE;
import static com.dellwyn.skyline.server.jvm.HeapTrimmer.Action.SHRINK;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapTrimmerTest {
    private static final long MAX_HEAP_MB = 9216;

    private final HeapTrimmer trimmer = new HeapTrimmer(MAX_HEAP_MB << 20, 384 << 20);
    private long collectionCount;
    private int collectionsPerSample = 15;

    @Test
    void collectsAfterEach128MbOfPromotion() {
        collectionsPerSample = 1;

        assertThat(selectActions(MAX_HEAP_MB, 100, 130, 60, 150, 190, 200, 200))
                .containsExactly(NONE, COLLECT, NONE, NONE, COLLECT, NONE, NONE);
    }

    @Test
    void shrinksOnlyOnceTheOldGenerationHasStoppedGrowing() {
        assertThat(selectActions(MAX_HEAP_MB, 4500, 4000, 4000)).containsExactly(COLLECT, NONE, NONE);
        assertThat(selectActions(MAX_HEAP_MB, 6500, 4000, 4000, 4000)).containsExactly(COLLECT, NONE, NONE, SHRINK);
        assertThat(selectActions(4500, 3900, 3900, 3900, 3900, 3900, 3900)).containsOnly(NONE);
    }

    @Test
    void countsGrowthBelowAnEarlierPeak() {
        assertThat(selectActions(MAX_HEAP_MB, 6000, 4000, 4400, 4400, 4400, 4400))
                .containsExactly(COLLECT, NONE, COLLECT, NONE, NONE, SHRINK);
    }

    @Test
    void keepsTheHeapOfAnIdleNodeFor600Samples() {
        collectionsPerSample = 0;

        assertThat(selectActions(
                        MAX_HEAP_MB, LongStream.generate(() -> 4000).limit(700).toArray()))
                .containsOnlyOnce(SHRINK)
                .element(600)
                .isEqualTo(SHRINK);
    }

    @Test
    void shrinksAgainWhenZonesAreDropped() {
        shrinkHeap();

        assertThat(selectActions(4500, 4000, 3000, 3000, 3000)).containsExactly(NONE, NONE, SHRINK, NONE);
    }

    @Test
    void expandsWhenTheOldGenerationFillsHalfOfTheInitialHeap() {
        assertThat(selectActions(4096, 1900, 2100)).containsExactly(COLLECT, EXPAND);
        assertThat(selectActions(8800, 3000, 5000)).containsExactly(COLLECT, COLLECT);
    }

    @Test
    void expandsOnceWhenTheLiveDataOutgrowsAShrunkHeap() {
        shrinkHeap();

        assertThat(selectActions(4500, 4000)).containsExactly(NONE);
        assertThat(selectActions(4700, 4200, 4000)).containsExactly(COLLECT, NONE);
        assertThat(selectActions(4900, 4400)).containsExactly(EXPAND);
        assertThat(selectActions(MAX_HEAP_MB, 4900, 4900, 4900, 4900, 4900, 4900, 4900))
                .as("twice the allocation of the first shrinking")
                .containsExactly(COLLECT, NONE, NONE, NONE, NONE, NONE, SHRINK);
    }

    @Test
    void leavesTheSlowGrowthOfAShrunkHeapToTheCollector() {
        shrinkHeap();

        for (long growthMb = 0; growthMb < 600; growthMb += 20) {
            assertThat(selectActions(4500 + growthMb, 4000 + growthMb)).doesNotContain(EXPAND);
        }
    }

    @Test
    void collectsEarlierNearTheMaximum() {
        assertThat(selectActions(MAX_HEAP_MB, 6800, 6810, 6830)).containsExactly(COLLECT, NONE, COLLECT);
    }

    @ParameterizedTest
    @CsvSource({"0, 33", "1536, 25", "4608, 10", "20000, 2"})
    void leavesRoomForTheYoungGenerationOfASmallHeap(long oldMb, int expectedPercent) {
        assertThat(trimmer.computeMinFreePercent(oldMb << 20)).isEqualTo(expectedPercent);
    }

    @ParameterizedTest
    @CsvSource({
        "true, 5, 100, true",
        "true, 11, 100, true",
        "true, 12, 100, false",
        "true, 5, 70, false",
        "false, 5, 100, false"
    })
    void runsOnlyWithFlagsThatPermitAConcurrentShrink(
            String isConcurrent, String minFreeRatio, String maxFreeRatio, boolean expected) {
        Map<String, String> flags = Map.of(
                "ExplicitGCInvokesConcurrent", isConcurrent,
                "MinHeapFreeRatio", minFreeRatio,
                "MaxHeapFreeRatio", maxFreeRatio);

        assertThat(HeapTrimmer.supportsFlags(flags::get)).isEqualTo(expected);
    }

    private void shrinkHeap() {
        assertThat(selectActions(MAX_HEAP_MB, 4000, 4000, 4000, 4000)).endsWith(SHRINK);
    }

    private List<HeapTrimmer.Action> selectActions(long heapMb, long... oldSizesMb) {
        return LongStream.of(oldSizesMb)
                .mapToObj(oldMb ->
                        trimmer.selectAction(oldMb << 20, heapMb << 20, collectionCount += collectionsPerSample))
                .toList();
    }
}
