package com.dellwyn.skyline.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.proto.Member;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PooledCompilationTest {
    @ParameterizedTest
    @CsvSource({"coordinator, true", "'', true", "partition, false", "gateway, false", "control, false"})
    void warmsUpOnlyCoordinatorsAndSpares(String activeRole, boolean expected) {
        Member member = Member.newBuilder()
                .addAllRoles(Roles.ALL)
                .addAllIdleRoles(Roles.ALL.stream()
                        .filter(role -> !role.equals(activeRole))
                        .toList())
                .build();

        assertThat(PooledCompilation.needsFullWarmup(member)).isEqualTo(expected);
    }
}
