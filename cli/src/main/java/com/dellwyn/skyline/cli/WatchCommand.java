package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.WatchFrame;
import com.dellwyn.skyline.cli.output.Json;
import com.dellwyn.skyline.cli.output.Screen;
import com.dellwyn.skyline.cli.output.Terminal;
import com.dellwyn.skyline.client.AnswerChange;
import com.dellwyn.skyline.client.AnswerSnapshot;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.StandingQuery;
import com.dellwyn.skyline.client.Watcher;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "watch", description = "Show the answer for a pickup as it changes.")
final class WatchCommand extends ClientCommand {
    private static final Duration TERMINAL_INTERVAL = Duration.ofMillis(200);
    private static final Duration PIPE_INTERVAL = Duration.ofSeconds(1);

    @Mixin
    QueryOptions query = new QueryOptions();

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            converter = Seconds.class,
            description = "Stop this long after the first answer. Default: run until interrupted.")
    Duration duration = Seconds.UNLIMITED;

    private final WatchFrame.Builder lastFrame = WatchFrame.newBuilder();

    @Override
    void runWithClient(SkylineClient client, PrintWriter out) throws InterruptedException, TimeoutException {
        int rowLimit = LiveAnswer.fitRowLimit(query.window.getLimit(LiveAnswer.getDefaultRowLimit()));
        var live = new LiveAnswer(query.json ? change -> printChange(out, change) : _ -> {});
        var screen = new Screen(out);
        Duration interval = Terminal.getRowCount() > 0 || query.json ? TERMINAL_INTERVAL : PIPE_INTERVAL;
        try (Watcher watcher = client.openWatcher()) {
            StandingQuery standingQuery = watcher.subscribe(createRequest(rowLimit), live);
            live.awaitFirstAnswer(standingQuery, connection.getTimeout(getDefaultTimeout()));
            long endNanos = System.nanoTime() + duration.toNanos();
            List<Object> drawnState = List.of();
            do {
                long changeCount = live.getChangeCount();
                AnswerSnapshot answer = standingQuery.getAnswer().orElseThrow();
                List<Object> state = List.of(changeCount, answer.totalCount(), answer.stale());
                if (query.json) {
                    printDisconnect(out, live);
                } else if (Terminal.getRowCount() > 0 || !state.equals(drawnState)) {
                    screen.drawLines(live.formatLines(answer, query.window.createComparator(), rowLimit));
                    drawnState = state;
                }
                Thread.sleep(Duration.ofNanos(Math.min(interval.toNanos(), endNanos - System.nanoTime())));
            } while (System.nanoTime() < endNanos && !out.checkError());
        }
    }

    /** Changes in JSON have no order, so there the options that rank require a window. */
    private SkylineRequest createRequest(int rowLimit) {
        SkylineRequest.Builder request = query.createRequest();
        if (!query.json) {
            query.window.addSelection(request, rowLimit);
        } else if (query.window.isRanked()) {
            query.window.addWindow(request, query.window.getLimit(Integer.MAX_VALUE));
        }
        return request.build();
    }

    private synchronized void printChange(PrintWriter out, AnswerChange change) {
        Answer.Builder answer = Answer.newBuilder()
                .setQueryId("watch")
                .setRevision(change.revision())
                .setReset(lastFrame.getAnswersCount() == 0)
                .addAllUpserts(change.upserts())
                .addAllRemovals(change.removals());
        if (query.window.isRanked()) {
            answer.setTotalCount(change.totalCount());
        }
        lastFrame.clear().addAllCut(change.cut()).setStale(change.stale()).addAnswers(answer);
        out.println(Json.formatMessage(lastFrame.build()));
    }

    /** Repeats the last cut as stale, so that a script learns of a lost connection. */
    private synchronized void printDisconnect(PrintWriter out, LiveAnswer live) {
        if (!live.getDisconnectCause().isEmpty() && lastFrame.getAnswersCount() > 0 && !lastFrame.getStale()) {
            Answer last = lastFrame.getAnswers(0);
            printChange(
                    out,
                    new AnswerChange(
                            last.getRevision(),
                            lastFrame.build().getCutList(),
                            true,
                            List.of(),
                            List.of(),
                            last.getTotalCount()));
        }
    }
}
