package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import java.util.BitSet;
import java.util.List;

/** Applies the changes of one cut to all windows of a zone. */
final class WindowFanOut {
    /** Windows in one order share their first trucks, so a few changes can make them all refill, at about 1 ms each. */
    private static final int WINDOWS_PER_WORKER = 256;

    private static final int CHANGES_PER_WORKER = 200_000;

    private WindowFanOut() {}

    /** Clears the old and the new members of {@code changes}. Must precede the publication of the trucks and the owners. */
    static void updateWindows(
            BatchChanges changes,
            TruckOwners owners,
            TileTree tree,
            List<WindowUpdater> updaters,
            Parallelism parallelism) {
        Query[] windows = tree.windowQueries;
        BitSet relabelledSlots = new BitSet();
        owners.relabelledSlots.forEach(relabelledSlots::set);
        WindowUpdater.Batch batch = new WindowUpdater.Batch(
                new MembershipIndex(changes.oldMembers, true, owners, tree.queries.length),
                new MembershipIndex(changes.newMembers, false, owners, tree.queries.length),
                relabelledSlots);
        long changeCount = changes.oldMembers.getChangeCount() + changes.newMembers.getChangeCount();
        int workerCount =
                Math.clamp(windows.length / WINDOWS_PER_WORKER + changeCount / CHANGES_PER_WORKER, 1, updaters.size());
        parallelism.runAll(workerCount, worker -> {
            int end = windows.length * (worker + 1) / workerCount;
            for (int index = windows.length * worker / workerCount; index < end; index++) {
                updaters.get(worker).applyBatch(windows[index], batch);
            }
        });
        changes.oldMembers.clear();
        changes.newMembers.clear();
    }
}
