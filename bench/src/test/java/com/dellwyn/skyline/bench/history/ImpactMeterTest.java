package com.dellwyn.skyline.bench.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.bench.history.History.Frame;
import com.dellwyn.skyline.bench.history.History.Interval;
import com.dellwyn.skyline.bench.history.History.QueryTrace;
import com.dellwyn.skyline.bench.history.History.Restart;
import com.dellwyn.skyline.bench.history.History.ScheduledWrite;
import com.dellwyn.skyline.bench.history.History.Write;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ImpactMeterTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final History history = new History(1);

    @Test
    void delayRunsFromTheScheduledSendToTheSlowestQuery() {
        addWrite(11, 13, 1, null);
        addQuery("fast", createFrame(0, 0), createFrame(12, 1));
        addQuery("slow", createFrame(0, 0), createFrame(12, 0), createFrame(16, 1), createFrame(30, 1));

        Impact impact = measureImpact(10, 20);

        assertThat(impact.maxMs()).isEqualTo(5_000);
        assertThat(impact.p99Ms()).isCloseTo(5_000, within(10L));
        // One of two queries is late from 13 s to 16 s, in a window of 10 s.
        assertThat(impact.latePercent()).isCloseTo(15, within(1e-9));
    }

    @Test
    void delayIncludesAnAcknowledgementAfterTheFrame() {
        addWrite(11, 14, 1, null);
        addQuery("query", createFrame(12, 1));

        assertThat(measureImpact(10, 20).maxMs()).isEqualTo(3_000);
        assertThat(measureImpact(10, 20).p99Ms()).isCloseTo(3_000, within(10L));
    }

    @Test
    void updateCountsOnlyInTheIntervalOfItsSchedule() {
        addWrite(19, 19, 1, null);
        addWrite(25, 25, 2, null);
        addQuery("query", createFrame(0, 0), createFrame(23, 1), createFrame(26, 2));

        assertThat(measureImpact(10, 20).maxMs()).isEqualTo(4_000);
        assertThat(measureImpact(20, 30)).matches(impact -> impact.maxMs() == 1_000 && impact.latePercent() == 0);
    }

    @Test
    void failedUpdateIsOutstandingUntilTheHistoryEnds() {
        addWrite(11, 12, 0, Error.newBuilder().setCode("UNAVAILABLE").build());
        addQuery("query", createFrame(0, 0), createFrame(40, 5));

        assertThat(measureImpact(10, 20).maxMs()).isEqualTo(29_000);
    }

    @Test
    void queryThatIsResetTwiceCountsOnce() {
        List.of("twice", "resumed", "later", "unaffected").forEach(this::addQuery);
        history.restarts.addAll(List.of(
                new Restart("twice", 11 * SECOND_NS, true),
                new Restart("twice", 12 * SECOND_NS, true),
                new Restart("resumed", 12 * SECOND_NS, false),
                new Restart("later", 21 * SECOND_NS, true)));

        assertThat(measureImpact(10, 20).resetPercent()).isEqualTo(25);
    }

    private Impact measureImpact(long startSeconds, long endSeconds) {
        return new ImpactMeter(history).measureImpact(new Interval(startSeconds * SECOND_NS, endSeconds * SECOND_NS));
    }

    /** The send is as late as the result, so only the scheduled time can start the delay. */
    private void addWrite(long scheduledSeconds, long endSeconds, long sequence, Error error) {
        long endNs = endSeconds * SECOND_NS;
        history.scheduledWrites.add(new ScheduledWrite(
                scheduledSeconds * SECOND_NS,
                new Write(ByteString.EMPTY, endNs, endNs, 0, sequence, error == null, error)));
    }

    private void addQuery(String name, Frame... frames) {
        history.queries.add(new QueryTrace(name, true, new long[0], List.of(frames), List.of()));
    }

    private static Frame createFrame(long seconds, long sequence) {
        return new Frame(0, seconds * SECOND_NS, 1, new long[] {sequence}, false);
    }
}
