package com.dellwyn.skyline.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.client.HealthCheck.Reachability;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CutOffCheckTest {
    @ParameterizedTest
    @CsvSource({
        "INCOMPLETE, COMPLETE, true, true",
        "INCOMPLETE, UNSETTLED, false, true",
        "INCOMPLETE, INCOMPLETE, false, true",
        "INCOMPLETE, UNKNOWN, false, true",
        "UNSETTLED, COMPLETE, false, true",
        "COMPLETE, COMPLETE, false, false",
        "UNKNOWN, COMPLETE, false, false"
    })
    void gatewayIsCutOffOnlyWhileAnotherReachesMore(
            Reachability own, Reachability other, boolean isCutOff, boolean needsCheck) {
        var gateway = new Gateway(URI.create("http://127.0.0.1:1"));
        var alternative = new Gateway(URI.create("http://127.0.0.1:2"));
        gateway.isCutOff = !isCutOff;

        var check = new CutOffCheck(gateway, () -> List.of(alternative), probed -> probed == gateway ? own : other);

        assertThat(check.checkGateway()).isEqualTo(needsCheck);
        assertThat(gateway.isCutOff).isEqualTo(isCutOff);
    }
}
