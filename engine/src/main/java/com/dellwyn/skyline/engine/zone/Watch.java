package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Point;
import java.util.Arrays;

/**
 * A disc around the pickup of one query, for one part with a partial certificate. The part's value there is right while neither
 * a listed rival nor one with a fix in the disc changes.
 */
final class Watch {
    /** The squared chord of no disc. */
    static final long NONE = -1;

    private static final int FIXED_BYTES = 100;

    final Query query;
    final Point pickup;
    final long squaredChord;

    /** Each rival that dominates within this is listed or in {@link #rivals}. NONE if the owner is no member. */
    final long completeSquaredChord;

    /** The unlisted rivals of the last proof, and those that have entered the disc since. A part may be outdated or repeated. */
    int[] rivals;

    /** Whether the pair is dirty, so that this batch replaces the watch. Concurrent writes are harmless. */
    boolean isReached;

    /** The heap usage when it was created, with its entries in the tables. */
    final int byteCount;

    /** The index among the watches of its part. */
    int listIndex;

    /** With this many {@link #rivals}, some may be missing. */
    private final int maxRivalCount;

    Watch(Query query, long squaredChord, long completeSquaredChord, int[] rivals, int maxRivalCount) {
        this.query = query;
        this.squaredChord = squaredChord;
        this.completeSquaredChord = completeSquaredChord;
        this.rivals = rivals;
        this.maxRivalCount = maxRivalCount;
        byteCount = FIXED_BYTES + Integer.BYTES * rivals.length;
        pickup = query.parameters.pickup();
    }

    /** Returns whether the list and {@link #rivals} have every rival that dominates within {@code liveSquaredChord}. */
    boolean hasAllRivals(long liveSquaredChord) {
        return liveSquaredChord <= completeSquaredChord && rivals.length < maxRivalCount;
    }

    synchronized void addRival(int part) {
        if (rivals.length < maxRivalCount) {
            rivals = Arrays.copyOf(rivals, rivals.length + 1);
            rivals[rivals.length - 1] = part;
        }
    }
}
