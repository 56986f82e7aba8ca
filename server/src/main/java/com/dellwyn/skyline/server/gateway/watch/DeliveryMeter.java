package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.phase.Phase;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Measures the end-to-end delay as far as a gateway sees it. Each sampled update is paired with one standing query, until
 * a cut that includes the update is written to that query's client. Confined to one event loop.
 */
final class DeliveryMeter {
    /** A pair that is this old is recorded with its age, so that a query without progress appears in the histogram. */
    static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(10);

    private static final int MAX_PAIRS_PER_SESSION = 1_024;

    private static final class Pair {
        final SampledUpdate update;
        final GatewayQuery query;
        OptionalLong zoneCutNs = OptionalLong.empty();

        Pair(SampledUpdate update, GatewayQuery query) {
            this.update = update;
            this.query = query;
        }

        boolean isIncluded(Cut cut) {
            return cut.getSequence(update.partition()) >= update.sequence();
        }
    }

    private final Timer endToEndHistogram;
    private final Timer propagationHistogram;
    private final Timer flushWaitHistogram;
    private final Map<WatchSession, List<Pair>> pairsBySession = new LinkedHashMap<>();

    DeliveryMeter(MeterRegistry registry) {
        endToEndHistogram = Phase.buildHistogram("skyline.gateway.end.to.end").register(registry);
        propagationHistogram = Phase.PROPAGATION.registerHistogram(registry);
        flushWaitHistogram = Phase.FLUSH_WAIT.registerHistogram(registry);
    }

    /** Pairs {@code update} with a random query of {@code session}, unless that query waits for a first answer. */
    void addPair(SampledUpdate update, WatchSession session, long nowNs) {
        List<GatewayQuery> queries = session.getQueries();
        if (queries.isEmpty()) {
            return;
        }
        GatewayQuery query = queries.get(session.getRuntime().getRandom().nextInt(queries.size()));
        List<Pair> pairs = pairsBySession.computeIfAbsent(session, _ -> new ArrayList<>());
        if (query.wasAdmitted() && pairs.size() < MAX_PAIRS_PER_SESSION) {
            pairs.add(new Pair(update, query));
        }
        onWrite(session, nowNs);
    }

    void onWrite(WatchSession session, long nowNs) {
        List<Pair> pairs = pairsBySession.get(session);
        if (pairs != null) {
            pairs.removeIf(pair -> tryFinish(session, pair, nowNs));
        }
    }

    /** Notices the zones' new cuts, so the interval of the calls is the resolution of the last two phases. */
    void onTick(long nowNs) {
        pairsBySession.keySet().forEach(session -> onWrite(session, nowNs));
        pairsBySession.values().removeIf(List::isEmpty);
    }

    /** Returns whether the pair has been recorded, or its query has ended. */
    private boolean tryFinish(WatchSession session, Pair pair, long nowNs) {
        GatewayQuery query = pair.query;
        List<GatewayQuery> queries = session.getQueries();
        if (query.sessionIndex >= queries.size() || queries.get(query.sessionIndex) != query) {
            return true;
        }
        ZoneProgress zone = query.source == null ? null : query.source.progress;
        if (pair.zoneCutNs.isEmpty() && zone != null && pair.isIncluded(zone.cut)) {
            pair.zoneCutNs = OptionalLong.of(nowNs);
        }
        if (!pair.isIncluded(query.getMinCut()) && nowNs - pair.update.responseNs() < MAX_AGE_NS) {
            return false;
        }
        long zoneCutNs = pair.zoneCutNs.orElse(nowNs);
        endToEndHistogram.record(nowNs - pair.update.firstAttemptNs(), TimeUnit.NANOSECONDS);
        propagationHistogram.record(zoneCutNs - pair.update.responseNs(), TimeUnit.NANOSECONDS);
        flushWaitHistogram.record(nowNs - zoneCutNs, TimeUnit.NANOSECONDS);
        return true;
    }
}
