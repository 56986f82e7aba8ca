package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.certificate.TileBlock.FLOAT_COUNT;
import static com.dellwyn.skyline.engine.certificate.TileBlock.WIDTH;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.certificate.TileBlock;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.index.TruckTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each of the {@link FixedTiles}, the set of certain and the set of undecided trucks. A new or moved query takes
 * the certain set as it is, and reads certificates only for the undecided trucks that reach its pickup.
 */
final class VerdictMap {
    private static final int SAMPLE_COUNT = 2_000;
    private static final long BLOCK_MASK = (1L << WIDTH) - 1;
    private static final int SET_COUNT = 2 * FixedTiles.COUNT;

    private final Tile zone;
    private final TruckTable trucks;
    private FixedTiles tiles;
    private int plannedTruckCount;

    /** Bit sets of slots: for each tile the undecided, and then for each tile the certain. */
    private final long[][] slotSets = new long[SET_COUNT][0];

    /** The same by slot: its undecided tiles, then its certain tiles. */
    private long[] tileSets = {};

    /** By slot, the x, y and z of the truck's centre, and its reach. */
    private float[] reaches = {};

    VerdictMap(Tile zone, TruckTable trucks) {
        this.zone = zone;
        this.trucks = trucks;
        tiles = new FixedTiles(zone, List.of());
    }

    /**
     * Starts a batch. Returns whether the fleet's size called for new tiles, so that every truck must be classified
     * again.
     */
    boolean startBatch() {
        int slotLimit = trucks.getSlotLimit();
        if (2 * slotLimit > tileSets.length) {
            growColumns(slotLimit);
        }
        int truckCount = trucks.getTruckCount();
        if (truckCount <= 2 * plannedTruckCount && 8 * truckCount >= plannedTruckCount) {
            return false;
        }
        List<FacePoint> sample = new ArrayList<>();
        for (int slot = 0; slot < trucks.getSlotLimit(); slot += 1 + trucks.getSlotLimit() / SAMPLE_COUNT) {
            if (trucks.contains(slot)) {
                Ball ball = trucks.getBall(slot);
                sample.add(FacePoint.project(new Direction(ball.x(), ball.y(), ball.z())));
            }
        }
        tiles = new FixedTiles(zone, sample);
        plannedTruckCount = truckCount;
        return true;
    }

    /**
     * Appends to {@code records} the slot, the undecided tiles and the certain tiles of a truck, which is absent if
     * {@code certificate} is null. Calls for different slots may be concurrent.
     */
    void classifyTruck(int slot, @Nullable Certificate certificate, TileBlock scratch, LongArrayList records) {
        long undecided = 0;
        long certain = 0;
        if (certificate != null && !certificate.isClosed()) {
            for (int block = 0; block < FixedTiles.BLOCK_COUNT; block++) {
                int reached = certificate.projectTiles(scratch, tiles.balls, block * FLOAT_COUNT);
                int verdicts = reached == 0 || isLocal(certificate) ? 0 : certificate.classifyTiles(scratch, certificate.getRivalCount(), reached);
                int certainLanes = reached & ~verdicts & verdicts >>> WIDTH;
                certain |= (certainLanes & BLOCK_MASK) << (block * WIDTH);
                undecided |= (reached & ~verdicts & ~certainLanes & BLOCK_MASK) << (block * WIDTH);
            }
            certificate.writeReach(reaches, 4 * slot);
        }
        records.add(slot);
        records.add(undecided);
        records.add(certain);
    }

    void applyRecords(LongArrayList records) {
        for (int position = 0; position < records.size(); position += 3) {
            replaceTiles((int) records.getLong(position), 0, records.getLong(position + 1));
            replaceTiles((int) records.getLong(position), 1, records.getLong(position + 2));
        }
    }

