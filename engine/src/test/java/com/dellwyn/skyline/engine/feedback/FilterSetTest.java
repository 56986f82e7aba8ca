package com.dellwyn.skyline.engine.feedback;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.model.Criteria;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FilterSetTest {
    private static final int[] MAX_FIELDS = {Criteria.MAX_PRICE, Criteria.MAX_RATING, Criteria.MAX_HOURS, Keys.MAX_LEVEL
    };

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void keysCompareFieldByField() {
        for (int count = 0; count < 20_000; count++) {
            int[] left = drawFields();
            int[] right = drawFields();

            assertThat(Keys.covers(pack(left), pack(right)))
                    .isEqualTo(IntStream.range(0, 4).allMatch(field -> left[field] <= right[field]));
            assertThat(Keys.selectWorst(pack(left), pack(right)))
                    .isEqualTo(pack(IntStream.range(0, 4)
                            .map(field -> Math.max(left[field], right[field]))
                            .toArray()));
            assertThat(Keys.covers(Keys.NONE, pack(right))).isFalse();
        }
    }

    @Test
    void receiverFindsTheFiltersThatAScanOfTheSenderFinds() {
        FilterSet sent = FilterSet.EMPTY;
        FilterSet received = FilterSet.EMPTY;
        for (int count = 0; count < 200; count++) {
            FilterSet next = drawNextSet(sent);
            received = received.applyDifference(next.encodeDifference(count % 7 == 0 ? FilterSet.EMPTY : sent));
            sent = next;

            long key = pack(drawFields());
            char[] found = new char[next.cells.getCellCount() + 1];
            int foundCount = received.cells.findCovering(key, found.length, found);
            assertThat(IntStream.range(0, foundCount).map(index -> found[index]).toArray())
                    .isEqualTo(IntStream.range(0, next.cells.getCellCount())
                            .filter(cell -> Keys.covers(next.cells.getKey(cell), key))
                            .toArray());
        }
    }

    @Test
    void refusesADifferenceForAnotherBase() {
        FilterSet first = drawNextSet(FilterSet.EMPTY);
        FilterSet second = new FilterSet(2, 2, false, first.getReference(), new FilterCells(first.cells));

        assertThatThrownBy(() -> FilterSet.EMPTY.applyDifference(second.encodeDifference(first)))
                .hasMessageContaining("base generation 1");
    }

    @Test
    void corruptDifferenceIsRefusedOrGivesASearchableSet() {
        FilterSet base = drawNextSet(FilterSet.EMPTY);
        int refusedCount = 0;
        for (int count = 0; count < 3_000; count++) {
            byte[] difference = drawNextSet(base).encodeDifference(base);
            difference[random.nextInt(Math.min(difference.length, 70))] = (byte) random.nextInt();
            try {
                FilterSet set = base.applyDifference(
                        count % 9 == 0 ? Arrays.copyOf(difference, random.nextInt(difference.length)) : difference);
                assertThat(set.cells.findCovering(pack(MAX_FIELDS), set.getDepth(), new char[FilterSet.MAX_DEPTH]))
                        .isBetween(0, set.getDepth());
            } catch (IllegalArgumentException e) {
                assertThat(e).hasMessageContaining("has the invalid");
                refusedCount++;
            }
        }
        assertThat(refusedCount).isBetween(300, 2_700);
    }

    private FilterSet drawNextSet(FilterSet previous) {
        FilterCells cells = previous.getGeneration() % 40 == 0
                ? new FilterCells(random.nextInt(1, 20))
                : new FilterCells(previous.cells);
        for (int count = random.nextInt(200); count > 0; count--) {
            cells.setKey(random.nextInt(cells.getCellCount()), random.nextInt(3) == 0 ? Keys.NONE : pack(drawFields()));
        }
        return new FilterSet(previous.getGeneration() + 1, 2, false, new Direction(0, 0, 1), cells);
    }

    private int[] drawFields() {
        return Arrays.stream(MAX_FIELDS)
                .map(max -> random.nextBoolean() ? random.nextInt(max) : random.nextInt(2) * max)
                .toArray();
    }

    private static long pack(int[] fields) {
        return Keys.pack(Criteria.packCosts(fields[0], fields[1], fields[2]), fields[3]);
    }
}
