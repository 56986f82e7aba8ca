package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.geometry.Point;
import java.util.Arrays;

/**
 * The balls of a few listed rivals that have been witnesses against one truck. They exclude most pickups outside the site,
 * for which ring sums are loose.
 */
final class WitnessSet {
    private static final int MAX_WITNESS_COUNT = 12;

    /** A search reads this many rivals from the end of the list, where the distant ones are. */
    private static final int SEARCHED_COUNT = 96;

    /** After a search without a result, the next is for a pickup this much farther away. */
    private static final double DISTANCE_GROWTH = 1.25;

    // The fields of a row, after x, y and z.
    private static final int RADIUS = 3;
    private static final int POSITION = 4;
    private static final int ROW_SIZE = 5;

    private static final int[] NO_ROWS = {};

    private int[] rows = NO_ROWS;
    private int end;
    private float minSearchDistance;

    void clear(Cloud own) {
        end = 0;
        minSearchDistance = 3 * own.radius;
    }

    /** Returns whether a witness for {@code pickup} is in the set, or was found in {@code list} and added. */
    boolean tryFindWitness(Cloud own, Point pickup, RivalList list, CloudCache clouds) {
        double distance = own.measureDistance(pickup.x(), pickup.y(), pickup.z());
        double gap = distance - own.radius - 1;
        for (int offset = 0; offset < end; offset += ROW_SIZE) {
            if (liesWithin(gap - rows[offset + RADIUS], pickup, rows[offset], rows[offset + 1], rows[offset + 2])) {
                return true;
            }
        }
        if (distance <= minSearchDistance || end == MAX_WITNESS_COUNT * ROW_SIZE) {
            return false;
        }
        for (int position = Math.max(0, list.size - SEARCHED_COUNT); position < list.size; position++) {
            Cloud rival = list.slots[position] == RivalList.GAP ? null : clouds.getCloud(list.slots[position]);
            if (rival != null
                    && liesWithin(gap - Math.ceil(rival.radius), pickup, rival.centreX, rival.centreY, rival.centreZ)) {
                addWitness(rival, position);
                return true;
            }
        }
        minSearchDistance = (float) (DISTANCE_GROWTH * distance);
        return false;
    }

    /** Returns whether the rival at {@code position} of the list was in the set. */
    boolean removeWitness(int position) {
        for (int offset = 0; offset < end; offset += ROW_SIZE) {
            if (rows[offset + POSITION] == position) {
                end -= ROW_SIZE;
                System.arraycopy(rows, end, rows, offset, ROW_SIZE);
                minSearchDistance = 0;
                return true;
            }
        }
        return false;
    }

    private void addWitness(Cloud rival, int position) {
        if (end == rows.length) {
            rows = Arrays.copyOf(rows, end + 4 * ROW_SIZE);
        }
        rows[end] = rival.centreX;
        rows[end + 1] = rival.centreY;
        rows[end + 2] = rival.centreZ;
        rows[end + RADIUS] = (int) Math.ceil(rival.radius);
        rows[end + POSITION] = position;
        end += ROW_SIZE;
    }

    private static boolean liesWithin(double distance, Point pickup, int x, int y, int z) {
        return distance > 0 && (double) pickup.computeSquaredChord(x, y, z) < distance * distance;
    }
}
