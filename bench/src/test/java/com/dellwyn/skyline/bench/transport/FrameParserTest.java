package com.dellwyn.skyline.bench.transport;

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

        assertThat(FrameParser.parseFrame(json))
                .isEqualTo(Requests.parseJson(json, WatchFrame.newBuilder()).build());
        assertThatThrownBy(() -> FrameParser.parseFrame("{\"other\": 1}")).hasMessageContaining("other is not a field");
    }
}
