package com.dellwyn.skyline.server.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.PackedChanges;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class PackedChangesFuzzTest {
    /** Each change is the truck id of a removal or the {@link Member} of an upsert. */
    private final List<Object> expected = new ArrayList<>();

    private final List<Integer> endOffsets = new ArrayList<>();

    @Test
    void prefixDecodesToItsChangesOrIsRefusedInsideAChange() {
        Fuzz.runSeeds(5_000, random -> {
            ByteString changes = encodeChanges(random);
            assertThat(decodeChanges(changes)).isEqualTo(expected);

            ByteString prefix = changes.substring(0, 1 + random.nextInt(changes.size()));
            int changeCount = endOffsets.indexOf(prefix.size()) + 1;
            if (changeCount > 0) {
                assertThat(decodeChanges(prefix)).isEqualTo(expected.subList(0, changeCount));
            } else {
                assertThatIllegalArgumentException()
                        .isThrownBy(() -> decodeChanges(prefix))
                        .withMessageStartingWith("changes ");
            }
        });
    }

    /** The encoding relies on its transport's checksums, so a corrupt value can decode to another. */
    @Test
    void corruptChangesAreRefusedWithAnOffsetOrDecode() {
        Fuzz.runSeeds(20_000, random -> {
            byte[] corrupt = Fuzz.corruptBytes(encodeChanges(random).toByteArray(), random);
            try {
                assertThat(decodeChanges(ByteString.copyFrom(corrupt))).hasSizeLessThanOrEqualTo(corrupt.length / 2);
            } catch (IllegalArgumentException e) {
                assertThat(e).hasMessageMatching("changes .* offset \\d+.*");
            }
        });
    }

    private ByteString encodeChanges(Random random) {
        expected.clear();
        endOffsets.clear();
        var packed = new PackedChanges();
        for (int count = random.nextInt(1, 12); count > 0; count--) {
            String truckId =
                    random.nextBoolean() ? "T".repeat(random.nextInt(1, 65)) : "é".repeat(random.nextInt(1, 33));
            byte[] id = truckId.getBytes(UTF_8);
            Member.Builder member = Member.newBuilder()
                    .setTruckId(truckId)
                    .setProbability(random.nextBoolean() ? 1 : random.nextDouble());
            int kind = random.nextInt(3);
            switch (kind) {
                case 0 -> packed.addRemoval(id, 0, id.length);
                case 1 -> packed.addUpsert(id, 0, id.length, member.getProbability());
                default ->
                    packed.addDetailedUpsert(
                            id,
                            0,
                            id.length,
                            member.setExpectedDistanceMiles(random.nextDouble())
                                    .build()
                                    .toByteArray());
            }
            expected.add(kind == 0 ? truckId : member.build());
            endOffsets.add(packed.getByteCount());
        }
        return packed.drain();
    }

    private static List<Object> decodeChanges(ByteString changes) {
        List<Object> decoded = new ArrayList<>();
        PackedChanges.decodeMembers(changes, decoded::add, decoded::add);
        return decoded;
    }
}
