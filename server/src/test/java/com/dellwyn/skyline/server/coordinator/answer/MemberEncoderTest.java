package com.dellwyn.skyline.server.coordinator.answer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.model.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MemberEncoderTest {
    @Test
    void encodesTheSameMemberAsTheGeneratedCode() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 500; count++) {
            byte[] truck = createTruck(random);
            Point pickup = Point.fromE7(drawCoordinate(random, 90), drawCoordinate(random, 180));
            double probability = drawWeight(random);

            PackedChanges changes = new PackedChanges();
            changes.addDetailedUpsert(
                    truck,
                    TruckRecord.ID_OFFSET,
                    TruckRecord.getIdLength(truck),
                    MemberEncoder.encodeMember(truck, probability, pickup));
            List<Object> members = new ArrayList<>();
            PackedChanges.decodeMembers(changes.drain(), members::add, members::add);

            assertThat(members)
                    .containsExactly(Member.newBuilder()
                            .setTruckId(TruckRecord.getId(truck))
                            .setProbability(probability)
                            .setTruck(Messages.toTruck(truck))
                            .setExpectedDistanceMiles(Candidate.computeExpectedMiles(truck, pickup))
                            .setFixesObservedAtMs(TruckRecord.getFixTimeMs(truck))
                            .build());
        }
    }

    /** Zeros and an empty equipment, which protobuf treats specially, are frequent. */
    private static byte[] createTruck(SplittableRandom random) {
        int fixCount = random.nextInt(1, TruckRecord.MAX_FIX_COUNT + 1);
        byte[] record = TruckRecord.allocate(
                "é".repeat(random.nextInt(1, 33)).getBytes(UTF_8),
                "reefer".repeat(random.nextInt(3)).getBytes(UTF_8),
                Criteria.pack(1_234 * random.nextInt(3), 250 * random.nextInt(3), 701 * random.nextInt(3)),
                random.nextLong(1L << random.nextInt(44)),
                fixCount);
        for (int index = 0; index < fixCount; index++) {
            TruckRecord.setFix(
                    record,
                    index,
                    drawCoordinate(random, 90),
                    drawCoordinate(random, 180),
                    drawWeight(random) * (1L << (random.nextInt(2) * 40)));
        }
        return Candidate.fromRecord(record);
    }

    private static double drawWeight(SplittableRandom random) {
        return random.nextBoolean() ? 1 - random.nextDouble() : random.nextInt(1, 101) / 100.0;
    }

    private static int drawCoordinate(SplittableRandom random, int maxDegrees) {
        return random.nextInt(4) == 0 ? 0 : random.nextInt(-maxDegrees * 10_000_000, maxDegrees * 10_000_000);
    }
}
