package com.dellwyn.skyline.engine.certificate;

import java.util.Arrays;

/** The {@link RivalChange}s of one truck in one batch, in ascending order of the rivals' slots. Mutable and reused. */
public final class Events {
    /** The number of unchanged rivals, which begin the list after the batch, or -1 if that list was built again. */
    int commonRivalCount;

    /** Whether only the events that can raise a bound count. */
    private boolean isPartial;

    private RivalChange[] changes = {new RivalChange()};
    private int count;

    /** Those of the changes that have an exposed sector. */
    private RivalChange[] exposedChanges = new RivalChange[1];

    private int exposedCount;

    private final float[] limits = new float[Sectors.COUNT];
    private int verdictsBefore;
    private int verdictsAfter;

    /** Returns whether the certificate was built again. Otherwise its bounds are the same. */
    public boolean isRebuilt() {
        return commonRivalCount < 0;
    }

    /** Returns how many rivals are the same before and after. They begin the list after, unless that was rebuilt. */
    public int getCommonRivalCount() {
        return commonRivalCount;
    }

    /** Returns the number of changes that can alter a probability. The other public methods ignore the rest, but for {@link #matchReclassified}. */
    public int getExposedCount() {
        return exposedCount;
    }

    public int getRivalSlot(int exposedIndex) {
        return exposedChanges[exposedIndex].rivalSlot;
    }

    /** Prepares the tests of boxes. {@code charted} has the frame of either certificate of the truck. */
    public void chartCurves(ChartedCurves charted) {
        for (int index = 0; index < exposedCount; index++) {
            RivalChange change = exposedChanges[index];
            change.chartCurves(charted, isRaisingOnly() && !change.wasProof);
        }
    }

    /**
     * Returns the tiles of {@code block} but those in which each rival stays a witness or stays harmless. For a partial certificate that
     * was not built again, returns only those that may have lost a witness or a proof: its members watch for all other changes. Only the
     * pruned tiles of its verdicts are valid.
     */
    public int matchAffected(ChartedCurves charted, float[] boxes, int block) {
        int unaffected = TileBlock.ALL;
        int allBefore = TileBlock.ALL_CERTAIN;
        int allAfter = TileBlock.ALL_CERTAIN;
        int index = 0;
        do {
            long verdicts = exposedChanges[index].decideTiles(charted, boxes, block);
            int before = (int) verdicts;
            int after = (int) (verdicts >>> Integer.SIZE);
            allBefore = TileBlock.combineVerdicts(allBefore, before);
            allAfter = TileBlock.combineVerdicts(allAfter, after);
            unaffected &= isRaisingOnly()
                    ? after | before >>> TileBlock.WIDTH
                    : (before & after) | (before & after) >>> TileBlock.WIDTH;
        } while (++index != exposedCount);
        verdictsBefore = allBefore;
        verdictsAfter = allAfter;
        return ~unaffected;
    }

    /** Returns the verdicts that these rivals alone gave before the batch, for the last {@link #matchAffected}. */
    public int getVerdictsBefore() {
        return verdictsBefore;
    }

    public int getVerdictsAfter() {
        return verdictsAfter;
    }

    /** Returns the tiles of the first block of {@code boxes} in which one rival may have dominated a fix before. */
    public int matchUncertainBefore(ChartedCurves charted, float[] boxes, int exposedIndex) {
        return ~(int) exposedChanges[exposedIndex].decideTiles(charted, boxes, 0) >>> TileBlock.WIDTH;
    }

    /** Returns the tiles of {@code block} for which a rival changed among witness, harmless and undecided. */
    public int matchReclassified(TileBlock block) {
        int changed = 0;
        for (int index = 0; index < count; index++) {
            changed |= decideCurve(block, changes[index].before) ^ decideCurve(block, changes[index].after);
        }
        return changed | changed >>> TileBlock.WIDTH;
    }

    void reset(boolean isNowPartial) {
        isPartial = isNowPartial;
        count = 0;
        exposedCount = 0;
    }

    int getCount() {
        return count;
    }

    RivalChange getChange(int index) {
        return changes[index];
    }

    /** Returns the change that {@link #addNext} will add. */
    RivalChange getNext() {
        return changes[count];
    }

    void addNext() {
        if (++count == changes.length) {
            changes = Arrays.copyOf(changes, 2 * count);
            Arrays.setAll(changes, index -> index < count ? changes[index] : new RivalChange());
            exposedChanges = new RivalChange[changes.length];
        }
    }

    boolean containsRival(int slot) {
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (changes[middle].rivalSlot < slot) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < count && changes[low].rivalSlot == slot;
    }

    /** Narrows the exposed sectors of each change by the rivals of {@code common}, which lists only the unchanged ones. */
    @SuppressWarnings("ReferenceEquality") // A store of a reference costs a write barrier.
    void selectExposed(Certificate common) {
        for (int index = 0; index < count; index++) {
            RivalChange change = changes[index];
            Curve first = change.before.margin == RivalChange.UNLISTED_MARGIN ? change.after : change.before;
            Curve second = change.after.margin == RivalChange.UNLISTED_MARGIN ? first : change.after;
            Sectors.packUpperLimits(first, second, limits);
            change.exposedSectors &= ~common.matchCovered(change.exposedSectors, limits);
            if (exposedChanges[exposedCount] != change) {
                exposedChanges[exposedCount] = change;
            }
            exposedCount += change.exposedSectors != 0 ? 1 : 0;
        }
    }

    private boolean isRaisingOnly() {
        return isPartial && !isRebuilt();
    }

    private static int decideCurve(TileBlock block, Curve curve) {
        return curve.margin == RivalChange.UNLISTED_MARGIN
                ? TileBlock.ALL_CERTAIN
                : block.decideCurve(curve.a, curve.b, curve.margin);
    }
}
