package com.dellwyn.skyline.engine.certificate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The curves, before and after one batch, of the rivals of one truck that changed in it. Mutable and reused. */
public final class Events {
    private static final int CURVE_SIZE = 3;

    private float[] curves = new float[8 * CURVE_SIZE];
    private int size;

    void clear() {
        size = 0;
    }

    /**
     * Adds one side of an event: first the side before, then the side after. {@code listed} is null if the certificate
     * does not list the rival on that side. Verdicts follow from the list, so such a rival counts as harmless
     * everywhere.
     */
    void addSide(@Nullable Curve listed) {
        if (listed == null) {
            addCoefficients(0, 0, Float.NEGATIVE_INFINITY);
        } else {
            addCoefficients(listed.a, listed.b, listed.margin);
        }
    }

    /** Returns the tiles of {@code block} but those in which each rival stays a witness or stays harmless. */
    int matchAffected(TileBlock block) {
        int unaffected = TileBlock.ALL;
        for (int offset = 0; offset < size; offset += 2 * CURVE_SIZE) {
            int alike = decideSide(block, offset) & decideSide(block, offset + CURVE_SIZE);
            unaffected &= alike | alike >>> TileBlock.WIDTH;
        }
        return ~unaffected;
    }

    /** Returns the tiles of {@code block} for which a rival changed among witness, harmless and undecided. */
    int matchReclassified(TileBlock block) {
        int changed = 0;
        for (int offset = 0; offset < size; offset += 2 * CURVE_SIZE) {
            changed |= decideSide(block, offset) ^ decideSide(block, offset + CURVE_SIZE);
        }
        return changed | changed >>> TileBlock.WIDTH;
    }

    private int decideSide(TileBlock block, int offset) {
        return curves[offset + 2] < 0
                ? TileBlock.ALL << TileBlock.WIDTH
                : block.decideCurve(curves[offset], curves[offset + 1], curves[offset + 2]);
    }

    private void addCoefficients(float a, float b, float margin) {
        if (size == curves.length) {
            curves = Arrays.copyOf(curves, 2 * size);
        }
        curves[size++] = a;
        curves[size++] = b;
        curves[size++] = margin;
    }
}
