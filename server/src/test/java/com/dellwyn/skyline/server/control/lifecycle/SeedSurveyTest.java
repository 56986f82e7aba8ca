package com.dellwyn.skyline.server.control.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.runtime.SystemRuntime;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SeedSurveyTest {
    @ParameterizedTest
    @CsvSource({
        "own own,true,false",
        "own -,true,false",
        "- -,true,false",
        "own other,false,false",
        "other -,false,false",
        "other other,false,true",
        "own own other,true,false",
        "other third,false,false"
    })
    void followsTheMajorityOfTheOtherSeeds(String seedClusterIds, boolean mayJoin, boolean mustExit) {
        String[] clusterIds = seedClusterIds.split(" ", -1);
        SeedSurvey survey = new SeedSurvey(
                IntStream.range(0, clusterIds.length).boxed().toList(),
                nodeId -> clusterIds[nodeId].replace("-", ""),
                SystemRuntime.INSTANCE);

        assertThat(survey.findJoinRefusal("own").isEmpty()).isEqualTo(mayJoin);
        if (mustExit) {
            assertThatThrownBy(() -> survey.verifyClusterId("own")).hasMessageContainingAll("id own", "0=other");
        } else {
            assertThatCode(() -> survey.verifyClusterId("own")).doesNotThrowAnyException();
        }
    }
}
