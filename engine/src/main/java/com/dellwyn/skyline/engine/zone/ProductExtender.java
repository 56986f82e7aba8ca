package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.SizeLimits;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Box;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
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

    private static final float MAX_ADDED_RADIUS = (float) (50_000 * Direction.METRE);

    private static final int FIRST_READ_COUNT = 4;

    /** A search covers this much more than its disc, so that its result serves the pickups nearby. */
    private static final float REGION_GROWTH = 1.02f;

    private record Watched(int part, Ball disc) {}

    /** The searches of the index since the caller last reset this. */
    int searchCount;

    private final CertifiedFleet fleet;
    private final SizeLimits sizes;
    private final TruckTable rows;
    private final TruckOwners owners;
    private final PartTable parts;
    private final ProductKernel kernel;
    private final Frontier frontier = new Frontier();
    private final Prefetcher prefetcher = new Prefetcher();
    private final DecodedFixes rival = new DecodedFixes();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];

    /** Each has the float bits of a score above an owner. */
    private final LongArrayList rankedRivals = new LongArrayList();

    private final List<Watched> watchedDiscs = new ArrayList<>();
    private final IntArrayList likelyOwners = new IntArrayList();
    private final List<Ball> likelyBalls = new ArrayList<>();
    private final IntArrayList rankedOwners = new IntArrayList();

    /** By {@link TruckOwners#convertToIndex}, the owners that are in the set or dominate no live fix of an open lane. */
    private final IndexSet visitedOwners = new IndexSet();

    // The extension in progress.
    private ProductBlock block = new ProductBlock(0);
    private long criteria;
    private int openLanes;
    private int leadingLane;
    private boolean hasPartlyAppliedRivals;
    private Ball disc = new Ball(0, 0, 0, 0);
    private SearchedRegion found = new SearchedRegion(disc, new IntArrayList(0));

    ProductExtender(CertifiedFleet fleet, TruckOwners owners, PartTable parts, ProductKernel kernel) {
        this.fleet = fleet;
        this.owners = owners;
        this.parts = parts;
        this.kernel = kernel;
        sizes = fleet.getSizeLimits();
        rows = fleet.getTrucks();
    }

    /** Returns the disc around the pickup of {@code lane} that ends at {@code key}. Its radius is a chord. */
    private static Ball encloseKey(ProductBlock block, int lane, long key) {
        QueryGroup group = block.getGroup(lane);
        long squaredChord = key + group.disc.pickup().computeSquaredChord(0, 0, 0);
        float chord = (float) (Math.sqrt((double) squaredChord) / Point.EARTH_RADIUS_CM);
        return Ball.encloseDirection(group.direction).withRadius(chord + Ball.MARGIN);
    }

    /** The kernel must have the block and its sums, and has the new sums afterwards. It only appends to the set. Returns the lanes that became complete. */
    int extendBlock(TruckProducts products, ProductBlock newBlock, int lanes) {
        block = newBlock;
        openLanes = lanes;
        criteria = rows.getCriteria(products.part);
        visitedOwners.add(TruckOwners.convertToIndex(products.owner));
        hasPartlyAppliedRivals = false;
        for (int index = 0; index < block.rivalCount; index++) {
            if ((openLanes & ~block.getRivalLanes(index)) == 0) {
                visitedOwners.add(TruckOwners.convertToIndex(block.getRival(index)));
            } else {
                hasPartlyAppliedRivals = true;
            }
        }
        int completedLanes = 0;
        while (openLanes != 0) {
            leadingLane = Integer.numberOfTrailingZeros(openLanes);
            disc = encloseKey(block, leadingLane, kernel.liveKeys[leadingLane]);
            for (int index = 0; index < block.rivalCount && hasPartlyAppliedRivals; index++) {
                rankRival(block.getRival(index), block.getRivalBall(index));
            }
            for (int position = 0; position < likelyOwners.size(); position++) {
                rankRival(likelyOwners.getInt(position), likelyBalls.get(position));
            }
            if (applyRankedRivals()) {
                completedLanes |= searchRivals(products);
            }
        }
        visitedOwners.clear();
        return completedLanes;
    }

    /** Has the next extensions try {@code owner}, which must be a rival, before the index. {@code ball} is only a hint. */
    void addLikelyRival(int owner, Ball ball) {
        likelyOwners.add(owner);
        likelyBalls.add(ball);
    }

    /** Call it when no worker runs. */
    void flushWatches() {
        watchedDiscs.forEach(watched -> fleet.watchRivals(watched.part(), watched.disc()));
        watchedDiscs.clear();
    }

    void clearLikelyRivals() {
        likelyOwners.clear();
        likelyBalls.clear();
    }

    /** Adds {@code rival}, which has changed, to the regions that it meets now. */
    void addToRegions(TruckProducts target, int rival) {
        long ownCriteria = rows.getCriteria(target.part);
        for (int part = parts.getFirstPart(rival); part != PartTable.NONE; part = parts.getNextPart(part)) {
            for (SearchedRegion region : target.regions) {
                if (Criteria.isNoWorse(rows.getCriteria(part), ownCriteria)
                        && region.meetsCloud(rows.getBall(part))
                        && !region.owners().contains(rival)) {
                    region.owners().add(rival);
                }
            }
        }
        target.regions.removeIf(region -> region.owners().size() > 2 * sizes.maxRegionOwnerCount());
    }

    @Override
    public boolean visitDominators(int[] slots, int count) {
        for (int position = 0; position < count; position++) {
            int owner = parts.getOwner(slots[position]);
            Ball ball = rows.getBall(slots[position]);
            rankRival(owner, ball);
            if (found.owners().size() <= sizes.maxRegionOwnerCount() && found.meetsCloud(ball)) {
                found.owners().add(owner);
            }
        }
        return rankedRivals.size() < sizes.rankedRivalCount() || applyRankedRivals();
    }

    /** Closes the leading lane, and returns the lanes that became complete. */
    private int searchRivals(TruckProducts products) {
        int coveredLanes = selectDisc();
        SearchedRegion region = null;
        for (int index = products.regions.size() - 1; index >= 0 && region == null; index--) {
            region = products.regions.get(index).containsDisc(disc) ? products.regions.get(index) : null;
        }
        if (!(region != null ? searchRegion(region) : searchIndex(products))) {
            return 0;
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

    /** Returns whether the leading lane is still open. */
    private boolean searchRegion(SearchedRegion region) {
        for (int position = 0; position < region.owners().size(); position++) {
            int owner = region.owners().getInt(position);
            for (int part = parts.getFirstPart(owner); part != PartTable.NONE; part = parts.getNextPart(part)) {
                if (Criteria.isNoWorse(rows.getCriteria(part), criteria)) {
                    rankRival(owner, rows.getBall(part));
                }
            }
        }
        return applyRankedRivals();
    }

    /** Returns whether the leading lane is still open. The truck then watches the disc. */
    private boolean searchIndex(TruckProducts products) {
        searchCount++;
        Ball ball = disc.withRadius(REGION_GROWTH * disc.radius());
        found = new SearchedRegion(ball, new IntArrayList(0));
        TruckIndex index = fleet.getIndex();
        Box box = index.getPlane().enclose(ball);
        List<Ball> discs = TruckIndex.isWide(box) ? List.of(ball) : List.of();
        for (int maxLeafCount = sizes.firstLeafCount(); ; maxLeafCount = Integer.MAX_VALUE) {
            found.owners().clear();
            index.sampleDominators(frontier, criteria, box, discs, false, maxLeafCount);
            index.visitDominatorGroups(frontier, criteria, this);
            if (!applyRankedRivals()) {
                return false;
            }
            if (!frontier.isSampled()) {
                break;
            }
        }
        if (found.owners().size() <= sizes.maxRegionOwnerCount()) {
            if (products.regions.size() == sizes.maxRegionCount()) {
                products.regions.removeFirst();
            }
            products.regions.add(found);
            watchedDiscs.add(new Watched(products.part, ball));
        } else {
            watchedDiscs.add(new Watched(products.part, disc));
        }
        return true;
    }

    /** Sets the disc of a search for the leading lane, and returns the open lanes whose live fixes it contains. */
    private int selectDisc() {
        disc = encloseKey(block, leadingLane, kernel.liveKeys[leadingLane]);
        float maxRadius = Math.min(MAX_DISC_GROWTH * disc.radius(), disc.radius() + MAX_ADDED_RADIUS);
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
    private void rankRival(int owner, Ball ball) {
        float chord = disc.computeChord(ball);
        if (chord - ball.radius() <= disc.radius() && !visitedOwners.contains(TruckOwners.convertToIndex(owner))) {
            float score = chord * chord + ball.radius() * ball.radius() / 2;
            rankedRivals.add((long) Float.floatToRawIntBits(score) << Integer.SIZE | Integer.toUnsignedLong(owner));
        }
    }

    /** Returns whether the leading lane is still open. */
    private boolean applyRankedRivals() {
        long[] keys = rankedRivals.elements();
        Arrays.sort(keys, 0, rankedRivals.size());
        // Most proofs end after a few rivals, so the prefetched portions start small.
        for (int from = 0; from < rankedRivals.size() && isLeadingLaneOpen(); from += rankedOwners.size()) {
            rankedOwners.size(
                    Math.min(rankedRivals.size() - from, Math.min(FIRST_READ_COUNT + from, Prefetcher.GROUP_SIZE)));
            for (int position = 0; position < rankedOwners.size(); position++) {
                rankedOwners.set(position, (int) keys[from + position]);
            }
            owners.trucks.current.prefetch(prefetcher, rankedOwners, 0, ZoneTrucks.TRUCK_PREFETCH_BYTES);
            for (int position = 0; position < rankedOwners.size() && isLeadingLaneOpen(); position++) {
                if (visitedOwners.add(TruckOwners.convertToIndex(rankedOwners.getInt(position)))) {
                    applyIfNeeded(rankedOwners.getInt(position));
                }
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
        int index = hasPartlyAppliedRivals ? block.findRival(owner) : -1;
        kernel.loadRival(block, rival, block.usedLanes & ~(index < 0 ? 0 : block.getRivalLanes(index)));
        if ((kernel.matchDominated(kernel.liveKeys, 0) & openLanes) != 0) {
            if (index < 0) {
                block.addRival(owner, rival.ball);
            } else {
                block.markApplied(index, rival.ball);
            }
            kernel.multiplyProducts(block, rival, owners.getTruckCount(owner, false));
            openLanes &= kernel.sumProducts(block, STOP_SHARE);
        }
    }
}
