package com.dellwyn.skyline.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OracleTest {
    /** Fixes lie on the equator in steps of this many degrees, so the absolute step count orders their distances. */
    private static final double STEP_DEGREES = 0.01;

    private static final double STEP_MILES = 0.690934;
    private static final Subscribe QUERY = Subscribe.newBuilder()
            .setPickup(Pickup.newBuilder().setLat(0).setLon(0))
            .setThreshold(0.3)
            .build();

    @Test
    void probabilitiesEqualPossibleWorldEnumeration() {
        int fractionalCount = 0;
        for (int seed = 0; seed < 3_000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<Truck> fleet = createTieHeavyFleet(random);
            Subscribe query = drawQuery(random);
            ExpectedAnswer answer = createOracle(fleet).computeAnswer(query);

            List<Truck> eligible = fleet.stream()
                    .filter(truck ->
                            !query.hasEquipment() || truck.getEquipment().equals(query.getEquipment()))
                    .toList();
            double[] probabilities = new double[eligible.size()];
            enumerateWorlds(eligible, query, new ArrayList<>(), 1, probabilities);
            for (Truck truck : fleet) {
                double expected = eligible.contains(truck) ? probabilities[eligible.indexOf(truck)] : 0;
                assertThat(answer.getProbability(truck.getTruckId()))
                        .as("seed %d, truck %s", seed, truck.getTruckId())
                        .isCloseTo(expected, within(1e-12));
                if (Math.abs(expected - query.getThreshold()) > 1e-9) {
                    assertThat(answer.getMembers().containsKey(truck.getTruckId()))
                            .as("seed %d, membership of truck %s", seed, truck.getTruckId())
                            .isEqualTo(expected > query.getThreshold());
                }
                fractionalCount += expected > 0.01 && expected < 0.99 ? 1 : 0;
            }
        }
        assertThat(fractionalCount).isGreaterThan(1_000);
    }

    @Test
    void decimalsRoundHalfEven() {
        assertThat(Units.round(2.0005, 3)).isEqualTo(2_000);
        assertThat(Units.round(2.0015, 3)).isEqualTo(2_002);
        assertThat(Units.round(1.015, 2)).isEqualTo(102);
        assertThat(Units.round(-87.00000025, 7)).isEqualTo(-870_000_002);
    }

    @Test
    void comparisonAppliesTheTolerances() {
        Oracle oracle =
                createOracle(List.of(createTruck("A", 1, 1, 3), createTruck("B", 2, 2), createTruck("C", 3, 4)));
        ExpectedAnswer atThreshold = oracle.computeAnswer(withThreshold(0.5));
        assertThat(atThreshold.findDifferences(Map.of("A", 1.0, "B", 0.5 + 0.9e-9)))
                .isEmpty();
        assertThat(atThreshold.findDifferences(Map.of("A", 1.0, "B", 0.5 + 1.1e-9)))
                .hasSize(1);
        assertThat(atThreshold.findDifferences(Map.of("A", 1.0, "B", Double.NaN)))
                .hasSize(1);
        assertThat(atThreshold.findDifferences(Map.of("A", 1.0))).hasSize(1);
        assertThat(atThreshold.findDifferences(Map.of("A", 1.0, "B", 0.5, "C", 0.0)))
                .hasSize(1);

        ExpectedAnswer withinMargin = oracle.computeAnswer(withThreshold(0.5 + 0.9e-9));
        assertThat(withinMargin.findDifferences(Map.of("A", 1.0))).isEmpty();
        assertThat(withinMargin.findDifferences(Map.of("A", 1.0, "B", 0.5))).isEmpty();
        assertThat(oracle.computeAnswer(withThreshold(0.5 + 1.1e-9)).findDifferences(Map.of("A", 1.0, "B", 0.5)))
                .hasSize(1);
    }

    @Test
    void comparisonChecksDetails() {
        Truck truck = createTruck("A", 1, 1, 3);
        ExpectedAnswer answer = createOracle(List.of(truck)).computeAnswer(QUERY);
        Member member = Member.newBuilder()
                .setTruckId("A")
                .setProbability(1)
                .setTruck(truck)
                .setExpectedDistanceMiles(2 * STEP_MILES)
                .build();
        assertThat(answer.findDifferences(List.of(member), true)).isEmpty();
        for (Member.Builder wrong : List.of(
                member.toBuilder().clearTruck(),
                member.toBuilder().setTruck(createTruck("A", 1, 2, 2)),
                member.toBuilder().setTruck(createTruck("A", 1.001, 1, 3)),
                member.toBuilder().setExpectedDistanceMiles(2 * STEP_MILES + 0.01))) {
            assertThat(answer.findDifferences(List.of(wrong.build()), true)).hasSize(1);
        }
        assertThat(answer.findDifferences(List.of(member, member), false)).hasSize(1);
    }

    /** Each world selects one fix per truck, and a truck scores the world's probability if its fix is undominated. */
    private static void enumerateWorlds(
            List<Truck> fleet, Subscribe query, List<double[]> world, double worldProbability, double[] sums) {
        if (world.size() == fleet.size()) {
            double[] limits = {
                query.hasMaxDistanceMiles() ? query.getMaxDistanceMiles() / STEP_MILES : Double.MAX_VALUE,
                query.hasMaxPricePerMile() ? query.getMaxPricePerMile() : Double.MAX_VALUE,
                -query.getMinRating(),
                -query.getMinHoursLeft()
            };
            for (int i = 0; i < sums.length; i++) {
                double[] costs = world.get(i);
                if (isNoWorse(costs, limits)
                        && world.stream().noneMatch(other -> isNoWorse(other, costs) && !isNoWorse(costs, other))) {
                    sums[i] += worldProbability;
                }
            }
            return;
        }
        Truck truck = fleet.get(world.size());
        double weightSum =
                truck.getFixesList().stream().mapToDouble(Fix::getWeight).sum();
        for (Fix fix : truck.getFixesList()) {
            double stepCount = Math.rint(Math.abs(fix.getLon()) / STEP_DEGREES);
            world.add(new double[] {stepCount, truck.getPricePerMile(), -truck.getRating(), -truck.getHoursLeft()});
            enumerateWorlds(fleet, query, world, worldProbability * fix.getWeight() / weightSum, sums);
            world.removeLast();
        }
    }

    private static boolean isNoWorse(double[] first, double[] second) {
        return first[0] <= second[0] && first[1] <= second[1] && first[2] <= second[2] && first[3] <= second[3];
    }

    private static List<Truck> createTieHeavyFleet(SplittableRandom random) {
        List<Truck> fleet = new ArrayList<>();
        for (int remaining = random.nextInt(1, 8); remaining > 0; remaining--) {
            if (!fleet.isEmpty() && random.nextInt(4) == 0) {
                Truck original = fleet.get(random.nextInt(fleet.size()));
                fleet.add(original.toBuilder().setTruckId("T" + remaining).build());
                continue;
            }
            Truck.Builder truck = createTruck(
                            "T" + remaining,
                            random.nextInt(1, 4),
                            random.ints(random.nextInt(1, 4), -4, 5).toArray())
                    .toBuilder()
                    .setRating(random.nextInt(3, 6))
                    .setHoursLeft(random.nextInt(1, 3))
                    .setEquipment(random.nextBoolean() ? "reefer" : "flatbed");
            truck.getFixesBuilderList().forEach(fix -> fix.setWeight(random.nextInt(1, 5)));
            fleet.add(truck.build());
        }
        return fleet;
    }

    private static Subscribe drawQuery(SplittableRandom random) {
        Subscribe.Builder query = QUERY.toBuilder();
        switch (random.nextInt(8)) {
            case 0 -> query.setEquipment("reefer");
            case 1 -> query.setMaxDistanceMiles(2.5 * STEP_MILES);
            case 2 -> query.setMaxPricePerMile(2);
            case 3 -> query.setMinRating(4).setMinHoursLeft(2);
            default -> {}
        }
        return query.build();
    }

    private static Truck createTruck(String id, double price, int... stepCounts) {
        Truck.Builder truck = Truck.newBuilder().setTruckId(id).setPricePerMile(price);
        for (int stepCount : stepCounts) {
            truck.addFixes(Fix.newBuilder().setLat(0).setLon(stepCount * STEP_DEGREES));
        }
        return truck.build();
    }

    private static Oracle createOracle(List<Truck> fleet) {
        Oracle oracle = new Oracle();
        fleet.forEach(oracle::putTruck);
        return oracle;
    }

    private static Subscribe withThreshold(double threshold) {
        return QUERY.toBuilder().setThreshold(threshold).build();
    }
}
