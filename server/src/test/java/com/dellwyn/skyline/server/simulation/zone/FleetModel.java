package com.dellwyn.skyline.server.simulation.zone;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The committed logs of all partitions, with their leaders. A truck has one fix, so an answer is a plain skyline. */
final class FleetModel {
    static final int PARTITION_COUNT = 2;

    private static final int SLOT_COUNT = 30;

    private record Truck(String id, int price, int rating, int hours, int latE7, int lonE7) {
        byte[] toRecord() {
            byte[] record = TruckRecord.allocate(
                    id.getBytes(StandardCharsets.UTF_8), new byte[0], Criteria.pack(price, rating, hours), 0, 1);
            TruckRecord.setFix(record, 0, latE7, lonE7, 1);
            return record;
        }
    }

    private record MeasuredTruck(Truck truck, long squaredChord) {
        boolean dominates(MeasuredTruck other) {
            return squaredChord < other.squaredChord
                    && truck.price <= other.truck.price
                    && truck.rating >= other.truck.rating
                    && truck.hours >= other.truck.hours;
        }
    }

    private final class Partition {
        final int id;
        final List<@Nullable Truck[]> states = new ArrayList<>();

        @Nullable
        ZoneNode leader;

        long term;
        int missedRoundCount;

        Partition(int id) {
            this.id = id;
            states.add(
                    IntStream.range(0, SLOT_COUNT).mapToObj(_ -> createTruck()).toArray(Truck[]::new));
        }
    }

    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<ZoneNode> nodes;
    private final List<Partition> partitions;
    private int truckCount;

    /** {@code nodes} has the latest process of each node. */
    FleetModel(Simulation simulation, List<ZoneNode> nodes) {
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

    List<Long> getCut() {
        return partitions.stream()
                .map(partition -> partition.states.size() - 1L)
                .toList();
    }

    /** Two trucks are practically never equally distant. */
    Set<String> computeAnswer(QuerySpec spec, List<Long> cut) {
        Point pickup = Point.fromE7(spec.getLatE7(), spec.getLonE7());
        List<MeasuredTruck> trucks = new ArrayList<>();
        for (Partition partition : partitions) {
            for (Truck truck : partition.states.get(cut.get(partition.id).intValue())) {
                if (truck != null) {
                    Point fix = Point.fromE7(truck.latE7, truck.lonE7);
                    trucks.add(new MeasuredTruck(truck, pickup.computeSquaredChord(fix.x(), fix.y(), fix.z())));
                }
            }
        }
        Set<String> answer = new TreeSet<>();
        trucks.stream()
                .filter(truck -> trucks.stream().noneMatch(rival -> rival.dominates(truck)))
                .forEach(truck -> answer.add(truck.truck.id));
        return answer;
    }

    private void runRound() {
        for (Partition partition : partitions) {
            if (partition.leader != null && partition.leader.isResponsive()) {
                commitUpdate(partition, partition.leader);
            } else if (++partition.missedRoundCount > 10) {
                electLeader(partition);
            }
        }
        simulation.schedule(Duration.ofMillis(50), this::runRound);
    }

    private void commitUpdate(Partition partition, ZoneNode leader) {
        @Nullable Truck[] state = partition.states.getLast().clone();
        int slot = random.nextInt(SLOT_COUNT);
        Truck drawn = createTruck();
        Truck old = state[slot];
        Truck truck = old == null
                ? drawn
                : random.nextInt(8) == 0
                        ? null
                        : new Truck(old.id, drawn.price, old.rating, old.hours, drawn.latE7, drawn.lonE7);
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
            previous.process.runAction(() -> previous.candidates.onLeadershipLost(partition.id));
        }
        partition.missedRoundCount = 0;
        partition.leader = simulation.drawElement(responsive);
        partition.leader.candidates.onLeadershipAcquired(
                partition.id,
                ++partition.term,
                partition.states.size() - 1,
                Arrays.stream(partition.states.getLast())
                        .map(truck -> truck == null ? null : truck.toRecord())
                        .toArray(byte[][]::new),
                Map.of(),
                () -> simulation.reportViolation("partition " + partition.id + " restarts its streams", null));
    }

    private Truck createTruck() {
        return new Truck(
                "T" + truckCount++,
                random.nextInt(1_000, 1_020),
                random.nextInt(3),
                random.nextInt(3),
                drawLatE7(random),
                drawLonE7(random));
    }
}
