package com.dellwyn.skyline.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Feed;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.HistoryChecker;
import com.dellwyn.skyline.bench.history.Violations;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FaultReportTest {
    private static final long SECOND_NS = 1_000_000_000;

    @ParameterizedTest
    @CsvSource({
        "KILL, 1500, 0, true",
        "KILL, 1501, 0, false",
        "KILL, 100, 5, false",
        "PAUSE, 2000, 4, true",
        "SLOW_DISK, 2001, 0, false",
        "SITE_LOSS, 5000, 9, true",
        "SITE_LOSS, 100, 10, false",
        "UPGRADE, 1000, 0, true",
        "UPGRADE, 100, 1, false"
    })
    void judgesAFaultByItsTarget(FaultKind kind, long delayMs, int resetCount, boolean expected) throws IOException {
        var history = new History(1);
        // The update precedes the fault, and the resets follow its repair.
        long scheduledNs = 9 * SECOND_NS;
        history.scheduledWrites.add(new History.ScheduledWrite(
                scheduledNs, new History.Write(ByteString.EMPTY, scheduledNs, scheduledNs, 0, 1, true, null)));
        var frame = new History.Frame(0, scheduledNs + delayMs * 1_000_000, 1, new long[] {1}, false);
        for (int index = 0; index < 1_000; index++) {
            history.queries.add(new History.QueryTrace("query " + index, true, new long[0], List.of(frame), List.of()));
            history.restarts.add(new History.Restart("query " + index, 17 * SECOND_NS, index < resetCount));
        }
        FaultReport report = createReport(history);

        report.addRun(new History.Interval(0, 30 * SECOND_NS));
        report.addFault(
                new Fault(kind, "", new History.Interval(10 * SECOND_NS, 15 * SECOND_NS), Set.of(), Set.of()),
                30 * SECOND_NS);

        JsonNode json = printJson(report);
        JsonNode row = json.get("faults").get(0);
        assertThat(json.get("end_to_end_max_ms").asLong()).isEqualTo(delayMs);
        assertThat(json.get("late_percent").asDouble() > 0).isEqualTo(delayMs > 2_000);
        assertThat(json.get("targets_missed").asInt()).isEqualTo(expected ? 0 : 1);
        assertThat(row.get("end_to_end_max_ms").asLong()).isEqualTo(delayMs);
        assertThat(row.get("reset_total_percent").asDouble()).isEqualTo(resetCount / 10.0);
        assertThat(row.get("target_met").asBoolean()).isEqualTo(expected);
    }

    @Test
    void countsAResetInItsOwnPeriod() throws IOException {
        var history = new History(1);
        for (String name : List.of("resumed", "reset")) {
            history.queries.add(new History.QueryTrace(name, true, new long[0], List.of(), List.of()));
        }
        history.restarts.add(new History.Restart("resumed", 2 * SECOND_NS, false));
        history.restarts.add(new History.Restart("reset", 7 * SECOND_NS, true));
        FaultReport report = createReport(history);

        report.addPeriods(new History.Interval(SECOND_NS, 12 * SECOND_NS));

        JsonNode periods = printJson(report).get("periods");
        assertThat(periods.findValuesAsText("start_ms")).containsExactly("1000", "6000", "11000");
        assertThat(periods.findValuesAsText("reset_percent")).containsExactly("0.0", "50.0", "0.0");
    }

    private static FaultReport createReport(History history) {
        var violations = new Violations();
        return new FaultReport(history, violations, new HistoryChecker(history, new Feed(1, violations), violations));
    }

    private static JsonNode printJson(FaultReport report) throws IOException {
        var output = new StringWriter();
        report.printReport(true, new PrintWriter(output));
        return new ObjectMapper().readTree(output.toString());
    }
}
