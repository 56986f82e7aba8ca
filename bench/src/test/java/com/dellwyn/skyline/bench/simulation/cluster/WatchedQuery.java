package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.MessageFields;
import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Resume;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.google.common.primitives.Longs;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The answer that a client holds for one standing query, and the record of its frames. */
final class WatchedQuery implements PackedChanges.Visitor {
    /** The arrival of the first answer for a revision. */
    record FirstAnswer(long timeNs, int gatewayId) {}

    /** A whole answer that replaced one of the same revision at {@code heldCut}. */
    record Reset(long timeNs, List<Long> heldCut, FirstAnswer firstAnswer) {}

    final History.QueryTrace trace;
    final List<Reset> resets = new ArrayList<>();

    /** Includes the first answer, and the resets that answer a move. */
    int wholeAnswerCount;

    private final ClientHost clients;

    /** The query of each revision, counted across streams. */
    private final List<Subscribe> revisions = new ArrayList<>();

    private final Map<String, Member> members = new HashMap<>();
    private long[] cut;
    private String resumeToken = "";
    private int revisionOffset;
    private int answeredRevision;
    private FirstAnswer firstAnswer = new FirstAnswer(0, 0);

    WatchedQuery(ClientHost clients, String name) {
        this.clients = clients;
        cut = new long[clients.history.getPartitionCount()];
        trace = new History.QueryTrace(name, true, cut, new ArrayList<>(), new ArrayList<>());
        revisions.add(clients.generator.drawQuery().toBuilder().setQueryId(name).build());
        clients.history.queries.add(trace);
    }

    boolean hasWindow() {
        return revisions.getLast().hasLimit();
    }

    boolean isFreshAt(long[] minCut) {
        return Cuts.includesCut(cut, minCut)
                && !trace.frames().isEmpty()
                && !trace.frames().getLast().isStale();
    }

    /** Returns the command that opens the query on a new stream. */
    WatchCommand createSubscribe(boolean canResume) {
        revisionOffset = revisions.size() - 1;
        Subscribe.Builder subscribe = revisions.getLast().toBuilder();
        if (canResume && !resumeToken.isEmpty()) {
            subscribe.setResume(Resume.newBuilder().setToken(resumeToken).addAllCut(clients.formatCut(cut)));
        } else {
            subscribe.addAllMinCut(clients.formatCut(cut));
            answeredRevision = 0;
        }
        return WatchCommand.newBuilder().setSubscribe(subscribe).build();
    }

    WatchCommand createMove() {
        Subscribe query = revisions.getLast();
        Pickup pickup = clients.simulation.drawBoolean(0.3)
                ? clients.generator.drawPosition()
                : clients.generator.drawNearbyPosition(query.getPickup());
        // With windows, a move may add, replace or remove one.
        revisions.add(clients.generator.windows.drawOpening(query.toBuilder()
                .setPickup(pickup)
                .clearOrderBy()
                .clearScoreWeights()
                .clearLimit()
                .clearOffset()
                .build()));
        return WatchCommand.newBuilder()
                .setMove(MessageFields.copyCommonFields(revisions.getLast(), Move.newBuilder())
                        .clearThreshold()
                        .setClearWindow(query.hasLimit()))
                .build();
    }

    /** Changes only the threshold, so that the query stays in its zone. */
    WatchCommand createThresholdMove(double threshold) {
        revisions.add(revisions.getLast().toBuilder().setThreshold(threshold).build());
        return WatchCommand.newBuilder()
                .setMove(Move.newBuilder().setQueryId(trace.name()).setThreshold(threshold))
                .build();
    }

    void applyAnswer(PackedAnswer answer, long[] frameCut, boolean isStale, int gatewayId) {
        long nowNs = clients.simulation.getTimeNs();
        int revision = revisionOffset + answer.getRevision();
        if (answer.getReset()) {
            members.clear();
            wholeAnswerCount++;
            if (revision == answeredRevision) {
                clients.simulation.log(
                        "%s is reset on gateway %d from cut %s to %s",
                        trace.name(), gatewayId, Longs.asList(cut), Longs.asList(frameCut));
                resets.add(new Reset(nowNs, Longs.asList(cut), firstAnswer));
                clients.history.restarts.add(new History.Restart(trace.name(), nowNs, true));
            }
        }
        PackedChanges.decode(answer.getChanges(), this);
        cut = frameCut;
        firstAnswer = revision == answeredRevision ? firstAnswer : new FirstAnswer(nowNs, gatewayId);
        answeredRevision = revision;
        resumeToken = answer.hasResumeToken() ? answer.getResumeToken() : resumeToken;
        // The link has no fault, so its latency bounds the send time.
        long minSentNs = nowNs - clients.cluster.settings.maxLatency().toNanos();
        trace.frames().add(new History.Frame(minSentNs, nowNs, revision, cut, isStale));
        // A wrong delta stays in the answer until its truck changes again, so samples suffice.
        if (answer.getReset() || answer.hasResumeToken() || clients.simulation.drawBoolean(0.1)) {
            clients.history.samples.add(new History.Sample(
                    trace.name(),
                    nowNs,
                    revisions.get(revision - 1),
                    cut,
                    List.copyOf(members.values()),
                    answer.getTotalCount()));
        }
    }

    @Override
    public void onRemoval(byte[] bytes, int idOffset, int idLength) {
        members.remove(new String(bytes, idOffset, idLength, StandardCharsets.UTF_8));
    }

    @Override
    public void onUpsert(byte[] bytes, int idOffset, int idLength, double probability) {
        onDetailedUpsert(Member.newBuilder()
                .setTruckId(new String(bytes, idOffset, idLength, StandardCharsets.UTF_8))
                .setProbability(probability)
                .build());
    }

    @Override
    public void onDetailedUpsert(Member member) {
        members.put(member.getTruckId(), member);
    }
}
