package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.NodeSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Without type profiles, C2 can compile the kernels with the Vector API's Java fallback. See journal/restarts.md. */
final class TypeProfileFlagsTest {
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    @Test
    void nodeWithOneCoreCollectsProfiles() {
        assertThat(listDisabledProfiles(CORE_COUNT)).isEmpty();
    }

    @Test
    void nodeWithLessThanOneCoreCollectsProfiles() {
        assertThat(listDisabledProfiles(CORE_COUNT + 1)).isEmpty();
    }

    private static List<String> listDisabledProfiles(int nodesPerMachine) {
        NodeSettings settings =
                NodeSettings.newBuilder().setNodesPerMachine(nodesPerMachine).build();
        return JvmOptions.createFlags(settings, 8_192, "", "").stream()
                .filter(flag -> flag.startsWith("-XX:-C1Profile"))
                .toList();
    }
}
