package com.dellwyn.skyline.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.google.protobuf.ByteString;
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

    private Outcome admitUpdate(int number, long ageMs) {
        return writers.admitUpdate(
                ByteString.copyFromUtf8("T" + number),
                UpdateId.newBuilder().setNumber(number).build(),
                ageMs);
    }
}
