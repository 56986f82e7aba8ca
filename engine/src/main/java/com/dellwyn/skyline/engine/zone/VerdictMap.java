package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.certificate.TileBlock.FLOAT_COUNT;
import static com.dellwyn.skyline.engine.certificate.TileBlock.WIDTH;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.certificate.ReachTable;
import com.dellwyn.skyline.engine.certificate.TileBlock;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.storage.Bits;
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

    private final ReachTable reaches = new ReachTable();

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
                int verdicts = reached == 0 || isLocal(certificate)
                        ? 0
                        : certificate.classifyTiles(scratch, certificate.getRivalCount(), reached);
                int certainLanes = certificate.isSufficient() ? reached & ~verdicts & verdicts >>> WIDTH : 0;
                certain |= (certainLanes & BLOCK_MASK) << (block * WIDTH);
                undecided |= (reached & ~verdicts & ~certainLanes & BLOCK_MASK) << (block * WIDTH);
            }
        }
        records.add(slot);
        records.add(undecided);
        records.add(certain);
    }

    /** Must follow each build of a certificate. Calls for different slots may be concurrent. */
    void updateReach(int slot, @Nullable Certificate certificate) {
        if (certificate != null && !certificate.isClosed()) {
            reaches.put(slot, certificate);
        }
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
        // The proofs that a partial certificate gains may prune it in more tiles.
        assert certificate.isPartial() || isCurrent(slot, certificate)
                : "the verdicts of slot " + slot + " differ from its certificate";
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

    /** Adds the trucks that are undecided in one of two tiles and reach one of two pickups. {@code words} is the caller's scratch space. */
    void collectUndecided(
            int firstTile,
            Direction first,
            int secondTile,
            Direction second,
            LongArrayList words,
            IntArrayList result) {
        long[] selection = resizeWords(words, slotSets[0].length);
        for (int word = 0; word < words.size(); word++) {
            selection[word] = slotSets[firstTile][word] | slotSets[secondTile][word];
        }
        addSlots(words, result);
        reaches.retainReaching(result, first, second);
    }

    /** The same for one pickup, and only for the slots in {@code mask}, which is in the format of {@code BitSet.toLongArray}. */
    void collectUndecidedAmong(long[] mask, Direction pickup, LongArrayList words, IntArrayList result) {
        long[] undecided = slotSets[findTile(pickup)];
        long[] selection = resizeWords(words, Math.min(mask.length, undecided.length));
        for (int word = 0; word < words.size(); word++) {
            selection[word] = undecided[word] & mask[word];
        }
        addSlots(words, result);
        reaches.retainReaching(result, pickup, pickup);
    }

    /**
     * Adds the trucks that are undecided in neither tile, and certain in exactly one or, with {@code includesBoth}, in
     * any.
     */
    void collectCertain(int firstTile, int secondTile, boolean includesBoth, LongArrayList words, IntArrayList result) {
        long[] selection = resizeWords(words, slotSets[0].length);
        for (int word = 0; word < words.size(); word++) {
            long first = slotSets[FixedTiles.COUNT + firstTile][word];
            long second = slotSets[FixedTiles.COUNT + secondTile][word];
            long undecided = slotSets[firstTile][word] | slotSets[secondTile][word];
            selection[word] = (includesBoth ? first | second : first ^ second) & ~undecided;
        }
        addSlots(words, result);
    }

    /** Returns the ordinal of the {@link Verdict} of a truck that is not undecided in {@code tile}. */
    int getVerdictOrdinal(int slot, int tile) {
        return 2 * (~(int) (slotSets[FixedTiles.COUNT + tile][slot >>> 6] >>> slot) & 1);
    }

    /** A truck whose reach is smaller than any tile is undecided wherever it reaches, which no event changes. */
    private boolean isLocal(Certificate certificate) {
        return certificate.getReach() < 2 * tiles.getMinRadius();
    }

    private static long[] resizeWords(LongArrayList words, int size) {
        words.size(size);
        return words.elements();
    }

    private static void addSlots(LongArrayList words, IntArrayList result) {
        long[] selection = words.elements();
        int count = result.size();
        int newCount = count;
        for (int word = 0; word < words.size(); word++) {
            newCount += Long.bitCount(selection[word]);
        }
        result.size(newCount + Long.SIZE);
        int[] slots = result.elements();
        for (int word = 0; word < words.size(); word++) {
            count = Bits.appendIndices(selection[word], word * Long.SIZE, slots, count);
        }
        result.size(newCount);
    }

    private void replaceTiles(int slot, int kind, long newTiles) {
        for (long flipped = tileSets[2 * slot + kind] ^ newTiles; flipped != 0; flipped &= flipped - 1) {
            slotSets[kind * FixedTiles.COUNT + Long.numberOfTrailingZeros(flipped)][slot >>> 6] ^= 1L << slot;
        }
        tileSets[2 * slot + kind] = newTiles;
    }

    private void growColumns(int slotLimit) {
        tileSets = Arrays.copyOf(tileSets, 2 * slotLimit);
        reaches.reserveSlots(slotLimit);
        Arrays.setAll(slotSets, set -> Arrays.copyOf(slotSets[set], Math.ceilDiv(slotLimit, Long.SIZE)));
    }
}
