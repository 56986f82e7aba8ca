package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.bench.history.FrameList;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.History.Frame;
import com.dellwyn.skyline.bench.history.History.QueryTrace;
import com.dellwyn.skyline.bench.history.History.Sample;
import com.dellwyn.skyline.bench.history.History.Staleness;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.bench.measure.ResetClassifier;
import com.dellwyn.skyline.bench.transport.Requests;
import com.dellwyn.skyline.bench.verify.HeldAnswer;
import com.dellwyn.skyline.bench.workload.QueryGenerator;
import com.dellwyn.skyline.bench.workload.RandomWindows;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.client.PackedListener;
import com.dellwyn.skyline.client.PackedStream;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.Subscription;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The workload's standing queries and moves, through the client library. Records every frame, and samples answers. */
final class WatchLoad {
    /** Only this many queries maintain their answers, which bounds the recorder's memory. */
    private static final int MAX_SAMPLED_QUERY_COUNT = 300;

    /** The first queries also run as windows, beside the workload. */
    private static final int MAX_WINDOW_COUNT = 100;

    private static final double SAMPLES_PER_KIND_PER_SECOND = 1.5;
    private static final int SAMPLE_ATTEMPT_INTERVAL = 16;

    /** Each kind has its own rate, so the rare frames around a fault are sampled as often as the ordinary ones. */
    private enum FrameKind {
        RESET,
        RESUMED,
        STALE,
        MOVED,
        ORDINARY
    }

    private final History history;
    private final Violations violations;
    private final Workload workload;
    private final QueryGenerator generator;
    private final long sampleIntervalNs;
    private final List<PackedStream> streams = new ArrayList<>();
    private final List<RecordedQuery> queries = new ArrayList<>();
    private final List<Subscription> subscriptions = new ArrayList<>();
    private final AtomicReferenceArray<long[]> recentCuts = new AtomicReferenceArray<>(4_093);
    private final Map<FrameKind, AtomicLong> nextSampleNs = new ConcurrentHashMap<>();

    WatchLoad(History history, Violations violations, Workload workload) {
        this.history = history;
        this.violations = violations;
        this.workload = workload;
        generator = new QueryGenerator(workload);
        sampleIntervalNs = (long) (1e9 * RecordedLoad.computeSamplingDivisor(workload) / SAMPLES_PER_KIND_PER_SECOND);
    }

    void startQueries(SkylineClient client, LoadTasks tasks) {
        for (int index = 0; index < workload.getConnectionCount(); index++) {
            streams.add(client.openPackedStream());
        }
        for (Subscribe query : generator.getQueries()) {
            startQuery(query, queries.size() < MAX_SAMPLED_QUERY_COUNT);
        }
        int firstWindowIndex = queries.size();
        RandomWindows windows = new RandomWindows(workload.createRandom(130), 1);
        generator.getQueries().stream()
                .limit(Math.min(MAX_WINDOW_COUNT, Math.ceilDiv(firstWindowIndex, 4)))
                .map(query -> query.toBuilder()
                        .setQueryId(query.getQueryId() + " as a window")
                        .build())
                .forEach(query -> startQuery(windows.drawOpening(query), true));
        tasks.repeatTask(workload.getMovesPerSecond(), () -> {
            QueryGenerator.IndexedMove move = generator.createNextMove();
            for (int index = move.queryIndex(); index < queries.size(); index += firstWindowIndex) {
                queries.get(index).onMove(move.move().getPickup());
                subscriptions.get(index).move(move.move().getPickup());
            }
        });
    }

    private void startQuery(Subscribe query, boolean isSampled) {
        var recorded = new RecordedQuery(query, isSampled);
        subscriptions.add(streams.get(queries.size() % streams.size()).subscribe(Requests.toRequest(query), recorded));
        queries.add(recorded);
    }

    /** Returns the names of the queries that have received no fresh frame since {@code timeNs}. */
    List<String> findQueriesStaleSince(long timeNs) {
        return queries.stream()
                .filter(query -> query.lastFreshNs <= timeNs)
                .map(query -> query.name)
                .toList();
    }

    void finishQueries() {
        queries.forEach(RecordedQuery::finishTrace);
        streams.forEach(PackedStream::close);
    }

    /** Returns a recent equal cut if there is one. All queries of a zone get the same cuts, which would fill the heap. */
    private long[] shareCut(long[] cut) {
        int index = Math.floorMod(Arrays.hashCode(cut), recentCuts.length());
        long[] recent = recentCuts.get(index);
        if (Arrays.equals(recent, cut)) {
            return recent;
        }
        recentCuts.set(index, cut);
        return cut;
    }

