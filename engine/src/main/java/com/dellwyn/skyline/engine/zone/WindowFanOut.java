package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.PerWorker;
import java.util.BitSet;

/** Applies the changes of one cut to all windows of a zone. */
final class WindowFanOut {
    /** Windows in one order share their first trucks, so a few changes can make them all refill, at about 1 ms each. */
    private static final int WINDOWS_PER_TASK = 16;

    private WindowFanOut() {}

    /** Clears the old and the new members of {@code changes}. Must precede the publication of the trucks and the owners. */
    static void updateWindows(
            BatchChanges changes,
            TruckOwners owners,
            TileTree tree,
            PerWorker<WindowUpdater> updaters,
            Parallelism parallelism) {
        Query[] windows = tree.windowQueries;
        BitSet relabelledSlots = new BitSet();
        owners.relabelledSlots.forEach(relabelledSlots::set);
        WindowUpdater.Batch batch = new WindowUpdater.Batch(
                new MembershipIndex(changes.oldMembers, true, owners, tree.queries.length),
                new MembershipIndex(changes.newMembers, false, owners, tree.queries.length),
                relabelledSlots);
        parallelism.runRanges(windows.length, WINDOWS_PER_TASK, (worker, first, end) -> {
            for (int index = first; index < end; index++) {
                updaters.get(worker).applyBatch(windows[index], batch);
            }
        });
        changes.oldMembers.clear();
        changes.newMembers.clear();
    }
}
