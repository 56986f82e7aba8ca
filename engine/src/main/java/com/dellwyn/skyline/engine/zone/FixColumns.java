package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.geometry.Species;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import java.util.Arrays;

/** Fixes by column, as float offsets in centimetres from an origin. A vector may be read from any fix on. Mutable and reused. */
final class FixColumns {
    /** Exceeds the relative error of a float expression of ten operations on these columns. */
    static final float RELATIVE_ERROR = 2e-6f;

    Point origin = new Point(0, 0, 0);
    int count;
    float[] xs = {};
    float[] ys = {};
    float[] zs = {};

    /** Normalized over all fixes of the truck. */
    float[] weights = {};

    void reset(Point newOrigin) {
        origin = newOrigin;
        count = 0;
    }

    /** Appends the fixes of {@code truck} that have a bit in {@code fixMask}. */
    void addFixes(byte[] truck, int fixMask) {
        int fixCount = TruckRecord.getFixCount(truck);
        if (xs.length < count + fixCount + Species.MAX_FLOAT_COUNT) {
            int capacity = 2 * (count + fixCount + Species.MAX_FLOAT_COUNT);
            xs = Arrays.copyOf(xs, capacity);
            ys = Arrays.copyOf(ys, capacity);
            zs = Arrays.copyOf(zs, capacity);
            weights = Arrays.copyOf(weights, capacity);
        }
        double totalWeight = 0;
        for (int fix = 0; fix < fixCount; fix++) {
            totalWeight += TruckRecord.getWeight(truck, fix);
        }
        double scale = 1 / totalWeight;
        int end = count;
        for (int rest = fixMask & Candidate.maskFixes(truck); rest != 0; rest &= rest - 1) {
            int fix = Integer.numberOfTrailingZeros(rest);
            Point point = Candidate.getPoint(truck, fix);
            xs[end] = (float) (point.x() - origin.x());
            ys[end] = (float) (point.y() - origin.y());
            zs[end] = (float) (point.z() - origin.z());
            weights[end++] = (float) (scale * TruckRecord.getWeight(truck, fix));
        }
        count = end;
    }
}
