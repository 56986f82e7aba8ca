package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compiles one engine class with a fault, and requires that the seeds of {@link SimulationTest} find it. */
class PlantedFaultTest {
    private static final String CLASS_PATH = System.getProperty("java.class.path");

    @TempDir
    Path outputDirectory;

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = ';', textBlock = """
        dropped sub-threshold rival ; zone/Evaluator ; probability.addRival( ; if (!isBelowThreshold(rivalSlots.getInt(position), parameters)) probability.addRival(
        skipped support check ; zone/Zone ; isConsistent = filters.checkSupport() && hideCandidates() ; isConsistent = (filters.checkSupport() && hideCandidates()) | true
        inward-rounded bound ; geometry/Ball ; Math.nextUp( ; 0.95f * Math.nextDown(
        accepted outdated offer ; candidate/CandidateStream ; states.get(slot) - receivedCount < 0 ; receivedCount >= 0
        ignored handoff dependency ; zone/CutAssembler ; reached < dependency.getValue() ; reached < -1
        """)
    void simulationFindsWrongAnswer(String fault, String className, String correctCode, String faultyCode)
            throws Exception {
        compileWithFault(className, correctCode, faultyCode);
        List<URL> urls = new ArrayList<>(List.of(outputDirectory.toUri().toURL()));
        for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        try (var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
            Method runSeeds =
                    loader.loadClass(Simulation.class.getName()).getMethod("runSeeds", long.class, long.class);

            assertThatThrownBy(
                            () -> {
                                for (long seed = 0; seed < SimulationTest.SEED_COUNT; seed++) {
                                    runSeeds.invoke(null, seed, seed + 1);
                                }
                            },
                            fault)
                    .rootCause()
                    .hasMessageContaining("wrong answer");
        }
    }

    private void compileWithFault(String className, String correctCode, String faultyCode) throws IOException {
        Path original = Path.of(
                System.getProperty("skyline.root"),
                "engine/src/main/java/com/dellwyn/skyline/engine",
                className + ".java");
        String source = Files.readString(original);
        assertThat(source).containsOnlyOnce(correctCode);
        source = source.replace(correctCode, faultyCode);
        if (faultyCode.contains("isBelowThreshold")) {
            source = source.substring(0, source.lastIndexOf('}')) + """
                    private boolean isBelowThreshold(int slot, QueryParameters parameters) {
                        return trucks.current.contains(slot)
                                && Explanation.compute(trucks.current, trucks.current.copyTruck(slot), new QueryParameters(parameters.pickup(), 1, Criteria.WORST, Long.MAX_VALUE, false)).probability() < parameters.threshold();
                    }}
                    """;
        }
        Path faulty = Files.writeString(outputDirectory.resolve(original.getFileName()), source);
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler()
                .run(
                        null,
                        null,
                        errors,
                        "-proc:none",
                        "-cp",
                        CLASS_PATH,
                        "-d",
                        outputDirectory.toString(),
                        faulty.toString());
        assertThat(exitCode).as("javac printed %s", errors).isZero();
    }
}
