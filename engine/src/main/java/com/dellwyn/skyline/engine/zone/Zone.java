package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.StreamId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The engine of one zone: it merges the candidate streams of all partitions into cuts, keeps the answers of its queries
 * exact at the published cut, and feeds filters back. Not thread-safe.
 *
 * <p>A zone is <em>consistent</em> while its trucks are those of the published cut. It is not before its first cut, and
 * not while a filter in the applied batches has no support; it then holds its last cut and can open or move no query.
 */
public final class Zone {
    /** The number of different trucks that support each filter, unless a measurement chooses another. */
    public static final int DEFAULT_RESERVE_DEPTH = 2;

    /** After this many blocked rounds in a row, the zone retracts all filters and offers none for a while. */
    private static final int MAX_BLOCKED_ROUND_COUNT = 16;

    /** The offers for a snapshot take fewer cuts. A backlog after these comes from the load. */
    private static final int MAX_SETTLING_CUT_COUNT = 20;

    /** Carries a zone's messages to the partitions. */
    public interface Upstream {
        /** Sends an encoded inventory, which may be empty, or offers and retractions of filters. */
        void sendFeedback(StreamId stream, byte[] feedback);

        /** Replaces the stream's subscription with a new one. */
        void resubscribe(StreamId stream);
    }

    private final Upstream upstream;
    private final int reserveDepth;
    private final CertifiedFleet fleet;
    private final CutAssembler assembler;
    private final CandidateStore store;
    private final SupportFinder finder;
    private final FilterTable filters;
    private final PartitionMirror[] mirrors;
    private final ZoneEvaluator evaluator;

    private final OfferQueue offers;

    private boolean isConsistent;
    private boolean hasUntriedBatches;
    private int blockedRoundCount;
    private long cutCount;
    private long refetchCount;
    private long fullRetractionCount;

    /** A {@code reserveDepth} of 0 turns feedback off. */
    public Zone(Tile tile, int partitionCount, int reserveDepth, Upstream upstream) {
        this(tile, partitionCount, reserveDepth, upstream, Parallelism.NONE);
    }

    public Zone(Tile tile, int partitionCount, int reserveDepth, Upstream upstream, Parallelism parallelism) {
        Area area = new Area(tile);
        this.upstream = upstream;
        this.reserveDepth = reserveDepth;
        offers = new OfferQueue(reserveDepth > 0);
        evaluator = new ZoneEvaluator(tile, parallelism);
        fleet = evaluator.fleet;
        assembler = new CutAssembler(partitionCount);
        SupportCounts supportCounts = new SupportCounts();
        finder = new SupportFinder(area, fleet, supportCounts);
        mirrors = new PartitionMirror[partitionCount];
        filters = new FilterTable(
                finder,
                supportCounts,
                reserveDepth,
                origin -> getMirror(origin).feedback.addEmpty((int) origin));
        store = new CandidateStore(evaluator, filters::onTruckChanged);
        ArrivalScreen screen = new ArrivalScreen(area, fleet, supportCounts, offers, reserveDepth, parallelism);
        Arrays.setAll(mirrors, partition -> new PartitionMirror(partition, store, filters, screen));
    }

    /** Queues a batch for {@link #advanceCut}. The batches of one stream must arrive in order and without gaps. */
    public void receiveBatch(CandidateBatch batch) {
        StreamId stream = batch.stream();
        switch (assembler.addBatch(batch)) {
            case SEND_INVENTORY -> upstream.sendFeedback(stream, mirrors[stream.partition()].startStream(stream));
            case RESUBSCRIBE -> upstream.resubscribe(stream);
            case NONE -> {}
        }
    }

    /**
     * Applies the queued batches that form a closed cut. If every filter in it has support, sends the changes of the
     * answers to their sinks, and returns the cut. Otherwise returns null, and the answers are unchanged.
     */
    public long @Nullable [] advanceCut() {
        applyBatches();
        boolean isDue = hasUntriedBatches || (isConsistent && offers.hasBacklog());
        boolean isPublished = isDue && assembler.isComplete() && publishCut();
        sendFeedback();
        return isPublished ? assembler.copyCut() : null;
    }

    /**
     * Applies the queued batches of a zone that has no cut yet, without trying one. Batches that arrive meanwhile then
     * enter the first certificates, which is far cheaper than their events. Returns false if the zone has a cut.
     */
    public boolean tryPreloadBatches() {
        if (cutCount > 0) {
            return false;
        }
        applyBatches();
        sendFeedback();
        return true;
    }

