package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.certificate.TileBlock;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Collects what one worker's share of a batch means for a zone: changed answers, verdicts and pruned trucks. */
final class BatchObserver implements CertifiedFleet.Listener {
    private final VerdictMap verdictMap;
    final ChangeLog changes = new ChangeLog();
    private final AnswerTracker tracker;
    private final TileBlock scratch = new TileBlock();
    private final LongArrayList verdictRecords = new LongArrayList();
    private final IntArrayList prunedSlots = new IntArrayList();

    /** The tree of {@code queries} must be built before each batch. */
    BatchObserver(ZoneTrucks trucks, QuerySet queries, VerdictMap verdictMap) {
        this.verdictMap = verdictMap;
        tracker = new AnswerTracker(trucks, queries, changes);
    }

    @Override
    public void onReplaced(int slot, @Nullable Certificate before, @Nullable Certificate after) {
        tracker.compareCertificates(slot, before, after, null);
        verdictMap.updateReach(slot, after);
        verdictMap.classifyTruck(slot, after, scratch, verdictRecords);
        if (after != null && after.isClosed()) {
            prunedSlots.add(slot);
        }
    }

    @Override
    public void onRivalsChanged(int slot, Certificate before, Certificate after, Events events) {
        tracker.compareCertificates(slot, before, after, events);
        if (events.isRebuilt()) {
            verdictMap.updateReach(slot, after);
        }
        if (events.isRebuilt() || verdictMap.isOutdated(slot, after, events, scratch)) {
            verdictMap.classifyTruck(slot, after, scratch, verdictRecords);
        }
    }

    /** Hands over the verdicts and the pruned trucks. Call it when no worker runs. */
    void flush(IntConsumer onPruned) {
        verdictMap.applyRecords(verdictRecords);
        verdictRecords.clear();
        prunedSlots.forEach(onPruned);
        prunedSlots.clear();
    }
}
