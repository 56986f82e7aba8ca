package com.dellwyn.skyline.engine.certificate;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The curves, before and after one batch, of the rivals of one truck that changed in it. Mutable and reused. */
public final class Events {
    private static final int CURVE_SIZE = 3;

    /** No curve has this margin. */
    private static final float UNLISTED_MARGIN = 0;

    /** The number of unchanged rivals, which begin the list after the batch, or -1 if that list was built again. */
    int commonRivalCount;

    private float[] curves = new float[8 * CURVE_SIZE];
    private int size;

    /** Whether only the events that can raise a bound count, and by event whether its rival was a proof. */
    private boolean isPartial;

    private final BitSet wasProof = new BitSet();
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

    /** Returns the verdicts that these rivals alone gave before the batch, for the last {@link #matchAffected}. */
    public int getVerdictsBefore() {
        return verdictsBefore;
    }

    public int getVerdictsAfter() {
        return verdictsAfter;
    }

    /**
     * Returns the tiles of {@code block} but those in which each rival stays a witness or stays harmless. For a partial certificate that
     * was not built again, returns only those that may have lost a witness or a proof: its members watch for all other changes.
     */
    public int matchAffected(TileBlock block) {
        int unaffected = TileBlock.ALL;
        verdictsBefore = TileBlock.ALL_CERTAIN;
        verdictsAfter = TileBlock.ALL_CERTAIN;
        for (int offset = 0; offset < size; offset += 2 * CURVE_SIZE) {
            int before = decideSide(block, offset);
            int after = decideSide(block, offset + CURVE_SIZE);
            verdictsBefore = TileBlock.combineVerdicts(verdictsBefore, before);
            verdictsAfter = TileBlock.combineVerdicts(verdictsAfter, after);
            if (!isPartial || isRebuilt()) {
                unaffected &= (before & after) | (before & after) >>> TileBlock.WIDTH;
            } else if (wasProof.get(offset / (2 * CURVE_SIZE))) {
                unaffected &= after | before >>> TileBlock.WIDTH;
            } else {
                unaffected &= after | ~block.matchAnyWitnessed(curves[offset], curves[offset + 1], curves[offset + 2]);
            }
        }
        return ~unaffected;
    }

    /** Returns the tiles of {@code block} for which a rival changed among witness, harmless and undecided. */
    public int matchReclassified(TileBlock block) {
        int changed = 0;
        for (int offset = 0; offset < size; offset += 2 * CURVE_SIZE) {
            changed |= decideSide(block, offset) ^ decideSide(block, offset + CURVE_SIZE);
        }
        return changed | changed >>> TileBlock.WIDTH;
    }

    void markProof(int event) {
        wasProof.set(event);
    }

    void reset(int eventCount, boolean isNowPartial) {
        isPartial = isNowPartial;
        wasProof.clear();
        size = 2 * CURVE_SIZE * eventCount;
        if (curves.length < size) {
            curves = new float[2 * size];
        }
    }

    /**
     * Sets one side of an event. {@code listed} is null if the certificate does not list the rival on that side.
     * Verdicts follow from the list, so such a rival counts as harmless everywhere.
     */
    void setSide(int event, boolean isAfter, @Nullable Curve listed) {
        int offset = (2 * event + (isAfter ? 1 : 0)) * CURVE_SIZE;
        if (listed == null) {
            curves[offset + 2] = UNLISTED_MARGIN;
        } else {
            curves[offset] = listed.a;
            curves[offset + 1] = listed.b;
            curves[offset + 2] = listed.margin;
        }
    }

    private int decideSide(TileBlock block, int offset) {
        return curves[offset + 2] == UNLISTED_MARGIN
                ? TileBlock.ALL_CERTAIN
                : block.decideCurve(curves[offset], curves[offset + 1], curves[offset + 2]);
    }
}
