package com.dellwyn.skyline.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Feed;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.HistoryChecker;
import com.dellwyn.skyline.bench.history.Violations;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FaultReportTest {
    private static final long SECOND_NS = 1_000_000_000;

    @Test
    void countsAResetInItsOwnPeriod() throws IOException {
        var history = new History(1);
        for (String name : List.of("resumed", "reset")) {
            history.queries.add(new History.QueryTrace(name, true, new long[0], List.of(), List.of()));
        }
        history.restarts.add(new History.Restart("resumed", 2 * SECOND_NS, false));
        history.restarts.add(new History.Restart("reset", 7 * SECOND_NS, true));
        var violations = new Violations();
        var report =
                new FaultReport(history, violations, new HistoryChecker(history, new Feed(1, violations), violations));

        report.addPeriods(new History.Interval(SECOND_NS, 12 * SECOND_NS));

        var output = new StringWriter();
        report.printReport(true, new PrintWriter(output));
        JsonNode periods = new ObjectMapper().readTree(output.toString()).get("periods");
        assertThat(periods.findValuesAsText("start_ms")).containsExactly("1000", "6000", "11000");
        assertThat(periods.findValuesAsText("reset_percent")).containsExactly("0.0", "50.0", "0.0");
    }
}
