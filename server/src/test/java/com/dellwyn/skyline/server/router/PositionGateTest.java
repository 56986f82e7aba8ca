package com.dellwyn.skyline.server.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class PositionGateTest {
    private final UpdateRequest.Builder request = UpdateRequest.newBuilder();
    private final FieldUpdate.Builder stored = FieldUpdate.newBuilder();

    @Test
    void positionOfAnUpdateIsCheckedOnlyInVersionEight() {
        request.addUpdatesBuilder()
                .setTruckId("probe")
                .getSourcePositionBuilder()
                .setPosition(-1);

        assertThatThrownBy(() -> validateUpdate(7)).hasMessageStartingWith("UNAVAILABLE");
        assertThatThrownBy(() -> validateUpdate(8)).hasMessageContaining("source_position.position is -1");
        assertThat(UpdateValidator.findInvalidUpdates(request.build()).toString())
                .doesNotContain("is -1");
    }

    @Test
    void restoredPositionsNeedVersionEight() {
        request.addUpdatesBuilder();
        assertThat(validateUpdate(7)).isEqualTo(stored.build());

        stored.getRestoredBuilder().addPositionsBuilder();

        assertThatThrownBy(() -> validateUpdate(7)).hasMessageContaining("upgrade finalize");
        assertThat(validateUpdate(8)).isEqualTo(stored.build());
    }

    private FieldUpdate validateUpdate(int activeVersion) {
        var view = (ClusterView) Proxy.newProxyInstance(
                ClusterView.class.getClassLoader(), new Class<?>[] {ClusterView.class}, (_, _, _) -> activeVersion);
        return PositionGate.guardValidator(request.build(), _ -> stored.build(), () -> view)
                .apply(0);
    }
}