    private void applyBatches() {
        // A blocked cut first takes only the batches that can unblock it, since others could break more filters. After
        // a long tick those break more filters too, unless all partitions' answers to earlier retractions are applied.
        boolean prefersBlocking = blockedRoundCount % 2 == 1;
        hasUntriedBatches |= (prefersBlocking && assembler.releaseBatches(filters::isBlockedBy, this::applyBatch))
                || assembler.releaseBatches(partition -> true, this::applyBatch);
        store.removeVacatedTrucks();
    }

    private boolean publishCut() {

        hasUntriedBatches = false;
        boolean wasConsistent = isConsistent;
        isConsistent = filters.checkSupport() && hideCandidates();
        if (isConsistent) {
            blockedRoundCount = 0;
            cutCount++;
            evaluator.updateAnswers(offers::addSlot);
            store.freeRemovedSlots();
        } else {
            refetchCount += wasConsistent ? 1 : 0;
            // Waiting for a slow partition is not a round: retracting the other filters would not end the wait.
            if (filters.isNewRound() && ++blockedRoundCount % MAX_BLOCKED_ROUND_COUNT == 0) {
                fullRetractionCount++;
                filters.retractAll();
                offers.suspendOffers();
            }
        }
        return isConsistent;
    }

    /**
     * From now on, builds every certificate again at each cut, and offers no new filters. It is off because it gains
     * nothing: turn it on only to measure what events save. See journal/comparisons.md.
     */
    public void disableEvents() {
        evaluator.disableEvents();
        offers.disableOffers();
    }

    public boolean isConsistent() {
        return isConsistent;
    }

    /** Returns whether the zone has a cut, and has offered filters for most of the pruned trucks in its snapshots. */
    public boolean isSettled() {
        return isConsistent && (!offers.hasBacklog() || cutCount >= MAX_SETTLING_CUT_COUNT);
    }

    /** Sends the whole answer to {@code sink}. The zone must be consistent, and its tile must contain the pickup. */
    public Query openQuery(QueryParameters parameters, AnswerSink sink) {
        Query query = new Query(parameters, sink);
        openQueries(List.of(query));
        return query;
    }

    /** The same for several new queries. Their sinks may be called concurrently, each by one thread. */
    public void openQueries(List<Query> newQueries) {
        requireConsistent();
        evaluator.openQueries(newQueries);
    }

    /** Sends the difference to the query's sink, under the conditions of {@link #openQuery}. */
    public void moveQuery(Query query, QueryParameters parameters) {
        requireConsistent();
        evaluator.moveQuery(query, parameters);
    }

    public void closeQuery(Query query) {
        evaluator.closeQuery(query);
    }

    /** Evaluates any candidate against the other trucks, under the conditions of {@link #openQuery}. */
    public Explanation explainTruck(byte[] truck, QueryParameters parameters) {
        requireConsistent();
        return evaluator.explainTruck(truck, parameters);
    }

    public int getQueryCount() {
        return evaluator.getQueryCount();
    }

    public int getCandidateCount() {
        return fleet.getTrucks().getTruckCount();
    }

    public int getFilterCount() {
        return filters.getFilterCount();
    }

    /** Returns how many dominance-change events have changed a certificate. */
    public long countEvents() {
        return evaluator.countEvents();
    }

    /** Returns how often a cut had to wait for the retraction of a filter. */
    public long getRefetchCount() {
        return refetchCount;
    }

    /** Returns how often refetches followed each other for so long that all filters were retracted. */
    public long getFullRetractionCount() {
        return fullRetractionCount;
    }

    private void sendFeedback() {
        for (PartitionMirror mirror : mirrors) {
            if (!mirror.feedback.isEmpty()) {
                upstream.sendFeedback(mirror.getStream(), mirror.feedback.drain());
            }
        }
    }

    private void applyBatch(CandidateBatch batch) {
        mirrors[batch.stream().partition()].applyBatch(batch);
    }

    private void requireConsistent() {
        if (!isConsistent) {
            throw new IllegalStateException("the zone's trucks are not those of a published cut");
        }
    }

    private PartitionMirror getMirror(long origin) {
        return mirrors[CandidateStore.getPartition(origin)];
    }

    /**
     * Replaces pruned candidates that have enough witnesses with filters.
     * Returns whether every filter has support. A hidden truck's witnesses support whatever it supported.
     */
    private boolean hideCandidates() {
        offers.takeSlots(slot -> {
            SupportFinder.Design design =
                    fleet.getTrucks().contains(slot) ? finder.designFilter(slot, reserveDepth) : null;
            if (design != null) {
                long origin = store.getOrigin(slot);
                getMirror(origin).hideCandidate((int) origin, design);
                store.removeVacatedTrucks();
            }
        });
        return filters.checkSupport();
    }
}
