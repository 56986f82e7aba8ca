package com.dellwyn.skyline.bench.workload;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Metro areas of Zipf-distributed size, the highways and roads between them, and the sites in them, all at locations
 * drawn from the seed.
 */
final class Geography {
    /** A point of a highway, and the direction of travel there. */
    record HighwayPoint(Position position, double heading) {}

    /** A Gaussian distribution of positions. The {@code weight} of the largest is 1. */
    record Metro(Position center, double sigmaMeters, double weight) {}

    private static final int HIGHWAYS_PER_METRO = 3;
    private static final double HIGHWAY_RADIUS_METERS = 20;

    private final Land land;
    private final List<Metro> metros;
    private final WeightedIndexes metroRanks;
    /** By rank, the centres of the nearest other metro areas. A highway leads to each. */
    private final List<List<Position>> highwayEnds;

    private final RoadNetwork roads;
    private final Position port;
    private final Position yard;
    private final Position identicalSite;
    private final List<Position> depotYards;
    private final List<Position> docks;

    Geography(long seed, Profile profile) {
        SplittableRandom random = new SplittableRandom(seed);
        Profile.Terrain terrain = profile.terrain();
        land = new Land(terrain);
        double exponent = terrain.zipfExponent().drawUniform(random);
        metros = IntStream.range(0, terrain.metroCount())
                .mapToObj(rank -> drawMetro(Math.pow(rank + 1, -exponent), terrain.sizeFactor(), random))
                .toList();
        metroRanks =
                new WeightedIndexes(metros.stream().mapToDouble(Metro::weight).toArray());
        highwayEnds = metros.stream()
                .map(metro -> findHighwayEnds(metro.center(), random))
                .toList();
        roads = new RoadNetwork(metros, highwayEnds, profile.roads(), seed);
        port = drawSite(1, random);
        yard = drawSite(2, random);
        identicalSite = drawSite(3, random);
        depotYards = drawMetroPositions(profile.depots().yardCount(), random);
        docks = drawMetroPositions(profile.pickups().dockCount(), random);
    }

    Land getLand() {
        return land;
    }

    RoadNetwork getRoads() {
        return roads;
    }

    /** Returns the centre of a metro area. Rank 0 is the largest, and ranks wrap around. */
    Position getMetroCenter(int rank) {
        return metros.get(rank % metros.size()).center();
    }

    Position getPort() {
        return port;
    }

    Position getYard() {
        return yard;
    }

    Position getIdenticalSite() {
        return identicalSite;
    }

    /** Yards differ in size: the one with index i is drawn in proportion to about 1 / sqrt(i + 1). */
    Position drawDepotYard(SplittableRandom random) {
        double draw = random.nextDouble();
        return depotYards.get((int) (draw * draw * depotYards.size()));
    }

    Position drawDock(SplittableRandom random) {
        return docks.get(random.nextInt(docks.size()));
    }

    Position drawMetroPosition(SplittableRandom random) {
        Metro metro = metros.get(metroRanks.drawIndex(random));
        double sigma = metro.sigmaMeters();
        return metro.center().moveByOffset(random.nextGaussian(0, sigma), random.nextGaussian(0, sigma));
    }

    /** A highway is straight, and its traffic grows with the size of the metro areas at its ends. */
    HighwayPoint drawHighwayPoint(SplittableRandom random) {
        int rank = metroRanks.drawIndex(random);
        Position from = getMetroCenter(rank);
        Position to =
                highwayEnds.get(rank).get(random.nextInt(highwayEnds.get(rank).size()));
        Position position = from.interpolateTo(to, random.nextDouble());
        return new HighwayPoint(
                position.drawWithin(HIGHWAY_RADIUS_METERS, random),
                position.getHeadingTo(random.nextBoolean() ? from : to));
    }

    private Metro drawMetro(double weight, double sizeFactor, SplittableRandom random) {
        return new Metro(
                land.drawPosition(random),
                (5_000 + 25_000 * Math.sqrt(weight)) * random.nextDouble(0.8, 1.2) * sizeFactor,
                weight);
    }

    private Position drawSite(int rank, SplittableRandom random) {
        Metro metro = metros.get(rank % metros.size());
        return metro.center().drawWithin(metro.sigmaMeters(), random);
    }

    private List<Position> drawMetroPositions(int count, SplittableRandom random) {
        return Stream.generate(() -> drawMetroPosition(random)).limit(count).toList();
    }

    /** The only metro area of a country gets one highway, to a random point. */
    private List<Position> findHighwayEnds(Position center, SplittableRandom random) {
        List<Position> ends = metros.stream()
                .map(Metro::center)
                .sorted(Comparator.comparingDouble(center::getMetersTo))
                .skip(1)
                .limit(HIGHWAYS_PER_METRO)
                .filter(end -> land.isSameCountry(center, end))
                .toList();
        return ends.isEmpty() ? List.of(land.drawInSameCountry(center, random)) : ends;
    }
}
