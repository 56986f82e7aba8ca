package com.dellwyn.skyline.bench.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.WatchFrame;
import com.dellwyn.skyline.server.gateway.json.CompactFrameWriter;
import com.dellwyn.skyline.server.gateway.json.JsonWriter;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrameParserTest {
    @Test
    void equalsProtobufsParser() {
        String json = """
                {"cut": ["9007199254740991", 3], "stale": true, "error": null, "answers": [{"query_id": "q\\u00e9", "revision": 2,
                 "reset": true, "removals": ["a"], "upserts": [{"truck_id": "b", "probability": 0.30000000000000004},
                 {"truck_id": "c", "probability": 1, "fixes_observed_at_ms": "17",
                  "truck": {"truck_id": "c", "rating": 4.5, "fixes": [{"lat": 1e-7, "lon": -96, "weight": 1}]}}]}]}
                """;

        assertThat(new FrameParser(_ -> true).parseFrame(json.getBytes(UTF_8)))
                .isEqualTo(Requests.parseJson(json, WatchFrame.newBuilder()).build());
        assertThatThrownBy(() -> new FrameParser(_ -> true).parseFrame("{\"other\": 1}".getBytes(UTF_8)))
                .hasMessageContaining("other is not a field");
    }

    /** More trucks than slots, of which some change, and one query whose changes are skipped. */
    @Test
    void restoresCompactFrames() {
        SplittableRandom random = new SplittableRandom(1);
        CompactFrameWriter writer = new CompactFrameWriter();
        FrameParser parser = new FrameParser(queryId -> !queryId.equals("q0"));
        long compactByteCount = 0;
        long plainByteCount = 0;
        for (int frameIndex = 0; frameIndex < 1_500; frameIndex++) {
            WatchFrame.Builder frame = WatchFrame.newBuilder().addCutDelta(frameIndex);
            for (int queryIndex = 0; queryIndex < 3; queryIndex++) {
                Answer.Builder answer = frame.addAnswersBuilder()
                        .setQueryId("q" + queryIndex)
                        .setRevision(frameIndex)
                        .setReset(random.nextInt(9) == 0);
                random.ints(random.nextInt(2), 0, 99).forEach(answer::setTotalCount);
                random.ints(random.nextInt(2)).forEach(number -> answer.addRemovals("\"" + number));
                random.ints(random.nextInt(2)).forEach(number -> answer.setResumeToken("a long token " + number));
                random.ints(random.nextInt(3), 0, 1_500).forEach(index -> answer.addUpserts(drawMember(index, random)));
            }
            byte[] json = writer.encodeFrame(frame.build());
            compactByteCount += json.length;
            plainByteCount += JsonWriter.encodeMessage(frame.build()).length;
            frame.getAnswersBuilder(0).clearUpserts().clearRemovals();
            frame.getAnswersBuilderList().forEach(Answer.Builder::clearResumeToken);

            assertThat(parser.parseFrame(json)).isEqualTo(frame.build());
        }
        assertThat(compactByteCount).isLessThan(plainByteCount / 2);
    }

    private static Member drawMember(int truckIndex, SplittableRandom random) {
        Member.Builder member = Member.newBuilder().setTruckId("é" + truckIndex).setProbability(random.nextDouble());
        if (random.nextInt(9) == 0) {
            return member.build();
        }
        SplittableRandom truckRandom = new SplittableRandom(10L * truckIndex + random.nextInt(10) / 9);
        Truck.Builder truck = member.setExpectedDistanceMiles(random.nextDouble(99))
                .setFixesObservedAtMs(random.nextInt(10) / 9)
                .getTruckBuilder()
                .setTruckId(member.getTruckId())
                .setPricePerMile(truckRandom.nextInt(9_999) / 1e3)
                .setAvailable(true);
        for (int count = truckRandom.nextInt(1, 4); count > 0; count--) {
            truck.addFixesBuilder()
                    .setLat(truckRandom.nextInt(-900_000_000, 900_000_001) / 1e7)
                    .setLon(truckRandom.nextInt(-1_800_000_000, 1_800_000_001) / 1e7)
                    .setWeight(truckRandom.nextDouble());
        }
        if (truckRandom.nextBoolean()) {
            truck.setEquipment("reefer").setCarrierId("c\n").getTagsBuilder().addNames("team");
        }
        return member.build();
    }

    @Test
    void omitsOnlyTheChangesOfUnselectedQueries() {
        String json = """
                {"cut_delta": [3, -1], "answers": [
                 {"query_id": "a", "revision": 2, "upserts": [{"truck_id": "x"}], "removals": ["y"], "total_count": 7},
                 {"query_id": "b", "revision": 3, "upserts": [{"truck_id": "x"}], "removals": ["y"], "total_count": 8}],
                 "sent_at_ms": 12, "stale": false}
                """;
        WatchFrame.Builder expected = Requests.parseJson(json, WatchFrame.newBuilder());
        expected.getAnswersBuilder(0).clearUpserts().clearRemovals();

        assertThat(new FrameParser("b"::equals).parseFrame(json.getBytes(UTF_8)))
                .isEqualTo(expected.build());
    }
}
