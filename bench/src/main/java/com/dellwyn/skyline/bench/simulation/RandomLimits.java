package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.engine.certificate.SizeLimits;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import java.lang.reflect.RecordComponent;
import java.util.SplittableRandom;

/** Draws the limits of a zone from tiny to their defaults, so that a small fleet takes the paths of a large one. */
final class RandomLimits {
    private RandomLimits() {}

    static WorkLimits drawWorkLimits(SplittableRandom random) {
        WorkLimits defaults = WorkLimits.DEFAULT;
        // Some transitions need two limits at their minima.
        boolean delegatesAtOnce = random.nextInt(4) == 0;
        return new WorkLimits(
                drawLimit(random, 0, defaults.maxOverlapCount()),
                drawLimit(random, 0, defaults.maxRivalCount()),
                drawLimit(random, 1, defaults.rivalsPerPickup()),
                drawLimit(random, 0, defaults.maxProofCount()),
                drawLimit(random, 0, defaults.minNeighboursPerPart()),
                delegatesAtOnce ? 0 : drawLimit(random, 0, defaults.maxTruckWork()),
                delegatesAtOnce ? 0 : drawLimit(random, 1, defaults.minCloudPickupCount()),
                drawLimit(random, 1, defaults.minOverlapFixCount()),
                drawLimit(random, 1, defaults.maxDenseRivalCount()),
                drawLimit(random, 0, defaults.keptBlockCost()),
                // The memory budget has the limit that changes during a run.
                defaults.maxKeptBytes(),
                drawLimit(random, 0, defaults.minExpectedPickupCount()),
                drawSizeLimits(random));
    }

    /** Uses reflection, so that it also draws a limit that is added later. */
    static SizeLimits drawSizeLimits(SplittableRandom random) {
        RecordComponent[] components = SizeLimits.class.getRecordComponents();
        Object[] values = new Object[components.length];
        try {
            for (int index = 0; index < components.length; index++) {
                values[index] = drawLimit(
                        random, 1, (int) components[index].getAccessor().invoke(SizeLimits.DEFAULT));
            }
            return (SizeLimits) SizeLimits.class.getConstructors()[0].newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("SizeLimits must be a public record of ints", e);
        }
    }

    /** Returns either end of the range, or a value whose logarithm is about evenly distributed. */
    static int drawLimit(SplittableRandom random, int minimum, int maximum) {
        return switch (random.nextInt(4)) {
            case 0 -> minimum;
            case 1 -> maximum;
            default -> minimum + (int) Math.pow(maximum - minimum + 1.0, random.nextDouble());
        };
    }
}
