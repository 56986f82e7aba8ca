package com.dellwyn.skyline.server.simulation.zone;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.common.base.Suppliers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The committed logs of all partitions, with their leaders. A truck has one fix, unless it is in a yard. */
final class FleetModel {
    static final int PARTITION_COUNT = 2;

    private static final int SLOT_COUNT = 30;

    /** Per partition and yard. The clouds of a yard have just enough fixes for a delegation at the lowest threshold. */
    private static final int YARD_SLOT_COUNT = 240;

    private static final int SLOTS_PER_TARIFF = 2;
    private static final int YARD_RADIUS_E7 = 20_000;

    record Position(int latE7, int lonE7) {
        static Position drawAnywhere(RandomGenerator random) {
            return new Position(drawLatE7(random), drawLonE7(random));
        }

        Position drawNearby(RandomGenerator random, int radiusE7) {
            return new Position(
                    latE7 + random.nextInt(-radiusE7, radiusE7), lonE7 + random.nextInt(-radiusE7, radiusE7));
        }
    }

    /** Its fixes have equal weights. */
    private static final class Truck {
        final String id;
        final int price;
        final int rating;
        final int hours;
        final List<Position> fixes;
        final Map<Point, long[]> squaredChordsByPickup = new HashMap<>();

        Truck(String id, int price, int rating, int hours, List<Position> fixes) {
            this.id = id;
            this.price = price;
            this.rating = rating;
            this.hours = hours;
            this.fixes = fixes;
        }

        byte[] toRecord() {
            byte[] record = TruckRecord.allocate(
                    id.getBytes(StandardCharsets.UTF_8),
                    new byte[0],
                    Criteria.pack(price, rating, hours),
                    0,
                    fixes.size());
            for (int index = 0; index < fixes.size(); index++) {
                TruckRecord.setFix(record, index, fixes.get(index).latE7, fixes.get(index).lonE7, 1);
            }
            return record;
        }

        long[] measureFixes(Point pickup) {
            return squaredChordsByPickup.computeIfAbsent(
                    pickup,
                    _ -> fixes.stream()
                            .map(fix -> Point.fromE7(fix.latE7, fix.lonE7))
                            .mapToLong(fix -> pickup.computeSquaredChord(fix.x(), fix.y(), fix.z()))
                            .sorted()
                            .toArray());
        }

        /** {@code rivals} must include each truck that is no worse on the static criteria. */
        double computeProbability(Point pickup, List<Truck> rivals) {
            long[] chords = measureFixes(pickup);
            double[] shares = new double[chords.length];
            Arrays.fill(shares, 1.0 / chords.length);
            for (Truck rival : rivals) {
                if (!rival.equals(this) && rival.price <= price && rival.rating >= rating && rival.hours >= hours) {
                    long[] rivalChords = rival.measureFixes(pickup);
                    int tieBreak = rival.price == price && rival.rating == rating && rival.hours == hours ? 1 : 0;
                    for (int fix = 0, nearerCount = 0; fix < chords.length; fix++) {
                        while (nearerCount < rivalChords.length && rivalChords[nearerCount] + tieBreak <= chords[fix]) {
                            nearerCount++;
                        }
                        shares[fix] *= 1 - (double) nearerCount / rivalChords.length;
                    }
                }
            }
            return Arrays.stream(shares).sum();
        }
    }

    private final class Partition {
        final int id;
        final List<@Nullable Truck[]> states = new ArrayList<>();

        @Nullable
        ZoneNode leader;

        int missedRoundCount;
        boolean hasMajority = true;

        Partition(int id) {
            this.id = id;
            states.add(IntStream.range(0, SLOT_COUNT + yards.size() * YARD_SLOT_COUNT)
                    .mapToObj(slot -> createTruck(slot))
                    .toArray(Truck[]::new));
        }
    }

    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<ZoneNode> nodes;
    private final List<Partition> partitions;
    private final List<Position> yards;
    private int truckCount;
    private long epoch = 1_000;
    private boolean isIdle;

    /** {@code nodes} has the latest process of each node. */
    FleetModel(Simulation simulation, List<ZoneNode> nodes, List<Position> yards) {
        this.yards = yards;
        this.simulation = simulation;
        this.nodes = nodes;
        random = simulation.getRandom();
        partitions =
                IntStream.range(0, PARTITION_COUNT).mapToObj(Partition::new).toList();
        runRound();
    }

    static int drawLatE7(RandomGenerator random) {
        return random.nextInt(330_000_000, 450_000_000);
    }

    static int drawLonE7(RandomGenerator random) {
        return random.nextInt(-1_100_000_000, -820_000_000);
    }

    /** An idle fleet commits no updates. */
    void setIdle(boolean newIsIdle) {
        isIdle = newIsIdle;
    }

