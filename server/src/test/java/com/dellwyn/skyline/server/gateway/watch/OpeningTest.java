package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.ResumePoint;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client holds cut 2, and the shadow has published only cut 1. */
class OpeningTest {
    private static final long SOURCE_KEY = 1;
    private static final long OTHER_KEY = 2;

    private final Opening source = createOpening(SOURCE_KEY);
    private final Opening shadow = createOpening(OTHER_KEY);

    @BeforeEach
    void publishFirstCut() {
        addFrame(source, 1);
        addFrame(shadow, 1);
    }

    @Test
    void namesTheCommonCutAndTheChangesSince() {
        source.isStreaming = true;
        addFrame(source, 2, createDelta(SOURCE_KEY, "own"));
        addFrame(source, 2, createDelta(OTHER_KEY, "other"));

        ResumePoint point = findCommonPoint();

        assertThat(point.getCutList()).containsExactly(1L);
        assertThat(point.getLaterChanges().toStringUtf8()).isEqualTo("own");
    }

    @Test
    void findsNoPointInTheFramesOfAnUnansweredPromotion() {
        addFrame(source, 2);

        assertThat(findCommonPoint()).isNull();
    }

    @Test
    void findsNoPointBeforeADeltaThatRepeatsItsCut() {
        source.isStreaming = true;
        addFrame(source, 2, createDelta(SOURCE_KEY, "own"));
        addFrame(source, 2, createDelta(SOURCE_KEY, "delegation"));

        assertThat(findCommonPoint()).isNull();
    }

    private ResumePoint findCommonPoint() {
        return shadow.findCommonPoint(ResumePoint.newBuilder().addCut(2).build(), Cut.create(1, _ -> 2), source);
    }

    private static Opening createOpening(long key) {
        Opening opening = new Opening(key, null, null, null);
        opening.progress = new ZoneProgress(key, () -> 0, 0);
        return opening;
    }

    private static QueryDelta createDelta(long queryKey, String changes) {
        return QueryDelta.newBuilder()
                .setQueryKey(queryKey)
                .setChanges(ByteString.copyFromUtf8(changes))
                .build();
    }

    private static void addFrame(Opening opening, long sequence, QueryDelta... deltas) {
        ZoneFrame frame = ZoneFrame.newBuilder().addAllDeltas(List.of(deltas)).build();
        opening.progress.addFrame(frame, Cut.create(1, _ -> sequence), 0);
    }
}