    private boolean acquireSample(FrameKind kind, long nowNs) {
        AtomicLong next = nextSampleNs.computeIfAbsent(kind, _ -> new AtomicLong());
        long dueNs = next.get();
        // Without the random draw, the first query of each connection would get every sample.
        return nowNs >= dueNs
                && (kind == FrameKind.MOVED || ThreadLocalRandom.current().nextInt(SAMPLE_ATTEMPT_INTERVAL) == 0)
                && next.compareAndSet(dueNs, Math.max(dueNs, nowNs - 5_000_000_000L) + sampleIntervalNs);
    }

    private final class RecordedQuery implements PackedListener {
        private final String name;
        private final @Nullable HeldAnswer answer;
        private final List<Frame> frames = new FrameList();
        private final List<Long> disconnectTimesNs = new ArrayList<>();
        /** The send time of revision r is at index r - 1. */
        private final List<Long> requestTimesNs = new ArrayList<>();

        private final ResetClassifier resets = new ResetClassifier();
        private volatile long lastFreshNs;
        private boolean isFinished;

        RecordedQuery(Subscribe query, boolean isSampled) {
            name = "query " + query.getQueryId();
            answer = isSampled ? new HeldAnswer(query) : null;
            requestTimesNs.add(history.getTimeNs());
        }

        synchronized void onMove(Pickup pickup) {
            requestTimesNs.add(history.getTimeNs());
            if (answer != null) {
                answer.onMove(pickup);
            }
        }

        @Override
        public void onAnswer(PackedAnswer changes, int revision, long[] cut, boolean stale) {
            recordFrame(changes, revision, cut, Staleness.fromFlag(stale));
        }

        @Override
        public void onDelayedAnswer(PackedAnswer changes, int revision, long[] cut) {
            recordFrame(changes, revision, cut, Staleness.DELAYED);
        }

        @Override
        public boolean canResume() {
            return true;
        }

        @Override
        public synchronized void onDisconnect(Error cause) {
            resets.onDisconnect();
            disconnectTimesNs.add(history.getTimeNs());
        }

        private synchronized void recordFrame(PackedAnswer changes, int revision, long[] cut, Staleness staleness) {
            if (isFinished) {
                return;
            }
            boolean stale = staleness != Staleness.FRESH;
            long nowNs = history.getTimeNs();
            if (revision < 1 || revision > requestTimesNs.size()) {
                violations.addViolation(
                        Promise.API_RULES,
                        nowNs,
                        "%s got revision %d; expected 1 to %d".formatted(name, revision, requestTimesNs.size()));
                return;
            }
            ResetClassifier.Outcome outcome = resets.classifyEntry(changes.getReset(), revision);
            if (outcome != ResetClassifier.Outcome.ORDINARY) {
                history.restarts.add(new History.Restart(name, nowNs, changes.getReset()));
            }
            FrameKind kind = outcome == ResetClassifier.Outcome.RESUMED
                    ? FrameKind.RESUMED
                    : classifyFrame(changes, revision, stale);
            frames.add(new Frame(requestTimesNs.get(revision - 1), nowNs, revision, shareCut(cut), staleness));
            if (!stale) {
                lastFreshNs = nowNs;
            }
            if (answer != null) {
                answer.onAnswer(changes, revision, cut);
                if (acquireSample(kind, nowNs)) {
                    answer.takeSample(cut)
                            .ifPresent(sample -> history.samples.add(new Sample(
                                    "a %s frame of %s".formatted(kind, name),
                                    nowNs,
                                    sample.query(),
                                    cut,
                                    sample.members(),
                                    sample.totalCount())));
                }
            }
        }

        @Override
        public void onError(Error error) {
            violations.addViolation(
                    Promise.API_RULES,
                    history.getTimeNs(),
                    "%s ended with %s: %s".formatted(name, error.getCode(), error.getMessage()));
        }

        synchronized void finishTrace() {
            isFinished = true;
            disconnectTimesNs.add(history.getTimeNs());
            history.queries.add(new QueryTrace(name, true, new long[0], frames, List.copyOf(disconnectTimesNs)));
        }

        private FrameKind classifyFrame(PackedAnswer changes, int revision, boolean stale) {
            if (changes.getReset() || frames.isEmpty()) {
                return FrameKind.RESET;
            }
            if (stale) {
                return FrameKind.STALE;
            }
            return revision > frames.getLast().revision() ? FrameKind.MOVED : FrameKind.ORDINARY;
        }
    }
}
