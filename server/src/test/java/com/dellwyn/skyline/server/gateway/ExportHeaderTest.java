package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.ExportPage;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ExportHeaderTest {
    /** The default of aiohttp. */
    private static final int MAX_HEADER_BYTES = 8_190;

    private static final ExportPage PAGE = ExportPage.newBuilder()
            .addAllCut(Collections.nCopies(4_096, 1L << 50))
            .build();

    @Test
    @ExpectedToFail(value = "skyline-cut has 17 bytes per partition", withExceptions = AssertionError.class)
    void headersFitCommonClientsWithTheMostPartitions() {
        assertThat(countHeaderBytes(false)).isLessThanOrEqualTo(MAX_HEADER_BYTES);
    }

    @Test
    void headersFitCommonClientsIfTheCutIsInTheBody() {
        assertThat(countHeaderBytes(true)).isLessThanOrEqualTo(MAX_HEADER_BYTES);
    }

    private static int countHeaderBytes(boolean hasCutInBody) {
        return HttpApi.createExportHeaders(PAGE, hasCutInBody).stream()
                .mapToInt(header -> header.getValue().length())
                .sum();
    }
}
