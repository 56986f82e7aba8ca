package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EquipmentHintTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "Refer | 0 | equipment is \"refer\", which few or no trucks have; the fleet's names include flatbed, reefer",
                "Reefer | 0 | ``",
                "`` | 0 | ``",
                "rare | 1 | ``"
            })
    void onlyAnEmptyAnswerForAnUnknownNameHasAHint(String equipment, int truckCount, String expectedHint) {
        FakeAdmin admin = new FakeAdmin();
        admin.clusterLoad = ClusterLoad.newBuilder()
                .addAllEquipmentNames(List.of("reefer", "flatbed"))
                .build();

        SkylineResponse response = EquipmentHint.addHint(
                SkylineResponse.newBuilder().setTotalCount(truckCount).build(),
                SkylineRequest.newBuilder().setEquipment(equipment).build(),
                admin);

        assertThat(response.getHint()).isEqualTo(expectedHint);
    }
}
