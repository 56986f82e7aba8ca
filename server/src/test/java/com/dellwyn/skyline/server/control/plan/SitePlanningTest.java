package com.dellwyn.skyline.server.control.plan;

import static com.dellwyn.skyline.server.control.plan.SimulatedCluster.createMembers;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.control.plan.SimulatedCluster.Position;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The zone map around ports, and with yards. */
final class SitePlanningTest {
    private static final double KM_PER_DEGREE = 111.2;
    private static final Position METRO = new Position(38, -97);
    private static final FacePoint CENTRE = METRO.project();
    private static final double SIDE = 7 / 6371.0;
    private static final Tile PORT_SQUARE =
            new Tile(0, CENTRE.u() - SIDE, CENTRE.u() + SIDE, CENTRE.v() - SIDE, CENTRE.v() + SIDE);
    private static final int PORT_TRUCK_COUNT = 50_000;

    @ParameterizedTest
    @CsvSource({"1, 6", "2, 10", "3, 20", "4, 36"})
    void givesAPortAZoneOfItsOwn(long seed, double metroSigmaKm) {
        SimulatedCluster cluster = new SimulatedCluster(seed, createMembers(3), 8);
        setFleet(cluster, 400_000, metroSigmaKm, true);
        cluster.runSeconds(3);

        assertPortIsIsolated(cluster);
        assertMapIsStable(cluster);
    }

    @ParameterizedTest
    @CsvSource({"1, 6", "2, 10", "3, 20", "4, 36"})
    void shiftsTheDividersOutOfAPortThatAppearsLater(long seed, double metroSigmaKm) {
        SimulatedCluster cluster = createDividedMetro(seed, metroSigmaKm, 400_000);
        setFleet(cluster, 400_000, metroSigmaKm, true);
        cluster.runSeconds(4);

        assertPortIsIsolated(cluster);
        assertMapIsStable(cluster);
    }

    @ParameterizedTest
    @CsvSource({"true, 100, true", "false, 100, false", "true, 2000, false"})
    void shiftsADividerOfLoadedZonesOnlyIfTheyRepeatDenseTrucks(boolean isDense, int queryCount, boolean isShifted) {
        SimulatedCluster cluster = createDividedMetro(5, 20, 200_000);
        cluster.zonesAreWarm = true;
        cluster.zoneModel = load -> load.setQueryCount(queryCount)
                .setDense(isDense && findZonesAround(cluster, 2).contains(ZoneKeys.getTile(load.getZone())));
        cluster.runSeconds(1);
        setFleet(cluster, 200_000, 20, true);
        cluster.runSeconds(35);

        assertThat(findZonesAround(cluster, 2).size() == 1).isEqualTo(isShifted);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void settlesWithYardsAboveTheZoneLimit(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(seed, createMembers(3), 8);
        Random siteRandom = new Random(seed);
        List<Position> yards = IntStream.range(0, 12)
                .mapToObj(_ -> drawNormal(METRO, 15, siteRandom))
                .toList();
        cluster.truckCount = 900_000;
        cluster.truckDistribution = random -> random.nextBoolean()
                ? drawNormal(METRO, 15, random)
                : drawNormal(yards.get((int) (Math.pow(random.nextDouble(), 2) * yards.size())), 0.05, random);
        cluster.runSeconds(4);

        assertMapIsStable(cluster);
    }

    @Test
    void dividesAMetroAreaWithoutASiteThroughItsCentre() {
        assertThat(findZonesAround(createDividedMetro(6, 5, 160_000), 2)).hasSizeGreaterThan(1);
    }

    private static SimulatedCluster createDividedMetro(long seed, double metroSigmaKm, int truckCount) {
        SimulatedCluster cluster = new SimulatedCluster(seed, createMembers(3), 8);
        // Four zones, whose first divider is at the median.
        cluster.truckCount = 260_000;
        cluster.truckDistribution = random -> drawNormal(METRO, metroSigmaKm, random);
        cluster.runSeconds(1);
        setFleet(cluster, truckCount, metroSigmaKm, false);
        cluster.runSeconds(2);
        assertThat(findZonesAround(cluster, 5)).hasSizeGreaterThan(1);
        return cluster;
    }

    /** The port is at the centre of a metro area that has half of the other trucks. */
    private static void setFleet(SimulatedCluster cluster, int otherTruckCount, double metroSigmaKm, boolean hasPort) {
        cluster.truckCount = (long) otherTruckCount + (hasPort ? PORT_TRUCK_COUNT : 0);
        Set<Position> portPositions = new HashSet<>();
        cluster.extentMeters = position -> portPositions.remove(position) ? 1_400 : 80;
        Function<Random, Position> portDistribution = random -> {
            Position position =
                    movePosition(METRO, 2.5 * Math.sqrt(random.nextDouble()), random.nextDouble(2 * Math.PI));
            portPositions.add(position);
            return position;
        };
        cluster.truckDistribution = random -> random.nextLong(cluster.truckCount) >= otherTruckCount
                ? portDistribution.apply(random)
                : drawNormal(METRO, random.nextBoolean() ? metroSigmaKm : 300, random);
    }

    private static void assertPortIsIsolated(SimulatedCluster cluster) {
        assertThat(findZonesAround(cluster, 3.5)).singleElement().satisfies(tile -> {
            Random random = new Random(0);
            long otherCount = Stream.generate(() -> cluster.truckDistribution.apply(random))
                    .limit(cluster.truckCount / 100)
                    .filter(position -> tile.contains(position.project()) && !PORT_SQUARE.contains(position.project()))
                    .count();
            // Up to a tenth of the zone limit stays on each side.
            assertThat(100 * otherCount).isLessThan(32_000);
        });
    }

    private static void assertMapIsStable(SimulatedCluster cluster) {
        cluster.zonesAreWarm = true;
        List<Tile> tiles = listTiles(cluster);
        cluster.runSeconds(6);
        assertThat(listTiles(cluster)).isEqualTo(tiles);
    }

    private static List<Tile> listTiles(SimulatedCluster cluster) {
        return cluster.getZones().stream()
                .map(ZoneAssignment::getZone)
                .map(ZoneKeys::getTile)
                .toList();
    }

    private static Set<Tile> findZonesAround(SimulatedCluster cluster, double radiusKm) {
        StateView view = new StateView(cluster.state);
        return IntStream.range(0, 8)
                .mapToObj(step -> view.getZoneMap()
                        .findLeaf(movePosition(METRO, radiusKm, step * Math.PI / 4)
                                .project())
                        .tile())
                .collect(Collectors.toSet());
    }

    private static Position drawNormal(Position centre, double sigmaKm, Random random) {
        return movePosition(centre, sigmaKm * Math.sqrt(2 * random.nextExponential()), random.nextDouble(2 * Math.PI));
    }

    private static Position movePosition(Position origin, double distanceKm, double angle) {
        double degrees = distanceKm / KM_PER_DEGREE;
        return new Position(
                origin.lat() + degrees * Math.cos(angle),
                origin.lon() + degrees * Math.sin(angle) / Math.cos(Math.toRadians(origin.lat())));
    }
}
