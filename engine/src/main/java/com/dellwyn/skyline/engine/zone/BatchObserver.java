package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.ChartedCurves;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.certificate.TileBlock;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Collects what one worker's share of a batch means for a zone: changed answers, dirty pairs and verdicts. */
final class BatchObserver implements CertifiedFleet.Listener {
    final BatchChanges changes = new BatchChanges();
    final AnswerTracker tracker;

    private final ZoneTrucks trucks;
    private final TruckOwners owners;
    private final PartTable parts;
    private final QuerySet queries;
    private final VerdictMap verdictMap;
    private final StoredAnswers stored;
    private final DirtyPairs dirty = new DirtyPairs();
    private final TileBlock scratch = new TileBlock();
    private final ChartedCurves curves = new ChartedCurves();
    private final LongArrayList verdictRecords = new LongArrayList();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];

    /** The parts whose partial certificates were replaced, so that their watches have ended. */
    private final IntArrayList unwatchedParts = new IntArrayList();

    /** The tree of {@code queries} must be built before each batch. */
    BatchObserver(
            TruckOwners owners,
            PartTable parts,
            TruckTable rows,
            QuerySet queries,
            VerdictMap verdictMap,
            StoredAnswers stored,
            WorkMeter meter) {
        trucks = owners.trucks;
        this.owners = owners;
        this.parts = parts;
        this.queries = queries;
        this.verdictMap = verdictMap;
        this.stored = stored;
        tracker = new AnswerTracker(
                new Evaluator(owners, parts, meter),
                new ComparisonQueue(owners, parts, meter, changes),
                rows,
                queries,
                changes,
                dirty);
    }

    @Override
    public void onReplaced(int part, @Nullable Certificate before, @Nullable Certificate after) {
        int owner = parts.getOwner(part);
        tracker.compareCertificates(owner, !TruckOwners.isGroup(owner) && trucks.isChanged(owner), before, after, null);
        onRebuilt(part, before, after);
    }

    @Override
    public void onRivalsChanged(int part, Certificate before, Certificate after, Events events) {
        tracker.compareCertificates(parts.getOwner(part), false, before, after, events);
        if (events.isRebuilt()) {
            onRebuilt(part, before, after);
        } else if (verdictMap.isOutdated(part, after, events, scratch)) {
            verdictMap.classifyTruck(part, after, scratch, verdictRecords);
        }
    }

    @Override
    public void onWatchedRivalChanged(int part, int rivalPart) {
        markWatches(part, rivalPart, true);
        markWatches(part, rivalPart, false);
    }

    @Override
    public void prefetchSlots(Prefetcher prefetcher, IntArrayList slots, int position) {
        parts.prefetchOwners(prefetcher, slots, position);
    }

    @Override
    public boolean hasPickups() {
        return queries.getQueryCount() > 0;
    }

    @Override
    public int countReachedPickups(Certificate certificate, int limit) {
        return queries.getTree().countReachedPickups(certificate, curves, limit);
    }

    long countBytes() {
        return changes.countBytes() + dirty.countBytes();
    }

    /** Completes the changes, and hands over the verdicts and the dirty pairs. Call it when no worker runs. */
    void flush() {
        tracker.flush();
        verdictMap.applyRecords(verdictRecords);
        verdictRecords.clear();
        verdictRecords.trim(ZoneTrucks.MAX_RETAINED_COUNT);
        unwatchedParts.forEach(stored::endWatches);
        unwatchedParts.clear();
        stored.takePairs(dirty);
    }

    private void onRebuilt(int part, @Nullable Certificate before, @Nullable Certificate after) {
        verdictMap.updateReach(part, after);
        verdictMap.classifyTruck(part, after, scratch, verdictRecords);
        if (before != null && before.isPartial()) {
            unwatchedParts.add(part);
        }
    }

    private void markWatches(int part, int rivalPart, boolean isPublished) {
        byte[] rival = owners.findTruck(parts.getOwner(rivalPart), isPublished, buffer);
        if (rival != null) {
            stored.markReached(part, rivalPart, rival, isPublished, dirty);
        }
    }
}
