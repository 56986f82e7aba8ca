package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.storage.Prefetcher;

/**
 * The sizes of a zone's steps, samples and caches. Answers are exact for all positive values, and a simulation draws each from 1 up to
 * its default, so that a small fleet exceeds them.
 *
 * @param openingsPerRound later openings reuse the proofs of the rounds before
 * @param maxDelegationsPerBatch bounds the time that one batch spends on the first proofs of delegated trucks
 * @param workHalfLifeBatchCount the measured work of all trucks is halved after this many batches
 * @param maxEventsPerTruck a batch with more events is cheaper from scratch, and their memory would have no bound
 * @param maxWaveSlotCount bounds the certificates that workers hold back until they are flushed
 * @param maxWavePairCount the same for the values of pairs
 * @param minProbedCount a search for all rivals first visits a sample of a ring with more
 * @param probeSampleCount the size of that sample
 * @param maxVisitCount a search for all rivals gives up after this many
 * @param ringSampleCount the size of each ring's sample in a search for witnesses only
 * @param firstLeafCount among thousands of rivals, those of so many leaves of the index usually make a proof
 * @param maxWatchedRivalCount bounds the memory of a watch; with more unlisted rivals, the next proof searches the index
 * @param maxCachedRivalCount the fixes of more rivals are not cached for a truck's searches
 * @param maxEarlyLaneCount bounds the time that a batch spends on the first products of trucks that it does not concern, to about 20 ms
 * @param maxOperationCount a kept product is computed again after this many, each of which adds a relative error of about 2e-16
 * @param rankedRivalCount the rivals of a search for kept products are ranked in portions of this size
 * @param maxRegionCount the results of searches that a truck with kept products keeps
 * @param maxRegionOwnerCount a result with more is not kept, because ranking them would cost as much as a search
 * @param maxIdleBatchCount the lists of dense trucks outlast the last query by this many batches, so that one-shot queries find them
 * @param maxDenseEventCount a dense truck is rebuilt after this many, which bounds the drift of a stored product to 1e-11
 * @param maxSiteCount the sites into which the dense trucks are divided
 * @param maxTileCount the tiles of pickups in one site; the site gets new tiles if over half as many are empty
 * @param maxTreeLeafSize the trucks in a leaf of a nearby zone's tree
 * @param minSpatialNodeSize a larger node of that tree is divided only by position if it is wide
 * @param minIndexedFrontierSize a scan of a smaller frontier is as fast as an index
 */
public record SizeLimits(
        int openingsPerRound,
        int maxDelegationsPerBatch,
        int workHalfLifeBatchCount,
        int maxEventsPerTruck,
        int maxWaveSlotCount,
        int maxWavePairCount,
        int minProbedCount,
        int probeSampleCount,
        int maxVisitCount,
        int ringSampleCount,
        int firstLeafCount,
        int maxWatchedRivalCount,
        int maxCachedRivalCount,
        int maxEarlyLaneCount,
        int maxOperationCount,
        int rankedRivalCount,
        int maxRegionCount,
        int maxRegionOwnerCount,
        int maxIdleBatchCount,
        int maxDenseEventCount,
        int maxSiteCount,
        int maxTileCount,
        int maxTreeLeafSize,
        int minSpatialNodeSize,
        int minIndexedFrontierSize) {
    public static final SizeLimits DEFAULT = new SizeLimits(
            /* openingsPerRound= */ 64,
            /* maxDelegationsPerBatch= */ 6_000,
            /* workHalfLifeBatchCount= */ 64,
            /* maxEventsPerTruck= */ 8,
            /* maxWaveSlotCount= */ 256 * Prefetcher.GROUP_SIZE,
            /* maxWavePairCount= */ 1 << 18,
            /* minProbedCount= */ 192,
            /* probeSampleCount= */ 48,
            /* maxVisitCount= */ 4_096,
            /* ringSampleCount= */ 32,
            /* firstLeafCount= */ 48,
            /* maxWatchedRivalCount= */ 512,
            /* maxCachedRivalCount= */ 1 << 13,
            /* maxEarlyLaneCount= */ 8_192,
            /* maxOperationCount= */ 10_000,
            /* rankedRivalCount= */ 256,
            /* maxRegionCount= */ 32,
            /* maxRegionOwnerCount= */ 48,
            /* maxIdleBatchCount= */ 300,
            /* maxDenseEventCount= */ 50_000,
            /* maxSiteCount= */ 16,
            /* maxTileCount= */ 192,
            /* maxTreeLeafSize= */ 96,
            /* minSpatialNodeSize= */ 2_048,
            /* minIndexedFrontierSize= */ 96);
}
