package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Box;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Adds rivals to a {@link ProductBlock} until each of its <em>open</em> lanes is well below its cutoff or complete. The first open
 * lane chooses the order, and each rival is read at most once for the block. Mutable and reused.
 */
final class ProductExtender implements TruckIndex.GroupVisitor {
    /** A lane stays open down to this share of its cutoff, so that the next change of a rival needs no search. */
    private static final double STOP_SHARE = 0.5;

    /** A search grows by up to this factor to cover the discs of other open lanes. */
    private static final float MAX_DISC_GROWTH = 1.4f;

    /** Among thousands of rivals, those of a few leaves of the index usually make a proof. */
    private static final int FIRST_LEAF_COUNT = 48;

    /** The rivals of a search are ranked in portions of this size. */
    private static final int RANKED_COUNT = 256;

    /** The parts that are tried before the index: those that earlier products of the truck have needed. */
    final IntArrayList likelyRivals = new IntArrayList();

    /** The owners that were added to a block. The caller clears them. */
    final IntArrayList addedRivals = new IntArrayList();

    private final CertifiedFleet fleet;
    private final TruckTable rows;
    private final TruckOwners owners;
    private final PartTable parts;
    private final ProductKernel kernel;
    private final Frontier frontier = new Frontier();
    private final Prefetcher prefetcher = new Prefetcher();
    private final DecodedFixes rival = new DecodedFixes();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];

    /** Each has the float bits of a score above a part. */
    private final LongArrayList rankedRivals = new LongArrayList();

    /** The parts of the rivals in the set that an open lane lacks. */
    private final IntArrayList partlyAppliedRivals = new IntArrayList();

    private final IntArrayList rankedOwners = new IntArrayList();

    /** By {@link TruckOwners#convertToIndex}, the owners that are in the set or dominate no live fix of an open lane. */
    private final BitSet isVisited = new BitSet();

    private final IntArrayList visitedIndices = new IntArrayList();

    // The extension in progress.
    private ProductBlock block = new ProductBlock(0);
    private long criteria;
    private int openLanes;
    private int leadingLane;
    private Ball disc = new Ball(0, 0, 0, 0);

    ProductExtender(CertifiedFleet fleet, TruckOwners owners, PartTable parts, ProductKernel kernel) {
        this.fleet = fleet;
        this.owners = owners;
        this.parts = parts;
        this.kernel = kernel;
        rows = fleet.getTrucks();
    }

    /** Returns the disc around the pickup of {@code lane} that ends at {@code key}. Its radius is a chord. */
    static Ball encloseKey(ProductBlock block, int lane, long key) {
        QueryGroup group = block.getGroup(lane);
        long squaredChord = key + group.disc.pickup().computeSquaredChord(0, 0, 0);
        float chord = (float) (Math.sqrt((double) squaredChord) / Point.EARTH_RADIUS_CM);
        return Ball.encloseDirection(group.direction).withRadius(chord + Ball.MARGIN);
    }

    /** The kernel must have the block and its sums, and has the new sums afterwards. Returns the lanes that became complete. */
    int extendBlock(TruckProducts products, ProductBlock newBlock, int lanes) {
        block = newBlock;
        openLanes = lanes;
        criteria = rows.getCriteria(products.part);
        tryVisit(products.owner);
        for (int index = 0; index < block.rivalCount; index++) {
            if ((openLanes & ~block.getRivalLanes(index)) == 0) {
                tryVisit(block.getRival(index));
            } else {
                partlyAppliedRivals.add(parts.getFirstPart(block.getRival(index)));
            }
        }
        int completedLanes = 0;
        while (openLanes != 0) {
            leadingLane = Integer.numberOfTrailingZeros(openLanes);
            disc = encloseKey(block, leadingLane, kernel.liveKeys[leadingLane]);
            rankRivals(partlyAppliedRivals.elements(), partlyAppliedRivals.size());
            rankRivals(likelyRivals.elements(), likelyRivals.size());
            if (applyRankedRivals()) {
                completedLanes |= searchIndex();
            }
        }
        visitedIndices.forEach(isVisited::clear);
        visitedIndices.clear();
        partlyAppliedRivals.clear();
        return completedLanes;
    }

    @Override
    public boolean visitDominators(int[] slots, int count) {
        rankRivals(slots, count);
        return rankedRivals.size() < RANKED_COUNT || applyRankedRivals();
    }

    /** Closes the leading lane, and returns the lanes that became complete. */
    private int searchIndex() {
        int coveredLanes = selectDisc();
        TruckIndex index = fleet.getIndex();
        Box box = index.getPlane().enclose(disc);
        List<Ball> discs = TruckIndex.isWide(box) ? List.of(disc) : List.of();
        for (int maxLeafCount = FIRST_LEAF_COUNT; ; maxLeafCount = Integer.MAX_VALUE) {
            index.sampleDominators(frontier, criteria, box, discs, false, maxLeafCount);
            index.visitDominatorGroups(frontier, criteria, this);
            if (!applyRankedRivals()) {
                return 0;
            }
            if (!frontier.isSampled()) {
                break;
            }
        }
        coveredLanes &= openLanes;
        for (int rest = coveredLanes; rest != 0; rest &= rest - 1) {
            int lane = Integer.numberOfTrailingZeros(rest);
            block.keys[ProductBlock.COMPLETE_KEY + lane] = kernel.liveKeys[lane];
        }
        block.completeLanes |= coveredLanes;
        openLanes &= ~coveredLanes;
        return coveredLanes;
    }

    /** Sets the disc of a search for the leading lane, and returns the open lanes whose live fixes it contains. */
    private int selectDisc() {
        disc = encloseKey(block, leadingLane, kernel.liveKeys[leadingLane]);
        float maxRadius = MAX_DISC_GROWTH * disc.radius();
        int coveredLanes = 1 << leadingLane;
        for (int rest = openLanes & ~coveredLanes; rest != 0; rest &= rest - 1) {
            int lane = Integer.numberOfTrailingZeros(rest);
            Ball other = encloseKey(block, lane, kernel.liveKeys[lane]);
            float radius = disc.computeChord(other) + other.radius() + Ball.MARGIN;
            if (radius <= maxRadius) {
                disc = disc.withRadius(Math.max(disc.radius(), radius));
                coveredLanes |= 1 << lane;
            }
        }
        return coveredLanes;
    }

    /** A score estimates the mean squared distance of a rival's fixes, so the lowest ones make the shortest proof. */
    private void rankRivals(int[] rivalParts, int count) {
        for (int position = 0; position < count; position++) {
            Ball ball = rows.getBall(rivalParts[position]);
            float chord = disc.computeChord(ball);
            if (chord - ball.radius() <= disc.radius()) {
                float score = chord * chord + ball.radius() * ball.radius() / 2;
                rankedRivals.add((long) Float.floatToRawIntBits(score) << Integer.SIZE | rivalParts[position]);
            }
        }
    }

    /** Returns whether the leading lane is still open. */
    private boolean applyRankedRivals() {
        long[] keys = rankedRivals.elements();
        int count = 0;
        for (int position = 0; position < rankedRivals.size(); position++) {
            keys[count] = keys[position];
            count += isVisited.get(TruckOwners.convertToIndex(parts.getOwner((int) keys[position]))) ? 0 : 1;
        }
        Arrays.sort(keys, 0, count);
        rankedOwners.size(count);
        for (int position = 0; position < count; position++) {
            rankedOwners.set(position, parts.getOwner((int) keys[position]));
        }
        for (int position = 0; position < count && isLeadingLaneOpen(); position++) {
            owners.trucks.current.prefetch(prefetcher, rankedOwners, position, ZoneTrucks.TRUCK_PREFETCH_BYTES);
            if (tryVisit(rankedOwners.getInt(position))) {
                applyIfNeeded(rankedOwners.getInt(position));
            }
        }
        rankedRivals.clear();
        return isLeadingLaneOpen();
    }

    private boolean isLeadingLaneOpen() {
        return (openLanes & 1 << leadingLane) != 0;
    }

    /** Open lanes only close and their live keys only fall, so a rival that is not needed now never is. */
    private void applyIfNeeded(int owner) {
        rival.loadRival(owners.readTruck(owner, false, buffer), criteria);
        int index = partlyAppliedRivals.isEmpty() ? -1 : block.findRival(owner);
        kernel.loadRival(block, rival, block.usedLanes & ~(index < 0 ? 0 : block.getRivalLanes(index)));
        if ((kernel.matchDominated(kernel.liveKeys, 0) & openLanes) != 0) {
            if (index < 0) {
                block.addRival(owner);
                addedRivals.add(owner);
            } else {
                block.markApplied(index);
            }
            kernel.multiplyProducts(block, rival, owners.getTruckCount(owner, false));
            openLanes &= kernel.sumProducts(block, STOP_SHARE);
        }
    }

    private boolean tryVisit(int owner) {
        int index = TruckOwners.convertToIndex(owner);
        if (isVisited.get(index)) {
            return false;
        }
        isVisited.set(index);
        visitedIndices.add(index);
        return true;
    }
}
