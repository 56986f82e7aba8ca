package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.certificate.TileBlock.FLOAT_COUNT;
import static com.dellwyn.skyline.engine.certificate.TileBlock.WIDTH;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each of the {@link FixedTiles}, the set of certain and the set of undecided trucks. A new or moved query takes the
 * certain set as it is, and reads certificates only for the undecided trucks that reach its pickup.
 */
final class VerdictMap {
    private static final int SAMPLE_COUNT = 2_000;
    private static final long BLOCK_MASK = (1L << WIDTH) - 1;
    private static final int SET_COUNT = 2 * FixedTiles.COUNT;

    private final Tile zone;
    private final CertifiedFleet fleet;
    private FixedTiles tiles;
    private int plannedTruckCount;

    /** Bit sets of slots: for each tile the undecided, and then for each tile the certain. */
    private final long[][] slotSets = new long[SET_COUNT][0];

    /** The same by slot: its undecided tiles, then its certain tiles. */
    private long[] tileSets = {};

    /** By slot, the x, y and z of the truck's centre, and its reach. */
    private float[] reaches = {};

    // The result of classifyTruck.
    private long undecidedTiles;
    private long certainTiles;

    VerdictMap(Tile zone, CertifiedFleet fleet) {
        this.zone = zone;
        this.fleet = fleet;
        tiles = new FixedTiles(zone, List.of());
    }

    /** Chooses new tiles if the fleet's size has changed much. Returns whether every truck must be recorded again. */
    boolean replanTiles() {
        int truckCount = fleet.getTruckCount();
        if (truckCount <= 2 * plannedTruckCount && 8 * truckCount >= plannedTruckCount) {
            return false;
        }
        List<FacePoint> sample = new ArrayList<>();
        for (int slot = 0; slot < fleet.getSlotLimit(); slot += 1 + fleet.getSlotLimit() / SAMPLE_COUNT) {
            byte[] truck = fleet.getTruck(slot);
            if (truck != null) {
                Ball ball = Candidate.getBall(truck);
                sample.add(FacePoint.project(new Direction(ball.x(), ball.y(), ball.z())));
            }
        }
        tiles = new FixedTiles(zone, sample);
        plannedTruckCount = truckCount;
        return true;
    }

    /** Records the truck in {@code slot}, which is absent if {@code certificate} is null. */
    void recordTruck(int slot, @Nullable Certificate certificate) {
        if (2 * slot >= tileSets.length) {
            growColumns(fleet.getSlotLimit());
        }
        classifyTruck(certificate);
        if (certificate != null) {
            certificate.writeReach(reaches, 4 * slot);
        }
        replaceTiles(slot, 0, undecidedTiles);
        replaceTiles(slot, 1, certainTiles);
    }

    private void classifyTruck(@Nullable Certificate certificate) {
        undecidedTiles = 0;
        certainTiles = 0;
        for (int block = 0; block < FixedTiles.BLOCK_COUNT && certificate != null && !certificate.isClosed(); block++) {
            int reached = certificate.projectTiles(tiles.balls, block * FLOAT_COUNT);
            int verdicts = reached == 0 || isLocal(certificate) ? 0 : certificate.classifyTiles(reached);
            int certainLanes = reached & ~verdicts & verdicts >>> WIDTH;
            certainTiles |= (certainLanes & BLOCK_MASK) << (block * WIDTH);
            undecidedTiles |= (reached & ~verdicts & ~certainLanes & BLOCK_MASK) << (block * WIDTH);
        }
    }

    private boolean isRecordCurrent(int slot, Certificate certificate) {
        classifyTruck(certificate);
        return tileSets[2 * slot] == undecidedTiles && tileSets[2 * slot + 1] == certainTiles;
    }

    /** Records a truck whose bounds are unchanged, if {@code events} took a curve into or out of a tile. */
    void recordEvents(int slot, Certificate certificate, Events events) {
        if (certificate.isClosed() || isLocal(certificate)) {
            return;
        }
        for (int block = 0; block < FixedTiles.BLOCK_COUNT; block++) {
            int reached = certificate.projectTiles(tiles.balls, block * FLOAT_COUNT);
            if (reached != 0 && (certificate.matchReclassifiedTiles(events) & reached) != 0) {
                recordTruck(slot, certificate);
                return;
            }
        }
        assert isRecordCurrent(slot, certificate) : "the verdicts of slot " + slot + " differ from its certificate";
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
