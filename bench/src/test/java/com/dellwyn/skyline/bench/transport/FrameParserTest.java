package com.dellwyn.skyline.bench.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.WatchFrame;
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

        assertThat(FrameParser.parseFrame(json.getBytes(UTF_8), _ -> true))
                .isEqualTo(Requests.parseJson(json, WatchFrame.newBuilder()).build());
        assertThatThrownBy(() -> FrameParser.parseFrame("{\"other\": 1}".getBytes(UTF_8), _ -> true))
                .hasMessageContaining("other is not a field");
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

        assertThat(FrameParser.parseFrame(json.getBytes(UTF_8), "b"::equals)).isEqualTo(expected.build());
    }
}
