package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import org.junit.jupiter.api.Test;

class EquipmentQuotaTest extends Ticker {
    private long nowNanos;

    @Override
    public long read() {
        return nowNanos;
    }

    @Test
    void refusesNewNamesPastTheLimitUntilOthersExpire() {
        EquipmentQuota quota = new EquipmentQuota(this);
        for (int index = 0; index < EquipmentQuota.MAX_NAME_COUNT; index++) {
            quota.admitName("type_" + index);
        }

        assertThatThrownBy(() -> quota.admitName("reefer"))
                .hasMessageContainingAll("RESOURCE_EXHAUSTED", "reefer", "64");
        assertThatCode(() -> quota.admitName("type_0")).doesNotThrowAnyException();
        nowNanos += EquipmentQuota.WINDOW.toNanos() + 1;
        assertThatCode(() -> quota.admitName("reefer")).doesNotThrowAnyException();
    }
}
