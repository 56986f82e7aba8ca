package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The first members of an answer in the order of a {@link Window}: those up to the window's end, and some slack behind it.
 * See journal/windows.md.
 *
 * <p>Invariant: the prefix holds exactly the members that do not follow its <em>bound</em>. So a change beyond the bound
 * only changes the size of the answer, and the window is exact unless {@link #isTooShort}.
 */
final class AnswerPrefix {
    private static final int FIXED_BYTES = 160;
    private static final int MAX_SLACK_FACTOR = 8;

    /** Insertions that may move more rows than this are slower than a merge sort. */
    private static final long MAX_INSERTION_MOVE_COUNT = 1 << 15;

    // The columns of a row.
    private static final int KEY = 0;
    private static final int MILES = 1;
    private static final int PROBABILITY = 2;
    private static final int SLOT = 3;
    private static final int ROW_SIZE = 4;

    /** The size of the whole answer. */
    int totalCount;

    /** See {@link AnswerSink#onWindowSummary}. */
    int digest;

    private Window window;
    private Point pickup;
    private float pickupX;
    private float pickupY;
    private float pickupZ;
    private double[] rows = DoubleArrays.EMPTY_ARRAY;
    private int size;

    /** The rows before this one are in order. */
    private int sortedCount;

    private int slack;
    private double boundKey;
    private double boundMiles;

    /** Null if there is no bound. */
    private byte @Nullable [] boundId;

    AnswerPrefix(QueryParameters parameters) {
        reset(parameters);
    }

    /** Makes this the prefix of an empty answer. */
    void reset(QueryParameters parameters) {
        window = Objects.requireNonNull(parameters.window());
        slack = window.slack();
        pickup = parameters.pickup();
        Direction direction = pickup.toDirection();
        pickupX = (float) direction.x();
        pickupY = (float) direction.y();
        pickupZ = (float) direction.z();
        rows = rows.length > getMaxSize() * ROW_SIZE ? DoubleArrays.EMPTY_ARRAY : rows;
        removeAll();
    }

    /** The same for a prefix that has used up its slack, as when its first trucks are booked in turn. The next slack is larger. */
    void resetWithMoreSlack() {
        slack = Math.min(2 * slack, MAX_SLACK_FACTOR * window.slack());
        removeAll();
    }

    long countBytes() {
        return FIXED_BYTES + (long) rows.length * Double.BYTES;
    }

    int getWindowStart() {
        return window.offset();
    }

    /** The result is at most {@link #getWindowStart} if the window is empty. */
    int getWindowEnd() {
        return Math.min(size, window.getEnd());
    }

    int getSlot(int rank) {
        return (int) rows[rank * ROW_SIZE + SLOT];
    }

    double getProbability(int rank) {
        return rows[rank * ROW_SIZE + PROBABILITY];
    }

    boolean isTooShort() {
        return size < Math.min(totalCount, window.getEnd());
    }

    /** Returns false only if a truck within {@code ball} follows the bound at any probability up to {@code probability}. */
    boolean mayContain(long criteria, Ball ball, double probability) {
        // A chord is no longer than its arc.
        double miles =
                (ball.computeChord(pickupX, pickupY, pickupZ) - ball.radius() - Ball.MARGIN) * Point.EARTH_RADIUS_MILES;
        double key = window.computeKey(criteria, probability, miles);
        return key < boundKey || (key == boundKey && miles <= boundMiles);
    }

    /** Adds a member that is not in the prefix, unless it follows the bound. {@link #sortMembers} must follow. */
    void addMember(int slot, byte[] truck, double probability, ZoneTrucks trucks) {
        double miles = Candidate.computeExpectedMiles(truck, pickup);
        double key = window.computeKey(TruckRecord.getCriteria(truck), probability, miles);
        int order = compareKeys(key, miles, boundKey, boundMiles);
        if (order > 0 || (order == 0 && TruckRecord.compareIds(truck, Objects.requireNonNull(boundId)) > 0)) {
            return;
        }
        if (size++ * ROW_SIZE == rows.length) {
            rows = Arrays.copyOf(rows, Math.min(2 * size + 6, getMaxSize()) * ROW_SIZE);
        }
        setRow(size - 1, key, miles, probability, slot);
        if (size == getMaxSize()) {
            sortMembers(trucks);
            size -= slack;
            sortedCount = size;
            boundKey = rows[(size - 1) * ROW_SIZE + KEY];
            boundMiles = rows[(size - 1) * ROW_SIZE + MILES];
            boundId = trucks.copyId(getSlot(size - 1));
        }
    }

    /** The members must be sorted. */
    void removeMembers(IntPredicate isRemoved) {
        int keptCount = 0;
        for (int rank = 0; rank < size; rank++) {
            if (!isRemoved.test(getSlot(rank)) && keptCount++ < rank) {
                setRow(
                        keptCount - 1,
                        rows[rank * ROW_SIZE + KEY],
                        rows[rank * ROW_SIZE + MILES],
                        getProbability(rank),
                        getSlot(rank));
            }
        }
        size = keptCount;
        sortedCount = size;
    }

    void sortMembers(ZoneTrucks trucks) {
        if ((long) (size - sortedCount) * size > MAX_INSERTION_MOVE_COUNT) {
            it.unimi.dsi.fastutil.Arrays.mergeSort(
                    0, size, (left, right) -> compareRows(left, right, trucks), this::swapRows);
            sortedCount = size;
        }
        for (; sortedCount < size; sortedCount++) {
            insertRow(sortedCount, trucks);
        }
    }

    /** Moves {@code row} to its rank among the rows before it, which are in order. */
    private void insertRow(int row, ZoneTrucks trucks) {
        int rank = 0;
        for (int end = row; rank < end; ) {
            int middle = (rank + end) >>> 1;
            if (compareRows(middle, row, trucks) < 0) {
                rank = middle + 1;
            } else {
                end = middle;
            }
        }
        double key = rows[row * ROW_SIZE + KEY];
        double miles = rows[row * ROW_SIZE + MILES];
        double probability = getProbability(row);
        int slot = getSlot(row);
        System.arraycopy(rows, rank * ROW_SIZE, rows, (rank + 1) * ROW_SIZE, (row - rank) * ROW_SIZE);
        setRow(rank, key, miles, probability, slot);
    }

    private void setRow(int rank, double key, double miles, double probability, int slot) {
        rows[rank * ROW_SIZE + KEY] = key;
        rows[rank * ROW_SIZE + MILES] = miles;
        rows[rank * ROW_SIZE + PROBABILITY] = probability;
        rows[rank * ROW_SIZE + SLOT] = slot;
    }

    private void removeAll() {
        size = 0;
        sortedCount = 0;
        totalCount = 0;
        boundKey = Double.POSITIVE_INFINITY;
        boundId = null;
    }

    private int getMaxSize() {
        return window.getEnd() + 2 * slack;
    }

    private int compareRows(int left, int right, ZoneTrucks trucks) {
        int order = compareKeys(
                rows[left * ROW_SIZE + KEY],
                rows[left * ROW_SIZE + MILES],
                rows[right * ROW_SIZE + KEY],
                rows[right * ROW_SIZE + MILES]);
        return order != 0 ? order : TruckRecord.compareIds(trucks.copyId(getSlot(left)), trucks.copyId(getSlot(right)));
    }

    private static int compareKeys(double leftKey, double leftMiles, double rightKey, double rightMiles) {
        return leftKey == rightKey ? Double.compare(leftMiles, rightMiles) : leftKey < rightKey ? -1 : 1;
    }

    private void swapRows(int left, int right) {
        for (int column = 0; column < ROW_SIZE; column++) {
            DoubleArrays.swap(rows, left * ROW_SIZE + column, right * ROW_SIZE + column);
        }
    }
}
