package com.dellwyn.skyline.bench.stress;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One short run of {@link MemoryStress}. It requires no speed, because other tests may saturate the machine. */
final class MemoryStressTest {
    @Test
    void smallestHeapRefusesFiltersAndQueriesInsteadOfExiting(@TempDir Path directory) throws Exception {
        StressPlan plan = new StressPlan(
                1,
                1,
                256,
                4,
                40_000,
                4,
                false,
                3_000,
                EnumSet.of(StressPlan.Load.SHARED_FILTERS, StressPlan.Load.SMALL_QUERIES),
                0,
                Duration.ofSeconds(15),
                Duration.ofSeconds(12));
        try (MemoryStress stress = new MemoryStress(plan, directory)) {
            Map<String, Long> outcomeCounts = stress.runLoad(Duration.ofMinutes(3));

            assertThat(stress.violations)
                    .as("%s %s", stress.notes, outcomeCounts)
                    .isEmpty();
        }
    }
}
