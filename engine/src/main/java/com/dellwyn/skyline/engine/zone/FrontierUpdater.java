package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import java.util.BitSet;
import java.util.List;

/** Builds a {@link QueryFrontier} with its probabilities, or applies one batch to it. Each task has its own. */
final class FrontierUpdater {
    /** A change below this is rounding, which the order of the rows causes. */
    private static final double MIN_CHANGE = 1e-12;

    /** When more than this share of the rows leave at once, one search of all trucks costs less than one search for each. */
    private static final double MAX_VACATED_SHARE = 0.25;

    /** Neighbours in the tree mostly have the same few witnesses. */
    private static final int RECENT_WITNESS_COUNT = 4;

    /** A truck that a batch has added or changed. */
    record Arrival(int slot, long criteria, Ball ball) {}

    /** The trucks that a batch has changed. {@code slots} includes the removed ones. */
    record Batch(BitSet slots, List<Arrival> arrivals) {}

    private final ZoneTrucks trucks;
    private final CriteriaTree tree;
    private final int minIndexedSize;
    private final Probability probability = new Probability();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private final long[] chords = new long[TruckRecord.MAX_FIX_COUNT];
    private final double[] weights = new double[TruckRecord.MAX_FIX_COUNT];
    private final int[] recentWitnesses = new int[RECENT_WITNESS_COUNT];

    /** By slot: whether the truck has a row, has a new witness, and may have a new probability. All are empty between calls. */
    private final BitSet isListed = new BitSet();

    private final BitSet isWitnessed = new BitSet();
    private final BitSet isDirty = new BitSet();

    private QueryFrontier frontier = new QueryFrontier();
    private QueryParameters parameters = new QueryParameters(new Point(1, 0, 0), 1, Criteria.WORST, 0, false);
    private Ball origin = parameters.encloseFixes();
    private int witnessCount;
    private long rivalCount;

    FrontierUpdater(ZoneTrucks trucks, CriteriaTree tree, int minIndexedSize) {
        this.minIndexedSize = minIndexedSize;
        this.trucks = trucks;
        this.tree = tree;
    }

    /** Returns how many rivals the probabilities of the last frontier have multiplied. */
    long getRivalCount() {
        return rivalCount;
    }

    /** Considers only the slots without a bit of {@code slotMask}. */
    QueryFrontier buildFrontier(QueryParameters newParameters, int slotMask) {
        selectQuery(new QueryFrontier(minIndexedSize), newParameters);
        rivalCount = 0;
        tree.searchTrucks(new UncoveredSearch(0, 0, Long.MAX_VALUE, slotMask));
        isDirty.or(isListed);
        updateValues(0, (_, _) -> {});
        return frontier;
    }

    /** Puts in {@code changes} the new value of each truck whose value or record has changed, if it is or was above 0. */
    void applyBatch(QueryFrontier target, QueryParameters newParameters, Batch batch, Int2DoubleMap changes) {
        selectQuery(target, newParameters);
        QueryFrontier vacated = new QueryFrontier();
        for (int row = frontier.size - 1; row >= 0; row--) {
            int slot = frontier.slots[row];
            if (batch.slots.get(slot)) {
                vacated.addRow(slot, frontier.criteria[row], frontier.nearChords[row], frontier.farChords[row]);
                if (frontier.values[row] > 0) {
                    changes.put(slot, 0);
                }
                frontier.removeRow(row);
            } else {
                isListed.set(slot);
            }
        }
        int keptCount = frontier.size;
        if (vacated.size > MAX_VACATED_SHARE * keptCount + RECENT_WITNESS_COUNT) {
            tree.searchTrucks(new UncoveredSearch(0, 0, Long.MAX_VALUE, 0));
            isDirty.or(isListed);
        } else {
            for (Arrival arrival : batch.arrivals) {
                float minChord = CriteriaTree.measureMinChord(origin, arrival.ball);
                if (mayBeUncovered(arrival.criteria, minChord)) {
                    offerTruck(arrival.slot);
                }
            }
            for (int row = 0; row < vacated.size; row++) {
                replaceWitness(vacated.criteria[row], vacated.farChords[row]);
                frontier.markDominated(vacated.criteria[row], vacated.nearChords[row], isDirty);
            }
            for (int row = keptCount; row < frontier.size; row++) {
                isDirty.set(frontier.slots[row]);
                frontier.markDominated(frontier.criteria[row], frontier.nearChords[row], isDirty);
            }
        }
        updateValues(keptCount, changes::put);
    }

    private void selectQuery(QueryFrontier target, QueryParameters newParameters) {
        frontier = target;
        parameters = newParameters;
        origin = newParameters.encloseFixes();
    }

    /** Adds the trucks whose only witness was a former row with {@code criteria} and {@code farChord}. */
    private void replaceWitness(long criteria, long farChord) {
        long coveredChord = frontier.findMinFarChord(criteria);
        if (coveredChord > farChord && farChord <= parameters.maxSquaredChord()) {
            tree.searchTrucks(new UncoveredSearch(criteria, farChord, coveredChord, 0));
        }
    }

    /** Tests what needs no read of a truck. */
    private boolean mayBeUncovered(long criteria, float minChord) {
        return isAdmitted(criteria, minChord) && !hasWitness(criteria, toSquaredChord(minChord));
    }

    private boolean isAdmitted(long criteria, float minChord) {
        return minChord <= origin.radius() && Criteria.isNoWorse(criteria, parameters.worstCriteria());
    }

