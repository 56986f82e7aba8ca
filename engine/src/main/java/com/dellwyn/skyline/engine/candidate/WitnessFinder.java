package com.dellwyn.skyline.engine.candidate;

import static com.dellwyn.skyline.engine.candidate.WitnessTable.MAX_WITNESS_COUNT;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Box;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * One worker's review of trucks: it tests each against its old witnesses, and searches the index only if they no longer
 * exclude the same zones. Any set of witnesses is correct, so a search reads samples and ends once the truck reaches no outer zone.
 * Workers may review different rows concurrently.
 */
final class WitnessFinder implements TruckIndex.GroupVisitor {
    private static final float MIN_SEARCH_RADIUS = (float) (3_000 * Direction.METRE);

    /** A ball with this radius has the whole sphere in its box. */
    private static final float MAX_SEARCH_RADIUS = 2;

    private static final float MAX_DIRECTED_RADIUS = (float) (600_000 * Direction.METRE);

    /** The open sectors have one direction if their mean is this long on an axis. */
    private static final float MIN_MEAN_PROJECTION = 0.4f;

    private static final float RING_GROWTH = 5;
    private static final int MAX_LEAF_COUNT = 40;
    private static final int MAX_SAMPLE_COUNT = 28;

    /** With fewer rivals than this, a box grows twice as fast. */
    private static final int FEW_RIVAL_COUNT = 4;

    /** A truck that is unbounded despite this many rivals is at the edge of its partition. */
    private static final int ENOUGH_RIVAL_COUNT = 48;

    private static final int RECENT_SEARCH_COUNT = 64;

    /** The results of the reviews of consecutive queued rows, by their position among these. */
    static final class Results {
        final int[] witnesses;
        final long[] reachedMasks;

        Results(int rowCount, int wordCount) {
            witnesses = new int[rowCount * MAX_WITNESS_COUNT];
            reachedMasks = new long[rowCount * wordCount];
        }
    }

    private final TruckIndex index;
    private final TruckTable table;
    private final TruckStates states;
    private final WitnessTable witnesses;
    private final StreamSet streams;
    private final ZoneReach reach;
    private final Frontier frontier = new Frontier();

    /** By a hash of the bounds, the position of a searched truck in the current call, or -1. Equal trucks share its result. */
    private final int[] recentPositions = new int[RECENT_SEARCH_COUNT];

    /** The radius within which the reach of the current truck is small enough, even if a zone is added. */
    private float targetRadius;

    private long searchCount;
    private long reviewCount;

    /** Keeps the compiler from removing the prefetching reads. */
    long prefetchedSum;

    WitnessFinder(TruckIndex index, TruckStates states, WitnessTable witnesses, StreamSet streams) {
        this.index = index;
        this.states = states;
        this.witnesses = witnesses;
        this.streams = streams;
        table = index.getTrucks();
        reach = new ZoneReach(streams);
    }

    /**
     * Reviews the rows at the positions [first, end) of {@code rows}. It writes their reach radii and flags to the states. With
     * {@code expectsMoreZones}, it also bounds the reach in the directions of no known zone.
     */
    void reviewRows(IntArrayList rows, int first, int end, boolean expectsMoreZones, Results results) {
        prefetchWitnesses(rows, first, end);
        Arrays.fill(recentPositions, -1);
        long[] allStreams = streams.getMask();
        for (int position = first; position < end; position++) {
            int row = rows.getInt(position);
            long[] mask;
            if (table.contains(row)) {
                int bucket = hashBounds(row);
                int equalPosition = recentPositions[bucket];
                if (equalPosition >= 0 && hasEqualBounds(row, rows.getInt(equalPosition))) {
                    copyResult(rows, equalPosition, position, results);
                    continue;
                }
                recentPositions[bucket] = position;
                reviewRow(row, expectsMoreZones, results.witnesses, position * MAX_WITNESS_COUNT);
                mask = reach.getReachedMask();
            } else {
                Arrays.fill(
                        results.witnesses,
                        position * MAX_WITNESS_COUNT,
                        (position + 1) * MAX_WITNESS_COUNT,
                        WitnessTable.NONE);
                states.setFlags(row, TruckStates.MINIMAL_WITNESSES | TruckStates.REACHES_OUTER_ZONE, false);
                mask = states.hasFlag(row, TruckStates.PRESENT) ? allStreams : new long[allStreams.length];
            }
            System.arraycopy(mask, 0, results.reachedMasks, position * mask.length, mask.length);
        }
    }

