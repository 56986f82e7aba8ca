package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.cli.output.AnswerTable;
import com.dellwyn.skyline.cli.output.Terminal;
import com.dellwyn.skyline.client.AnswerChange;
import com.dellwyn.skyline.client.AnswerListener;
import com.dellwyn.skyline.client.AnswerSnapshot;
import com.dellwyn.skyline.client.StandingQuery;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The listener of a standing query that a command displays. */
final class LiveAnswer implements AnswerListener {
    private static final int DEFAULT_ROW_COUNT = 15;
    private static final int RESERVED_ROW_COUNT = 9;

    private final Consumer<AnswerChange> changeConsumer;
    private final AtomicLong changeCount = new AtomicLong();
    private volatile String disconnectCause = "";

    LiveAnswer(Consumer<AnswerChange> changeConsumer) {
        this.changeConsumer = changeConsumer;
    }

    /** Returns {@code rowLimit}, reduced to what fits on the terminal. */
    static int fitRowLimit(int rowLimit) {
        int terminalRowCount = Terminal.getRowCount();
        return terminalRowCount == 0 ? rowLimit : Math.clamp(terminalRowCount - RESERVED_ROW_COUNT, 1, rowLimit);
    }

    static int getDefaultRowLimit() {
        return fitRowLimit(Terminal.getRowCount() == 0 ? DEFAULT_ROW_COUNT : Integer.MAX_VALUE);
    }

    @Override
    public void onChange(StandingQuery query, AnswerChange change) {
        disconnectCause = "";
        changeCount.addAndGet(change.upserts().size() + change.removals().size());
        changeConsumer.accept(change);
    }

    @Override
    public void onDisconnect(Error cause) {
        disconnectCause = cause.getMessage();
    }

    /** Returns the number of upserts and removals so far. */
    long getChangeCount() {
        return changeCount.get();
    }

    /** Returns the empty string while connected. */
    String getDisconnectCause() {
        return disconnectCause;
    }

    void awaitFirstAnswer(StandingQuery query, Duration timeout) throws InterruptedException, TimeoutException {
        try {
            query.awaitAnswer(_ -> true, timeout);
        } catch (TimeoutException e) {
            String cause = disconnectCause;
            throw cause.isEmpty()
                    ? new TimeoutException("no answer arrived within " + timeout.toMillis() + " ms")
                    : new TimeoutException("UNAVAILABLE: " + cause);
        }
    }

    List<String> formatLines(AnswerSnapshot answer, Comparator<Member> order, int rowLimit) {
        List<Member> shown = AnswerTable.selectMembers(answer.members().values(), order, rowLimit);
        List<String> lines = new ArrayList<>(AnswerTable.formatMembers(shown, "PROBABILITY"));
        String time = LocalTime.now(ZoneId.systemDefault()).format(DateTimeFormatter.ofPattern("HH:mm:ss"));
        lines.add(time + "  " + AnswerTable.formatSummary(shown.size(), answer.totalCount(), answer.stale()));
        String cause = disconnectCause;
        if (!cause.isEmpty()) {
            lines.add("Reconnecting: " + Terminal.escapeText(cause));
        }
        return lines;
    }
}
