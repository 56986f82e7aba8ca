package com.dellwyn.skyline.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;

class WritersTest {
    private final Writers writers = new Writers();

    @Test
    void largeIdleWriterFreesItsNumbersAndStillRepeatsNoUpdate() {
        for (int number = 0; number < 40_000; number++) {
            admitUpdate(number, 0);
        }
        writers.pruneIfDue(0, 60_000);
        assertThat(admitUpdate(7, 60_000)).isEqualTo(Outcome.SUPERSEDED);

        writers.pruneIfDue(60_000, 122_000);

        assertThat(writers.getByteCount()).isLessThan(300);
        assertThat(admitUpdate(39_999, 122_000)).isEqualTo(Outcome.FORGOTTEN);
        assertThat(admitUpdate(40_000, 122_000)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void handoffSelectsWritersWhoseNumbersExceedThePartitionsLimit() {
        for (int truckIndex = 0; truckIndex < 60_000; truckIndex++) {
            writers.admitUpdate(
                    ByteString.copyFromUtf8("T" + truckIndex),
                    createUpdateId(truckIndex),
                    CarrierWriters.NO_CARRIER,
                    true,
                    0);
        }
        writers.pruneIfDue(0, 122_000);

        for (int truckIndex = 0; truckIndex < 60_000; truckIndex += 2_999) {
            ByteString truckId = ByteString.copyFromUtf8("T" + truckIndex);
            Writers target = new Writers();
            target.mergeStates(writers.copyForTrucks(List.of(truckId), 122_000), 0);

            assertThat(target.getByteCount()).isLessThan(writers.getByteCount() / 100);
            assertThat(target.admitUpdate(truckId, createUpdateId(truckIndex), CarrierWriters.NO_CARRIER, true, 0))
                    .isNotEqualTo(Outcome.APPLIED);
        }
    }

    /** Each writer updates three consecutive trucks. */
    private static UpdateId createUpdateId(int truckIndex) {
        return UpdateId.newBuilder()
                .setWriterId(truckIndex / 3)
                .setNumber(truckIndex % 3)
                .build();
    }

    private Outcome admitUpdate(int number, long ageMs) {
        return writers.admitUpdate(
                ByteString.copyFromUtf8("T" + number),
                UpdateId.newBuilder().setNumber(number).build(),
                CarrierWriters.NO_CARRIER,
                true,
                ageMs);
    }
}
