package com.dellwyn.skyline.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.Truck;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class AnswerStateTest {
    @Test
    void reportsTheNetChangeOfRandomResetsAndDeltas() {
        Random random = new Random(1);
        AnswerState state = new AnswerState();
        Map<String, Member> expected = new HashMap<>();
        for (int step = 0; step < 2_000; step++) {
            Map<String, Member> previous = Map.copyOf(expected);
            boolean isReset = random.nextInt(3) == 0;
            if (isReset) {
                expected.clear();
            }
            PackedChanges changes = new PackedChanges();
            for (int count = random.nextInt(12); count > 0; count--) {
                addRandomChange(random, changes, expected);
            }

            AnswerChange change = state.applyAnswer(
                    PackedAnswer.newBuilder()
                            .setReset(isReset)
                            .setChanges(changes.drain())
                            .build(),
                    1,
                    List.of(),
                    false);

            assertThat(state.copyMembers()).isEqualTo(expected);
            assertThat(change.upserts())
                    .containsExactlyInAnyOrderElementsOf(expected.values().stream()
                            .filter(member -> !previous.containsValue(member))
                            .toList());
            assertThat(change.removals())
                    .containsExactlyInAnyOrderElementsOf(previous.keySet().stream()
                            .filter(truckId -> !expected.containsKey(truckId))
                            .toList());
        }
    }

    private static void addRandomChange(Random random, PackedChanges changes, Map<String, Member> expected) {
        String truckId = "T" + random.nextInt(5);
        byte[] id = truckId.getBytes(UTF_8);
        Member.Builder member = Member.newBuilder().setTruckId(truckId).setProbability(random.nextInt(1, 3) / 2.0);
        switch (random.nextInt(4)) {
            case 0 -> {
                changes.addRemoval(id, 0, id.length);
                expected.remove(truckId);
            }
            case 1 -> {
                member.setTruck(Truck.newBuilder().setRating(random.nextInt(2)));
                changes.addDetailedUpsert(id, 0, id.length, member.build().toByteArray());
                expected.put(truckId, member.build());
            }
            default -> {
                changes.addUpsert(id, 0, id.length, member.getProbability());
                expected.put(truckId, member.build());
            }
        }
    }
}