    private void offerTruck(int slot) {
        if (isListed.get(slot) || !parameters.selector().matchesTruck(trucks.current.readTruck(slot, buffer))) {
            return;
        }
        Candidate.measureFixes(buffer, parameters.pickup(), chords, weights);
        long nearChord = Long.MAX_VALUE;
        long farChord = 0;
        for (int fix = 0; fix < TruckRecord.getFixCount(buffer); fix++) {
            nearChord = Math.min(nearChord, chords[fix]);
            farChord = Math.max(farChord, chords[fix]);
        }
        long criteria = TruckRecord.getCriteria(buffer);
        if (nearChord <= parameters.maxSquaredChord() && !hasWitness(criteria, nearChord)) {
            frontier.addRow(slot, criteria, nearChord, farChord);
            isListed.set(slot);
        }
    }

    private boolean hasWitness(long criteria, long nearChord) {
        if (hasRecentWitness(criteria, nearChord)) {
            return true;
        }
        int row = frontier.findWitness(criteria, nearChord);
        if (row >= 0) {
            recentWitnesses[witnessCount++ & (RECENT_WITNESS_COUNT - 1)] = row;
        }
        return row >= 0;
    }

    private boolean hasRecentWitness(long criteria, long nearChord) {
        for (int row : recentWitnesses) {
            if (row < frontier.size && frontier.isWitness(row, criteria, nearChord)) {
                return true;
            }
        }
        return false;
    }

    /** Removes the rows with a witness from {@code firstNewRow} on, which changes no other probability, and evaluates the dirty ones. */
    private void updateValues(int firstNewRow, ChangeListener listener) {
        for (int row = frontier.size - 1; row >= firstNewRow; row--) {
            // Whatever a witnessed row is a witness against has been marked by that row's witness.
            if (!isWitnessed.get(frontier.slots[row])) {
                frontier.markWitnessed(row, isWitnessed);
            }
        }
        for (int row = frontier.size - 1; row >= 0; row--) {
            if (isWitnessed.get(frontier.slots[row])) {
                if (frontier.values[row] > 0) {
                    listener.onChange(frontier.slots[row], 0);
                }
                frontier.removeRow(row);
            }
        }
        for (int row = 0; row < frontier.size; row++) {
            if (isDirty.get(frontier.slots[row])) {
                double value = computeValue(row);
                if (Math.abs(value - frontier.values[row]) >= MIN_CHANGE) {
                    frontier.values[row] = value;
                    listener.onChange(frontier.slots[row], value);
                }
            }
        }
        isListed.clear();
        isWitnessed.clear();
        isDirty.clear();
        frontier.trimIfSparse();
    }

    private double computeValue(int row) {
        long criteria = frontier.criteria[row];
        long farChord = Math.min(frontier.farChords[row], parameters.maxSquaredChord());
        int rival = findRival(0, row, criteria, farChord);
        if (rival < 0 && farChord == frontier.farChords[row]) {
            return 1;
        }
        probability.reset(
                trucks.current.readTruck(frontier.slots[row], buffer),
                parameters.pickup(),
                parameters.maxSquaredChord());
        while (rival >= 0 && probability.getValue() >= parameters.getCutoff()) {
            probability.addRival(trucks.current.readTruck(frontier.slots[rival], buffer));
            rivalCount++;
            rival = findRival(rival + 1, row, criteria, farChord);
        }
        return probability.getValue() >= parameters.getCutoff() ? probability.getValue() : 0;
    }

    private int findRival(int firstRow, int ownRow, long criteria, long farChord) {
        int rival = frontier.findRival(firstRow, criteria, farChord);
        return rival == ownRow ? frontier.findRival(rival + 1, criteria, farChord) : rival;
    }

    /** Converts a lower bound on the unit sphere to one in square centimetres. */
    private static long toSquaredChord(float minChord) {
        double centimetres = minChord * Point.EARTH_RADIUS_CM;
        return minChord > 0 ? (long) (centimetres * centimetres) : 0;
    }

    private interface ChangeListener {
        void onChange(int slot, double value);
    }

    /** Offers the trucks that are no better than {@code bestCriteria}, and whose nearest fixes lie within two squared chords. */
    private final class UncoveredSearch implements CriteriaTree.Search {
        private final long bestCriteria;
        private final int slotMask;
        private final long lowSquaredChord;
        private final float lowChord;
        private final float highChord;

        UncoveredSearch(long bestCriteria, long lowSquaredChord, long highSquaredChord, int slotMask) {
            this.slotMask = slotMask;
            this.lowSquaredChord = lowSquaredChord;
            this.bestCriteria = bestCriteria;
            lowChord = (float) (Math.sqrt((double) lowSquaredChord) / Point.EARTH_RADIUS_CM);
            highChord = (float) (Math.sqrt((double) highSquaredChord) / Point.EARTH_RADIUS_CM);
        }

        @Override
        public Ball origin() {
            return origin;
        }

        @Override
        public long bestCriteria() {
            return bestCriteria;
        }

        @Override
        public int slotMask() {
            return slotMask;
        }

        @Override
        public boolean maySelect(long best, long worst, float minChord, float maxChord) {
            if (!Criteria.isNoWorse(bestCriteria, worst) || !overlapsRing(minChord, maxChord)) {
                return false;
            }
            long criteria = Criteria.selectWorst(best, bestCriteria);
            return isAdmitted(criteria, minChord)
                    && !hasWitness(criteria, Math.max(lowSquaredChord, toSquaredChord(minChord)));
        }

        @Override
        public void onTruck(int slot, long criteria, float minChord, float maxChord) {
            if (overlapsRing(minChord, maxChord) && !isListed.get(slot) && mayBeUncovered(criteria, minChord)) {
                offerTruck(slot);
            }
        }

        private boolean overlapsRing(float minChord, float maxChord) {
            return minChord <= highChord && maxChord >= lowChord;
        }
    }
}
