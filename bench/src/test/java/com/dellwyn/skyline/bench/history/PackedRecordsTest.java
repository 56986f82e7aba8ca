package com.dellwyn.skyline.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.workload.FleetGenerator;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.bench.workload.WorkloadKind;
import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

final class PackedRecordsTest {
    @Test
    void keepsGeneratedUpdatesInUnderHalfTheirProtobufSize() {
        var generator = new FleetGenerator(new Workload(WorkloadKind.INDEPENDENT, 0.001, 1));
        long packedBytes = 0;
        long protobufBytes = 0;
        for (int index = 0; index < 1_000; index++) {
            Update update = generator.createNextUpdate();
            ByteString packed = PackedRecords.packUpdate(update);
            assertThat(PackedRecords.unpackUpdate(packed)).isEqualTo(update);
            packedBytes += packed.size();
            protobufBytes += update.getSerializedSize();
        }
        assertThat(packedBytes).isLessThan(protobufBytes / 2);
    }

    @Test
    void keepsAbsentAndUnroundedNumbers() {
        Truck.Builder truck = Truck.newBuilder().setTruckId("A").addFixes(Fix.getDefaultInstance());
        for (double value : new double[] {-180, 180, -0.0, 0, 1e-12, 1e12, 1.0 / 3, Math.nextUp(41.0), Double.NaN}) {
            truck.addFixes(Fix.newBuilder().setLat(value).setLon(-value).setWeight(value));
        }
        assertThat(PackedRecords.unpackTruck(PackedRecords.packTruck(truck.build())))
                .isEqualTo(truck.build());
    }
}
