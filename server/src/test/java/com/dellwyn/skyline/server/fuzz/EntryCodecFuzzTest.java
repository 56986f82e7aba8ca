package com.dellwyn.skyline.server.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.stream.ZoneLogEntry;
import com.dellwyn.skyline.server.coordinator.log.EntryCodec;
import com.dellwyn.skyline.server.proto.ZoneLogRecord;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class EntryCodecFuzzTest {
    /** A change of these bytes needs a new peer protocol. */
    @Test
    void encodingIsFixed() {
        var entry =
                new ZoneLogEntry(new long[] {9}, new int[] {1, 258}, new byte[][] {{7, 8}, null}, new long[] {3, -1});

        assertThat(HexFormat.of()
                        .formatHex(EntryCodec.encodeEntry(entry).getChanges().toByteArray()))
                .isEqualTo(
                        "01000000" + "0300000000000000" + "0200" + "0708" + "02010000" + "ffffffffffffffff" + "0000");
    }

    @Test
    void recordDecodesToItsEntry() {
        Fuzz.runSeeds(1_000, random -> {
            ZoneLogEntry expected = createEntry(random);

            ZoneLogRecord received = ZoneLogRecord.parseFrom(
                    EntryCodec.encodeEntry(expected).build().toByteString());

            assertThat(EntryCodec.decodeEntry(received))
                    .usingRecursiveComparison()
                    .isEqualTo(expected);
        });
    }

    /** The encoding relies on its transport's checksums, so a corrupt value can decode to another. */
    @Test
    void corruptRecordIsRefusedOrDecodedWithoutSkippingAByte() {
        Fuzz.runSeeds(5_000, random -> {
            ZoneLogRecord.Builder record = EntryCodec.encodeEntry(createEntry(random));
            record.setChanges(
                    ByteString.copyFrom(Fuzz.corruptBytes(record.getChanges().toByteArray(), random)));
            ZoneLogEntry actual;
            try {
                actual = EntryCodec.decodeEntry(record.build());
            } catch (IllegalArgumentException e) {
                assertThat(e).hasMessageContaining("offset");
                return;
            }

            assertThat(EntryCodec.encodeEntry(actual).build()).isEqualTo(record.build());
            assertThat(Arrays.stream(actual.slots())).allMatch(slot -> slot >= 0 && slot < 1 << 25);
        });
    }

    private static ZoneLogEntry createEntry(Random random) {
        byte[][] trucks = new byte[random.nextInt(6)][];
        Arrays.setAll(
                trucks,
                _ -> random.nextBoolean()
                        ? null
                        : Fuzz.createBytes(random, 1, random.nextInt(8) == 0 ? Candidate.MAX_BYTE_COUNT : 30));
        return new ZoneLogEntry(
                random.longs(random.nextInt(1, 5)).toArray(),
                random.ints(trucks.length, 0, 1 << 25).toArray(),
                trucks,
                random.longs(trucks.length).toArray());
    }
}