    /** Adds the work since the last call to {@code counters}. */
    void drainCounts(ShippingCounters counters) {
        counters.reviewCount += reviewCount;
        counters.searchCount += searchCount;
        reviewCount = 0;
        searchCount = 0;
    }

    /** Returns whether a zone of {@code zoneMask} is within the reach radius of an indexed truck. It reads no witness. */
    boolean isNearZone(int row, long[] zoneMask) {
        return reach.measureLowestGap(table.getBall(row), zoneMask) <= states.getReachRadius(row);
    }

    /** Returns the distance from the centre of {@code ball} to the nearest border of a zone. */
    float measureBorderDistance(Ball ball) {
        return reach.measureBorderDistance(ball);
    }

    /** Returns the reach of an indexed truck with its current witnesses, among the zones of {@code zoneMask}. */
    ZoneReach testWitnesses(int row, long[] zoneMask) {
        reach.reset(table.getBall(row), zoneMask);
        long criteria = states.getBestCriteria(row);
        for (int position = 0; position < MAX_WITNESS_COUNT; position++) {
            int witness = witnesses.getWitness(row, position);
            if (witness == WitnessTable.NONE) {
                break;
            }
            if (table.contains(witness) && Criteria.isNoWorse(table.getCriteria(witness), criteria)) {
                reach.addRival(witness, table.getBall(witness));
            }
        }
        reach.excludeZones();
        return reach;
    }

    @Override
    public boolean visitDominators(int[] rows, int count) {
        for (int position = 0; position < count; position++) {
            reach.addRival(rows[position], table.getBall(rows[position]));
        }
        return true;
    }

    private void reviewRow(int row, boolean expectsMoreZones, int[] newWitnesses, int offset) {
        reviewCount++;
        testWitnesses(row, streams.getMask());
        targetRadius = expectsMoreZones ? reach.getDepth() : Float.POSITIVE_INFINITY;
        if (!isSufficient() && (states.hasFlag(row, TruckStates.NEEDS_SEARCH) || reachesNewOuterZone(row))) {
            searchWitnesses(row);
        }
        if (expectsMoreZones) {
            reach.keepRadius(targetRadius);
        }
        if (!reach.selectWitnesses(newWitnesses, offset)) {
            reach.reset(table.getBall(row), streams.getMask());
            for (int position = offset; position < offset + MAX_WITNESS_COUNT; position++) {
                reach.addRival(newWitnesses[position], table.getBall(newWitnesses[position]));
            }
            reach.excludeZones();
        }
        states.setReachRadius(row, reach.getRadius());
        states.setFlags(row, TruckStates.REACHES_OUTER_ZONE, reach.reachesOuterZone());
        states.setFlags(row, TruckStates.MINIMAL_WITNESSES, !expectsMoreZones);
    }

    private boolean isSufficient() {
        return !reach.reachesOuterZone() && reach.getRadius() <= targetRadius;
    }

