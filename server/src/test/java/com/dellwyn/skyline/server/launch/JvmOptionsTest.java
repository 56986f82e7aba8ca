package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.NodeSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

final class JvmOptionsTest {
    @Test
    void sizesTheYoungGenerationForTheCoresWithinTheHeap() {
        assertThat(JvmOptions.computeYoungMb(1000, 8)).isEqualTo(250);
        assertThat(JvmOptions.computeYoungMb(2600, 1)).isEqualTo(384);
        assertThat(JvmOptions.computeYoungMb(9216, 10)).isEqualTo(768);
        assertThat(JvmOptions.computeYoungMb(20_000, 6)).isEqualTo(576);
        assertThat(JvmOptions.computeYoungMb(24_576, 32)).isEqualTo(1024);
    }

    @Test
    void limitsTheCompilerThreadsOfNodesThatShareALargeMachine() {
        assertThat(JvmOptions.createCompilerThreadFlags(32, 3)).containsExactly("-XX:CICompilerCount=4");
        assertThat(JvmOptions.createCompilerThreadFlags(64, 3)).containsExactly("-XX:CICompilerCount=7");
        assertThat(JvmOptions.createCompilerThreadFlags(32, 1)).isEmpty();
        assertThat(JvmOptions.createCompilerThreadFlags(4, 3)).isEmpty();
    }

    @Test
    void sizesTheHeapForTheMachine() {
        assertThat(createFlags(1, 4000, "")).contains("-Xmx2600m");
        assertThat(createFlags(3, 6000, "")).contains("-Xmx1300m");
        assertThat(createFlags(3, 128_000, "")).contains("-Xmx9216m");
    }

    @Test
    void extraFlagsReplaceTheCollectorAndTheHeapSize() {
        List<String> flags = createFlags(1, 4000, " -XX:+UseParallelGC  -Xmx1g");

        assertThat(flags).endsWith("-XX:+UseParallelGC", "-Xmx1g");
        assertThat(flags)
                .filteredOn(flag -> flag.matches(".*(GC|Xmx|HeapSize).*"))
                .hasSize(2);
    }

    @Test
    void leavesASmallHeapAndOneWithSizingFlagsToTheCollector() {
        String flag = "-XX:-G1UseAdaptiveIHOP";

        assertThat(createFlags(1, 4000, "")).contains(flag);
        assertThat(createFlags(1, 1000, "")).doesNotContain(flag);
        assertThat(createFlags(1, 4000, "-XX:+DisableExplicitGC")).doesNotContain(flag);
    }

    @Test
    void overridesNoHeapSizeOrCollectorOfTheUser() {
        NodeSettings settings = NodeSettings.newBuilder().setNodesPerMachine(1).build();
        for (String flag : List.of("-XX:MaxRAMPercentage=50", "-XX:MaxHeapSize=1g", "-XX:MaxRAM=2g", "-Xmx1g")) {
            assertThat(createFlags(1, 4000, flag)).doesNotContain("-Xmx2600m");
            assertThat(JvmOptions.createFlags(settings, 4000, "", flag)).doesNotContain("-Xmx2600m");
        }
        assertThat(JvmOptions.createFlags(settings, 4000, "", "-XX:+UseZGC"))
                .contains("-Xmx2600m")
                .doesNotContain("-XX:+UseG1GC");
        assertThat(JvmOptions.createFlags(settings.toBuilder().setHeapMb(700).build(), 4000, "", "-Xmx1g"))
                .contains("-Xmx700m");
    }

    private static List<String> createFlags(int nodesPerMachine, long memoryMb, String extraOptions) {
        NodeSettings settings =
                NodeSettings.newBuilder().setNodesPerMachine(nodesPerMachine).build();
        return JvmOptions.createFlags(settings, memoryMb, extraOptions, "");
    }
}
