package com.dellwyn.skyline.engine.certificate;

/**
 * Bounds the size of a zone's certificates. Answers do not depend on these limits; see journal/partial-certificates.md.
 *
 * @param maxOverlapCount a certificate is partial if the clouds of more rivals overlap its truck's
 * @param maxRivalCount a certificate is partial if its complete list would be longer, or four times as long for a truck with a long reach
 * @param rivalsPerPickup a certificate is partial if that spares it this many rivals for each pickup within its bounds
 * @param maxProofCount no rival is added to a partial certificate that lists this many
 * @param minNeighboursPerPart a wide cloud is split if it covers this many narrow clouds for each resulting part
 * @param maxTruckWork a truck is delegated once its recent exact products have cost more, in units of about 2 ns
 * @param minCloudPickupCount but only if a cluster of its fixes has this many different pickups within twice its radius
 * @param minOverlapFixCount all trucks around a pickup are delegated at once if the clouds that cover it have this many fixes, or fewer for a very low threshold
 * @param maxDenseRivalCount a delegated truck with more rivals near it lists only a sample of them
 * @param keptBlockCost a truck keeps its products if that saves it more than this many factors for 16 pickups; at most {@link #PROHIBITIVE_COST}
 * @param maxKeptBytes but only while the zone's kept products take less memory than this
 * @param minExpectedPickupCount a zone without queries builds its certificates for at least this many pickups
 * @param sizes those of steps, samples and caches
 */
public record WorkLimits(
        int maxOverlapCount,
        int maxRivalCount,
        int rivalsPerPickup,
        int maxProofCount,
        int minNeighboursPerPart,
        int maxTruckWork,
        int minCloudPickupCount,
        int minOverlapFixCount,
        int maxDenseRivalCount,
        int keptBlockCost,
        int maxKeptBytes,
        int minExpectedPickupCount,
        SizeLimits sizes) {
    public static final int PROHIBITIVE_COST = 1 << 20;

    public static final WorkLimits DEFAULT =
            new WorkLimits(8, 256, 2, 64, 48, 200_000, 192, 40_000, 640, 7, 256 << 20, 500, SizeLimits.DEFAULT);

    public WorkLimits withMinOverlapFixCount(int count) {
        return new WorkLimits(
                maxOverlapCount,
                maxRivalCount,
                rivalsPerPickup,
                maxProofCount,
                minNeighboursPerPart,
                maxTruckWork,
                minCloudPickupCount,
                count,
                maxDenseRivalCount,
                keptBlockCost,
                maxKeptBytes,
                minExpectedPickupCount,
                sizes);
    }
}