    private boolean reachesNewOuterZone(int row) {
        long[] mask = reach.getReachedMask();
        for (int word = 0; word < mask.length; word++) {
            for (long bits = mask[word] & ~states.getReachedWord(row, word); bits != 0; bits &= bits - 1) {
                if (!reach.isInZone(word * Long.SIZE + Long.numberOfTrailingZeros(bits))) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * A rival helps against a zone only if it is within twice the zone's gap, so the first box has that radius. Larger ones
     * follow while the reach extends beyond them. If some had more rivals than one sample, smaller ones follow.
     */
    private void searchWitnesses(int row) {
        searchCount++;
        Ball region = table.getBall(row);
        long criteria = states.getBestCriteria(row);
        float minRadius = MIN_SEARCH_RADIUS + 2 * region.radius();
        float radius = Math.clamp(
                2 * Math.min(reach.getOuterGap(), targetRadius) + region.radius(), minRadius, MAX_SEARCH_RADIUS);
        // Every rival within this radius has been visited.
        float completeRadius = visitBox(enclose(region, radius), criteria, false) ? minRadius : radius;
        while (radius < Math.min(MAX_SEARCH_RADIUS, 2 * reach.getRadius())
                && reach.getRivalCount() < ENOUGH_RIVAL_COUNT
                && !isSufficient()) {
            boolean wasComplete = completeRadius == radius;
            radius *= reach.getRivalCount() < FEW_RIVAL_COUNT ? RING_GROWTH * RING_GROWTH : RING_GROWTH;
            if (!visitBox(enclose(region, radius), criteria, true) && wasComplete) {
                completeRadius = radius;
            }
        }
        radius = Math.min(Math.min(radius, MAX_DIRECTED_RADIUS), 2 * reach.getRadius());
        while (radius > completeRadius
                && !isSufficient()
                && visitBox(selectOpenHalf(region, radius), criteria, false)) {
            radius /= RING_GROWTH;
        }
    }

    /**
     * Returns the half of a box toward the reached zones, or all of it if they surround the truck. At the edge of a
     * partition, a sample of the whole box would have few rivals on that side.
     */
    private Box selectOpenHalf(Ball region, float radius) {
        Box box = enclose(region, radius);
        float u = reach.projectOpenSectors(index.getPlane().uAxis());
        float v = reach.projectOpenSectors(index.getPlane().vAxis());
        if (Math.max(Math.abs(u), Math.abs(v)) <= MIN_MEAN_PROJECTION) {
            return box;
        }
        Box own = enclose(region, 2 * region.radius());
        if (Math.abs(u) > Math.abs(v)) {
            return new Box(u > 0 ? own.maxU() : box.minU(), u > 0 ? box.maxU() : own.minU(), box.minV(), box.maxV());
        }
        return new Box(box.minU(), box.maxU(), v > 0 ? own.maxV() : box.minV(), v > 0 ? box.maxV() : own.minV());
    }

    private Box enclose(Ball region, float radius) {
        return index.getPlane().enclose(region.withRadius(radius));
    }

    /** Adds a sample of the rivals in {@code box}, and returns whether there may be more. */
    private boolean visitBox(Box box, long criteria, boolean skipsVisited) {
        int count = index.sampleDominators(frontier, criteria, box, skipsVisited, MAX_LEAF_COUNT);
        frontier.sampleResult(MAX_SAMPLE_COUNT);
        index.visitDominatorGroups(frontier, criteria, this);
        if (count > 0) {
            reach.excludeZones();
        }
        return frontier.isSampled();
    }

    private int hashBounds(int row) {
        return (int) HashCommon.mix(states.getBestCriteria(row)
                        + Float.floatToRawIntBits(table.getBall(row).x()))
                & (RECENT_SEARCH_COUNT - 1);
    }

    private boolean hasEqualBounds(int row, int otherRow) {
        return states.getBestCriteria(row) == states.getBestCriteria(otherRow)
                && table.getBall(row).equals(table.getBall(otherRow));
    }

    private void copyResult(IntArrayList rows, int source, int target, Results results) {
        int wordCount = streams.getWordCount();
        System.arraycopy(
                results.witnesses,
                source * MAX_WITNESS_COUNT,
                results.witnesses,
                target * MAX_WITNESS_COUNT,
                MAX_WITNESS_COUNT);
        System.arraycopy(results.reachedMasks, source * wordCount, results.reachedMasks, target * wordCount, wordCount);
        int sourceRow = rows.getInt(source);
        int targetRow = rows.getInt(target);
        states.setReachRadius(targetRow, states.getReachRadius(sourceRow));
        for (int flag : new int[] {TruckStates.MINIMAL_WITNESSES, TruckStates.REACHES_OUTER_ZONE}) {
            states.setFlags(targetRow, flag, states.hasFlag(sourceRow, flag));
        }
    }

    /** These loops have so few instructions that their cache misses overlap. */
    private void prefetchWitnesses(IntArrayList rows, int first, int end) {
        long sum = 0;
        for (int position = first; position < end; position++) {
            int row = rows.getInt(position);
            sum += table.contains(row) ? witnesses.getWitness(row, 0) + table.getCriteria(row) : 0;
        }
        for (int position = first; position < end; position++) {
            int row = rows.getInt(position);
            if (table.contains(row)) {
                for (int rank = 0; rank < MAX_WITNESS_COUNT; rank++) {
                    sum += table.getCriteria(Math.max(0, witnesses.getWitness(row, rank)));
                }
            }
        }
        prefetchedSum = sum;
    }
}
