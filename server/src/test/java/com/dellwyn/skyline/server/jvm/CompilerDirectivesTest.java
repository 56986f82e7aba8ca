package com.dellwyn.skyline.server.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CompilerDirectivesTest {
    @ParameterizedTest
    @CsvSource({
        "6, 3, -Xss1m, true",
        "7, 3, -Xss1m, false",
        "1, 1, -Xss1m, true",
        "2, 1, -Xss1m, false",
        "6, 3, -Dskyline.optimizeEngineOnly=false, false",
        "32, 1, -Dskyline.optimizeEngineOnly=true, true"
    })
    void reservesTheOptimizingCompilerOnFewCoresUnlessOverridden(
            int coreCount, int nodesPerMachine, String extraFlag, boolean isEnabled) {
        List<String> flags = CompilerDirectives.createFlags(coreCount, nodesPerMachine, List.of(extraFlag));

        assertThat(flags.contains("-Dskyline.optimizeEngineOnly=true")).isEqualTo(isEnabled);
    }
}
