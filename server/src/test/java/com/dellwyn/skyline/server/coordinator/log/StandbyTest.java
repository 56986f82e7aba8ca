package com.dellwyn.skyline.server.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.stream.ZoneLogEntry;
import com.dellwyn.skyline.server.proto.ZoneLogRecord;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StandbyTest {
    private static final long HEAP_BYTES = 256 << 20;

    @ParameterizedTest
    @CsvSource({"4000000, 1", "0, 4000000"})
    void entryThatWouldOutgrowTheHeapIsRefusedBeforeTheAllocation(int slot, int truckCount) {
        byte[] record = TruckRecord.allocate(new byte[] {'T'}, new byte[0], Criteria.pack(1, 0, 0), 0, 1);
        TruckRecord.setFix(record, 0, 390_000_000, -960_000_000, 1);
        ZoneLogRecord header = EntryCodec.encodeEntry(new ZoneLogEntry(
                        new long[] {1}, new int[] {slot}, new byte[][] {Candidate.fromRecord(record)}, new long[1]))
                .setTruckCount(truckCount)
                .build();
        Standby standby = new Standby(header, 0, HEAP_BYTES);
        standby.appendRecord(header, 0);

        assertThatThrownBy(standby::trimTail).hasMessageContaining("slots, but the heap allows");
    }

    /** The last record comes 1 s after cut 3. The trim moves cut 1 to the table. */
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2", "99, 3"})
    void readerStartsAtTheHeldCutIfTheStandbyHasIt(long heldSequence, long expectedSequence) {
        Standby standby = new Standby(createRecord(1), 0, HEAP_BYTES);
        standby.appendRecord(createRecord(1).toBuilder().setEndsCheckpoint(true).build(), 0);
        for (int sequence = 2; sequence <= 4; sequence++) {
            standby.appendRecord(createRecord(sequence), TimeUnit.SECONDS.toNanos(sequence));
        }
        standby.trimTail();

        Standby.Reader reader = standby.openReader(Set.of(List.of(heldSequence)), () -> {});

        assertThat(reader.readTable().getCut()).containsExactly(expectedSequence);
    }

    private static ZoneLogRecord createRecord(long sequence) {
        return EntryCodec.encodeEntry(new ZoneLogEntry(new long[] {sequence}, new int[0], new byte[0][], new long[0]))
                .build();
    }
}
