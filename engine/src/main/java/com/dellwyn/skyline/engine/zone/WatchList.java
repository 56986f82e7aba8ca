package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;
import static com.dellwyn.skyline.engine.geometry.Species.MAX_FLOAT_COUNT;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.geometry.Species;
import com.dellwyn.skyline.engine.model.Candidate;
import java.util.ArrayList;
import java.util.List;
import jdk.incubator.vector.FloatVector;

/** The {@link Watch}es of one part. Their discs are also stored by column, so that a changed rival is tested against a vector of them. */
final class WatchList {
    /** Covers the rounding of coordinates to floats, which is up to 32 cm each, and that of a long chord. */
    private static final float MARGIN_CM = 200;

    private static final float CHORD_FACTOR = 1.00001f;

    /** The columns are x, y, z and the squared chord. Each has {@link #capacity} elements. */
    private static final int COLUMN_COUNT = 4;

    private final List<Watch> watches = new ArrayList<>(1);
    private int capacity = 1;
    private float[] discs = new float[COLUMN_COUNT + MAX_FLOAT_COUNT];

    List<Watch> getWatches() {
        return watches;
    }

    void addWatch(Watch watch) {
        if (watches.size() == capacity) {
            capacity *= 2;
            discs = new float[COLUMN_COUNT * capacity + MAX_FLOAT_COUNT];
            watches.forEach(this::writeDisc);
        }
        watch.listIndex = watches.size();
        watches.add(watch);
        writeDisc(watch);
    }

    /** Stores {@code watch} at the index of {@code previous}, which it removes. */
    void replaceWatch(Watch previous, Watch watch) {
        watch.listIndex = previous.listIndex;
        watches.set(watch.listIndex, watch);
        writeDisc(watch);
    }

    void removeWatch(Watch watch) {
        replaceWatch(watch, watches.getLast());
        watches.removeLast();
    }

    /** Returns a bit for each of one vector of watches from index {@code first} on whose disc may hold a fix of {@code rival}. */
    long matchDiscs(int first, byte[] rival) {
        FloatVector xs = FloatVector.fromArray(FLOATS, discs, first);
        FloatVector ys = FloatVector.fromArray(FLOATS, discs, capacity + first);
        FloatVector zs = FloatVector.fromArray(FLOATS, discs, 2 * capacity + first);
        FloatVector squaredChords = FloatVector.fromArray(FLOATS, discs, 3 * capacity + first);
        long lanes = 0;
        for (int rest = Candidate.maskFixes(rival), fix = 0; rest != 0; rest >>>= 1, fix++) {
            Point point = Candidate.getPoint(rival, fix);
            FloatVector dx = xs.sub((float) point.x());
            FloatVector dy = ys.sub((float) point.y());
            FloatVector dz = zs.sub((float) point.z());
            lanes |=
                    dx.mul(dx).add(dy.mul(dy)).add(dz.mul(dz)).lt(squaredChords).toLong();
        }
        return lanes & Species.maskLanes(watches.size() - first);
    }

    private void writeDisc(Watch watch) {
        float chord = CHORD_FACTOR * (float) Math.sqrt((double) watch.squaredChord) + MARGIN_CM;
        discs[watch.listIndex] = (float) watch.pickup.x();
        discs[capacity + watch.listIndex] = (float) watch.pickup.y();
        discs[2 * capacity + watch.listIndex] = (float) watch.pickup.z();
        discs[3 * capacity + watch.listIndex] = chord * chord;
    }
}
