package com.dellwyn.skyline.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class OracleVectorsTest {
    @ParameterizedTest
    @MethodSource(WorkedCase.FILES)
    void answersEqualTheWorkedCase(Path file) throws IOException {
        WorkedCase workedCase = WorkedCase.read(file);
        Oracle oracle = new Oracle();
        workedCase.updates().forEach(oracle::applyUpdate);

        workedCase.expectedAnswers().forEach((query, expected) -> {
            ExpectedAnswer answer = oracle.computeAnswer(query);
            assertThat(answer.getMembers()).containsOnlyKeys(expected.keySet());
            assertThat(answer.findDifferences(expected)).isEmpty();
        });
    }
}
