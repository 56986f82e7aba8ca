package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.BlockReference;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.PackedDetails;
import com.google.protobuf.ByteString;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class PackedEncoderTest {
    private static final byte[] TRUCK_ID = {'T'};

    @Test
    void serializesDetailsAndKeepsBlocksBetweenTheSameChanges() throws IOException {
        PackedDetails details = new PackedDetails(0.5, 12.25, 1, ByteString.EMPTY);
        details.setState(2_100, 450, 800, 17, 1);
        details.addFix(418_800_000, -876_300_000, 1);
        Member.Builder member = Member.newBuilder()
                .setTruckId("T")
                .setProbability(0.5)
                .setExpectedDistanceMiles(12.25)
                .setFixesObservedAtMs(17);
        member.getTruckBuilder()
                .setTruckId("T")
                .setPricePerMile(2.1)
                .setRating(4.5)
                .setHoursLeft(8)
                .setAvailable(true)
                .addFixesBuilder()
                .setLat(41.88)
                .setLon(-87.63)
                .setWeight(1);

        assertThat(PackedEncoder.serializeDetails(createAnswer(details.finishMember())))
                .isEqualTo(createAnswer(member.build().toByteArray()));
    }

    private static PackedAnswer createAnswer(byte[] member) {
        PackedAnswer.Builder answer = PackedAnswer.newBuilder().setQueryId("q");
        PackedChanges changes = new PackedChanges();
        for (int index = 0; index < 2; index++) {
            changes.addDetailedUpsert(TRUCK_ID, 0, 1, member);
            answer.addBlockReferences(
                    BlockReference.newBuilder().setIndex(index).setOffset(changes.getByteCount()));
            changes.addRemoval(TRUCK_ID, 0, 1);
            changes.addUpsert(TRUCK_ID, 0, 1, 0.25);
        }
        return answer.setChanges(changes.drain()).build();
    }
}
