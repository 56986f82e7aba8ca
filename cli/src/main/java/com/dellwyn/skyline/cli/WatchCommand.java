package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.Member;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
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
    private final Map<String, Member> membersById = new HashMap<>();
    private Set<Member> printedMembers = Set.of();

    @Override
    void runWithClient(SkylineClient client, PrintWriter out) throws InterruptedException, TimeoutException {
        if (query.json && query.order != null && query.rowLimit == null) {
            throw new IllegalArgumentException("--sort with --json requires --rows, because changes have no order");
        }
        int rowLimit = LiveAnswer.fitRowLimit(query.getRowLimit(LiveAnswer.getDefaultRowLimit()));
        var live = new LiveAnswer(query.json ? change -> printChange(out, restrictToRows(change)) : _ -> {});
        var screen = new Screen(out);
        Duration interval = Terminal.getRowCount() > 0 || query.json ? TERMINAL_INTERVAL : PIPE_INTERVAL;
        try (Watcher watcher = client.openWatcher()) {
            StandingQuery standingQuery = watcher.subscribe(query.toRequest(), live);
            live.awaitFirstAnswer(standingQuery, connection.getTimeout(getDefaultTimeout()));
            long endNanos = System.nanoTime() + duration.toNanos();
            List<Object> drawnState = List.of();
            do {
                long changeCount = live.getChangeCount();
                AnswerSnapshot answer = standingQuery.getAnswer().orElseThrow();
                List<Object> state = List.of(changeCount, answer.stale());
                if (query.json) {
                    printDisconnect(out, live);
                } else if (Terminal.getRowCount() > 0 || !state.equals(drawnState)) {
                    screen.drawLines(live.formatLines(answer, query.getOrder(), rowLimit));
                    drawnState = state;
                }
                Thread.sleep(Duration.ofNanos(Math.min(interval.toNanos(), endNanos - System.nanoTime())));
            } while (System.nanoTime() < endNanos && !out.checkError());
        }
    }

    /** Returns what {@code change} does to the first {@code --rows} members. */
    private AnswerChange restrictToRows(AnswerChange change) {
        if (query.rowLimit == null) {
            return change;
        }
        change.removals().forEach(membersById::remove);
        change.upserts().forEach(member -> membersById.put(member.getTruckId(), member));
        List<Member> shown = query.getOrder().selectMembers(membersById.values(), query.rowLimit);
        Set<Member> previous = printedMembers;
        printedMembers = Set.copyOf(shown);
        Set<String> shownIds = shown.stream().map(Member::getTruckId).collect(Collectors.toSet());
        return new AnswerChange(
                change.revision(),
                change.cut(),
                change.stale(),
                shown.stream().filter(member -> !previous.contains(member)).toList(),
                previous.stream()
                        .map(Member::getTruckId)
                        .filter(id -> !shownIds.contains(id))
                        .toList());
    }

    private synchronized void printChange(PrintWriter out, AnswerChange change) {
        Answer.Builder answer = Answer.newBuilder()
                .setQueryId("watch")
                .setRevision(change.revision())
                .setReset(lastFrame.getAnswersCount() == 0)
                .addAllUpserts(change.upserts())
                .addAllRemovals(change.removals());
        lastFrame.clear().addAllCut(change.cut()).setStale(change.stale()).addAnswers(answer);
        out.println(Json.formatMessage(lastFrame.build()));
    }

    /** Repeats the last cut as stale, so that a script learns of a lost connection. */
    private synchronized void printDisconnect(PrintWriter out, LiveAnswer live) {
        if (!live.getDisconnectCause().isEmpty() && lastFrame.getAnswersCount() > 0 && !lastFrame.getStale()) {
            int revision = lastFrame.getAnswers(0).getRevision();
            printChange(out, new AnswerChange(revision, lastFrame.build().getCutList(), true, List.of(), List.of()));
        }
    }
}
