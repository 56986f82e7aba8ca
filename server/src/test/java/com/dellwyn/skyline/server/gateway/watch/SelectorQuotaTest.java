package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class SelectorQuotaTest {
    private long nowNanos;
    private final SelectorQuota quota = new SelectorQuota("dry_van"::equals, () -> nowNanos);

    @Test
    void nameCountsWhileAQueryUsesItAndForTheRetentionAfterwards() {
        for (int index = 0; index < SelectorQuota.MAX_NAME_COUNT; index++) {
            quota.acquireName("type_" + index);
        }
        quota.acquireName("");
        quota.acquireName("type_0");
        quota.releaseName("type_0");
        nowNanos += SelectorQuota.RETENTION.toNanos() + 1;
        assertRefused("reefer");

        quota.releaseName("type_0");
        assertRefused("reefer");

        nowNanos += SelectorQuota.RETENTION.toNanos() + 1;
        assertThatCode(() -> quota.acquireName("reefer")).doesNotThrowAnyException();
        assertRefused("flatbed");
    }

    @Test
    void unusedNamesDoNotLockOutThoseOfTheFleet() {
        for (int index = 0; index < SelectorQuota.MAX_NAME_COUNT; index++) {
            quota.acquireName("unused_" + index);
        }

        assertRefused("unused");
        assertThatCode(() -> quota.acquireName("dry_van")).doesNotThrowAnyException();
    }

    private void assertRefused(String equipment) {
        assertThatThrownBy(() -> quota.acquireName(equipment))
                .hasMessageContainingAll("RESOURCE_EXHAUSTED", equipment, "64");
    }
}
