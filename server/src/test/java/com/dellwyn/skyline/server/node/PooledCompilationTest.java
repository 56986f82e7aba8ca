package com.dellwyn.skyline.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.proto.Member;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PooledCompilationTest {
    @ParameterizedTest
    @CsvSource({
        "coordinator, true, true",
        "'', false, true",
        "'', true, false",
        "partition, false, false",
        "gateway, false, false"
    })
    void warmsUpOnlyCoordinatorsAndSpares(String pool, boolean hasControlReplica, boolean expected) {
        Member member = Member.newBuilder()
                .addAllRoles(Roles.ALL)
                .addAllIdleRoles(Stream.of(Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY)
                        .filter(role -> !role.equals(pool))
                        .toList())
                .build();

        assertThat(PooledCompilation.needsFullWarmup(member, hasControlReplica)).isEqualTo(expected);
    }
}
