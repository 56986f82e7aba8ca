package com.dellwyn.skyline.engine.dense;

import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The state of one dense truck. While it is valid, each query has a pair, is excluded by the ring sums or a witness, or excludes the
 * truck by its limits on the criteria.
 */
final class DenseTruck {
    /** Of the truck's objects, its cloud, and its terms as a rival, apart from what grows with the number of tiles. */
    private static final int FIXED_BYTE_COUNT = 480;

    private static final int BYTES_PER_FIX = 40;

    final int slot;
    final RivalList rivals = new RivalList();
    final PairTable pairs = new PairTable();
    final RingSums sums = new RingSums();
    final WitnessSet witnesses = new WitnessSet();

    /** False if the truck must be rebuilt. The pairs then only name the queries that hold it as a member. */
    boolean isValid;

    boolean isReleased;

    /** False only if no pair has searched fixes. */
    boolean hasSearchedPairs;

    /** The events since the last rebuild. */
    int eventCount;

    /** Every listed rival, and every fix that a pair depends on, comes within this distance of the cloud's centre. */
    double watchedRadius;

    /** See {@link RingScreen#convertFixes}. */
    float[] localFixes = {};

    int fixCount;

    @Nullable
    Site site;

    private @Nullable Cloud cloud;

    DenseTruck(int slot) {
        this.slot = slot;
    }

    /** Returns the cloud for which the truck was last rebuilt. */
    Cloud getCloud() {
        return Objects.requireNonNull(cloud);
    }

    Site getSite() {
        return Objects.requireNonNull(site);
    }

    /** Starts a rebuild. */
    void setCloud(Cloud newCloud) {
        cloud = newCloud;
        fixCount = newCloud.fixCount;
        localFixes = RingScreen.convertFixes(newCloud, getSite().origin);
        eventCount = 0;
        hasSearchedPairs = false;
        sums.clear();
        pairs.clear();
        witnesses.clear(newCloud);
    }

    /** Visits the handle of each query that has the truck as a member. */
    void visitMemberships(QueryTable queries, IntConsumer visitor) {
        for (int row = 0; row < pairs.size; row++) {
            if (pairs.isMember(row) && queries.contains(pairs.getHandle(row))) {
                visitor.accept(pairs.getHandle(row));
            }
        }
    }

    void removeRetiredPairs(QueryTable queries) {
        for (int row = pairs.size - 1; row >= 0; row--) {
            if (!queries.contains(pairs.getHandle(row))) {
                pairs.removePair(row);
            }
        }
        pairs.trimArrays(fixCount);
    }

    /** Returns the heap usage without the pairs. */
    long countBytes() {
        // Its terms are half as large as its sums.
        return FIXED_BYTE_COUNT
                + (long) BYTES_PER_FIX * fixCount
                + (long) Integer.BYTES * rivals.slots.length
                + sums.countBytes() * 3 / 2;
    }
}