    /** Returns whether {@code events}, which left a truck's bounds as they were, took a curve into or out of a tile. */
    boolean isOutdated(int slot, Certificate certificate, Events events, TileBlock scratch) {
        for (int block = 0;
                block < FixedTiles.BLOCK_COUNT && !certificate.isClosed() && !isLocal(certificate);
                block++) {
            int reached = certificate.projectTiles(scratch, tiles.balls, block * FLOAT_COUNT);
            if (reached != 0 && (events.matchReclassified(scratch) & reached) != 0) {
                return true;
            }
        }
        assert isCurrent(slot, certificate) : "the verdicts of slot " + slot + " differ from its certificate";
        return false;
    }

    private boolean isCurrent(int slot, Certificate certificate) {
        LongArrayList record = new LongArrayList();
        classifyTruck(slot, certificate, new TileBlock(), record);
        return tileSets[2 * slot] == record.getLong(1) && tileSets[2 * slot + 1] == record.getLong(2);
    }

    int findTile(Direction pickup) {
        return tiles.findTile(FacePoint.project(pickup));
    }

    /** Adds the trucks that are undecided in one of two tiles and reach one of two pickups. */
    void collectUndecided(int firstTile, Direction first, int secondTile, Direction second, IntArrayList result) {
        for (int word = 0; word < slotSets[0].length; word++) {
            addSlots(word, slotSets[firstTile][word] | slotSets[secondTile][word], result);
        }
        int[] slots = result.elements();
        int keptCount = 0;
        for (int position = 0; position < result.size(); position++) {
            int slot = slots[position];
            slots[keptCount] = slot;
            keptCount += (measureExcess(slot, first) | measureExcess(slot, second)) >>> 31;
        }
        result.size(keptCount);
    }

    /**
     * Adds the trucks that are undecided in neither tile, and certain in exactly one or, with {@code includesBoth}, in
     * any.
     */
    void collectCertain(int firstTile, int secondTile, boolean includesBoth, IntArrayList result) {
        for (int word = 0; word < slotSets[0].length; word++) {
            long first = slotSets[FixedTiles.COUNT + firstTile][word];
            long second = slotSets[FixedTiles.COUNT + secondTile][word];
            long undecided = slotSets[firstTile][word] | slotSets[secondTile][word];
            addSlots(word, (includesBoth ? first | second : first ^ second) & ~undecided, result);
        }
    }

    /** Returns the verdict of a truck that is not undecided in {@code tile}. */
    Verdict getVerdict(int slot, int tile) {
        return (slotSets[FixedTiles.COUNT + tile][slot >>> 6] & 1L << slot) != 0 ? Verdict.CERTAIN : Verdict.PRUNED;
    }

    /** A truck whose reach is smaller than any tile is undecided wherever it reaches, which no event changes. */
    private boolean isLocal(Certificate certificate) {
        return certificate.getReach() < 2 * tiles.getMinRadius();
    }

    /** Returns a negative number if the pickup is within the truck's reach. */
    private int measureExcess(int slot, Direction pickup) {
        float dx = (float) pickup.x() - reaches[4 * slot];
        float dy = (float) pickup.y() - reaches[4 * slot + 1];
        float dz = (float) pickup.z() - reaches[4 * slot + 2];
        float reach = reaches[4 * slot + 3];
        return Float.floatToRawIntBits(dx * dx + dy * dy + dz * dz - reach * reach);
    }

    private static void addSlots(int word, long bits, IntArrayList result) {
        for (long rest = bits; rest != 0; rest &= rest - 1) {
            result.add(word * Long.SIZE + Long.numberOfTrailingZeros(rest));
        }
    }

    private void replaceTiles(int slot, int kind, long newTiles) {
        for (long flipped = tileSets[2 * slot + kind] ^ newTiles; flipped != 0; flipped &= flipped - 1) {
            slotSets[kind * FixedTiles.COUNT + Long.numberOfTrailingZeros(flipped)][slot >>> 6] ^= 1L << slot;
        }
        tileSets[2 * slot + kind] = newTiles;
    }

    private void growColumns(int slotLimit) {
        tileSets = Arrays.copyOf(tileSets, 2 * slotLimit);
        reaches = Arrays.copyOf(reaches, 4 * slotLimit);
        Arrays.setAll(slotSets, set -> Arrays.copyOf(slotSets[set], Math.ceilDiv(slotLimit, Long.SIZE)));
    }
}
