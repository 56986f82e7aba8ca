package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class VectorKernelsTest {
    /** A kernel that is optimized before the Vector API has type profiles allocates its vectors for ever. */
    @Test
    void kernelsKeepTheDefaultCompileThresholds() {
        assertThat(VectorKernels.createFlags()).isNotEmpty().noneMatch(flag -> flag.contains("Threshold"));
    }

    /** The JVM ignores a command for a method that does not exist. */
    @Test
    void eachNameMatchesMethodsThatPassNoVector() throws ClassNotFoundException {
        for (String name : VectorKernels.METHOD_NAMES) {
            String[] parts = name.split("::", -1);
            List<String> signatures = Arrays.stream(Class.forName(VectorKernels.PACKAGE_PREFIX + parts[0])
                            .getDeclaredMethods())
                    .filter(method -> method.getName().equals(parts[1]))
                    .map(Method::toString)
                    .toList();

            assertThat(signatures).as(name).isNotEmpty().noneMatch(text -> text.contains("jdk.incubator.vector"));
        }
    }
}
