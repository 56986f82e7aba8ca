package com.dellwyn.skyline.engine.zone;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.certificate.SizeLimits;
import com.dellwyn.skyline.engine.model.Criteria;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class QueryFrontierTest {
    /** The frontier grows past the size of an index and shrinks again. Few distinct values make ties at the buckets' limits. */
    @ParameterizedTest
    @ValueSource(ints = {2, 12, 500})
    void searchesEqualAScanOfAllRows(int valueCount) {
        SplittableRandom random = new SplittableRandom(valueCount);
        QueryFrontier frontier = new QueryFrontier(SizeLimits.DEFAULT.minIndexedFrontierSize());
        for (int step = 0; step < 4_000; step++) {
            long criteria =
                    Criteria.pack(random.nextInt(valueCount), random.nextInt(valueCount), random.nextInt(valueCount));
            long chord = random.nextInt(valueCount);
            int firstRow = random.nextInt(frontier.size + 1);
            BitSet expectedSlots = new BitSet();
            IntStream.range(0, frontier.size)
                    .filter(row -> dominates(criteria, chord, frontier.criteria[row], frontier.farChords[row]))
                    .forEach(row -> expectedSlots.set(frontier.slots[row]));
            BitSet slots = new BitSet();

            frontier.markDominated(criteria, chord, slots);

            assertThat(slots).isEqualTo(expectedSlots);
            assertThat(frontier.findRival(firstRow, criteria, chord))
                    .isEqualTo(IntStream.range(firstRow, frontier.size)
                            .filter(row -> dominates(frontier.criteria[row], frontier.nearChords[row], criteria, chord))
                            .findFirst()
                            .orElse(-1));
            assertThat(frontier.findMinFarChord(criteria))
                    .isEqualTo(IntStream.range(0, frontier.size)
                            .filter(row -> Criteria.isNoWorse(frontier.criteria[row], criteria))
                            .mapToLong(row -> frontier.farChords[row])
                            .min()
                            .orElse(Long.MAX_VALUE));
            if (frontier.size == 0 || random.nextDouble() < (step < 2_000 ? 0.7 : 0.3)) {
                frontier.addRow(step, criteria, chord, chord + random.nextInt(3));
            } else {
                frontier.removeRow(random.nextInt(frontier.size));
                frontier.trimIfSparse();
            }
        }
    }

    private static boolean dominates(long rivalCriteria, long rivalChord, long criteria, long chord) {
        return Criteria.isNoWorse(rivalCriteria, criteria)
                && rivalChord <= chord
                && (rivalChord < chord || rivalCriteria != criteria);
    }
}