    /** Commits {@code count} updates in each partition within the current epoch. */
    void commitUpdates(int count) {
        for (Partition partition : partitions) {
            IntStream.range(0, count).forEach(_ -> commitUpdate(partition, Objects.requireNonNull(partition.leader)));
        }
    }

    /** The leader of {@code partitionId} steps down, and no other is elected. */
    void loseMajority(int partitionId) {
        Partition partition = partitions.get(partitionId);
        ZoneNode leader = Objects.requireNonNull(partition.leader);
        leader.process.runAction(() -> leader.candidates.onReplicaUnready(partitionId));
        partition.leader = null;
        partition.hasMajority = false;
    }

    List<Long> getCut() {
        return partitions.stream()
                .map(partition -> partition.states.size() - 1L)
                .toList();
    }

    /** Returns the positive probabilities at the pickup of {@code spec}, by truck id. */
    Map<String, Double> computeProbabilities(QuerySpec spec, List<Long> cut) {
        Point pickup = Point.fromE7(spec.getLatE7(), spec.getLonE7());
        Map<String, Double> probabilities = new HashMap<>();
        for (int firstSlot = 0; firstSlot < SLOT_COUNT + yards.size() * YARD_SLOT_COUNT; ) {
            int endSlot = Math.max(SLOT_COUNT, firstSlot + SLOTS_PER_TARIFF);
            List<Truck> rivals = new ArrayList<>();
            for (Partition partition : partitions) {
                Arrays.stream(partition.states.get(cut.get(partition.id).intValue()), firstSlot, endSlot)
                        .filter(Objects::nonNull)
                        .forEach(rivals::add);
            }
            rivals.forEach(truck -> probabilities.put(truck.id, truck.computeProbability(pickup, rivals)));
            firstSlot = endSlot;
        }
        probabilities.values().removeIf(probability -> probability == 0);
        return probabilities;
    }

    private void runRound() {
        epoch++;
        for (Partition partition : partitions) {
            if (partition.leader != null && partition.leader.isResponsive()) {
                if (!isIdle) {
                    commitUpdate(partition, partition.leader);
                }
                partition.leader.candidates.onEpochClosed(partition.id, epoch);
            } else if (partition.hasMajority && ++partition.missedRoundCount > 10) {
                electLeader(partition);
            }
        }
        simulation.schedule(Duration.ofMillis(50), this::runRound);
    }

    private void commitUpdate(Partition partition, ZoneNode leader) {
        @Nullable Truck[] state = partition.states.getLast().clone();
        int slot = random.nextInt(yards.isEmpty() || random.nextBoolean() ? SLOT_COUNT : state.length);
        Truck drawn = createTruck(slot);
        Truck old = state[slot];
        Truck truck = old == null
                ? drawn
                : random.nextInt(8) == 0 ? null : new Truck(old.id, drawn.price, old.rating, old.hours, drawn.fixes);
        state[slot] = truck;
        partition.states.add(state);
        leader.candidates.onEntryApplied(
                partition.id,
                partition.states.size() - 1,
                new int[] {slot},
                new byte[][] {truck == null ? null : truck.toRecord()},
                Map.of());
    }

    private void electLeader(Partition partition) {
        List<ZoneNode> responsive =
                nodes.stream().filter(ZoneNode::isResponsive).toList();
        if (responsive.isEmpty()) {
            return;
        }
        ZoneNode previous = partition.leader;
        if (previous != null) {
            previous.process.runAction(() -> previous.candidates.onReplicaUnready(partition.id));
        }
        partition.missedRoundCount = 0;
        partition.leader = simulation.drawElement(responsive);
        partition.leader.candidates.onReplicaReady(
                partition.id,
                reader -> reader.readState(
                        partition.states.size() - 1,
                        Suppliers.ofInstance(Arrays.stream(partition.states.getLast())
                                .map(truck -> truck == null ? null : truck.toRecord())
                                .toArray(byte[][]::new)),
                        Map.of()));
    }

    /** A later tariff has a higher price and more hours, so a truck of a yard has rivals only within its tariff. */
    private Truck createTruck(int slot) {
        if (slot >= SLOT_COUNT) {
            int tariff = (slot - SLOT_COUNT) / SLOTS_PER_TARIFF;
            Position yard = yards.get((slot - SLOT_COUNT) / YARD_SLOT_COUNT);
            List<Position> fixes = Stream.generate(() -> yard.drawNearby(random, YARD_RADIUS_E7))
                    .limit(31)
                    .toList();
            return new Truck("T" + truckCount++, 2_000 + tariff, 0, 10 + tariff, fixes);
        }
        return new Truck(
                "T" + truckCount++,
                random.nextInt(1_000, 1_020),
                random.nextInt(3),
                random.nextInt(3),
                List.of(Position.drawAnywhere(random)));
    }
}
