package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.MemberOrder;
import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.ScoreWeights;
import com.dellwyn.skyline.api.Subscribe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Generates the standing queries, an endless stream of their pickup moves, and further queries. Its virtual time is the
 * number of moves divided by their rate. Not thread-safe.
 */
public final class QueryGenerator {
    private static final int DETAILS_INTERVAL = 50;
    private static final int YARD_INTERVAL = 30;
    private static final int IDENTICAL_INTERVAL = 300;
    private static final double YARD_RADIUS_METERS = 2_000;
    private static final double DEPOT_RADIUS_METERS = 200;
    private static final double DOCK_RADIUS_METERS = 50;
    private static final double DOMINANT_RADIUS_METERS = 2_000;
    private static final double ROADSIDE_METERS = 2_000;
    private static final double INVERSE_GOLDEN_RATIO = (Math.sqrt(5) - 1) / 2;
    /** The share of the moves that go to the pickups that have yet to follow the surge, while there are any. */
    private static final double SURGE_MOVE_SHARE = 0.8;

    private static final int WINDOW_SIZE = 20;

    /** In dollars: a load of 500 miles, 2 per empty mile, and 50 for a star or 10 for an hour left. */
    private static final ScoreWeights LOAD_COST_WEIGHTS = ScoreWeights.newBuilder()
            .setPricePerMile(500)
            .setDistanceMiles(2)
            .setRating(50)
            .setHoursLeft(10)
            .build();

    private static final double LONG_MOVE_METERS = 50_000;
    private static final double SHORT_MOVE_SHARE = 0.9 / 0.99;

    /** Where a query's pickup stays. The lowest query indexes include each site that the workload has. */
    private enum Site {
        PORT,
        YARD,
        DEPOT,
        IDENTICAL,
        DOMINANT,
        SURGE,
        TRUCK,
        NONE
    }

    /** A move of the standing query with index {@code queryIndex}. */
    public record IndexedMove(int queryIndex, Move move) {}

    private final Workload workload;
    private final Profile profile;
    private final Geography geography;
    private final SplittableRandom queryRandom;
    private final SplittableRandom moveRandom;
    private final List<Subscribe> queries = new ArrayList<>();
    private final Position[] pickups;
    private final int roadTruckCount;
    /** The queries that have yet to follow the surge to the metro area {@link #surgeRank}. */
    private final Queue<Integer> pendingSurgeQueries = new ArrayDeque<>();

    private int surgeRank;
    private long moveCount;
    private int createdCount;

    public QueryGenerator(Workload workload) {
        this.workload = workload;
        profile = workload.createProfile();
        geography = new Geography(workload.seed(), profile);
        roadTruckCount = FleetLayout.create(workload, profile).roadTruckCount();
        queryRandom = workload.createRandom(1);
        moveRandom = workload.createRandom(2);
        pickups = new Position[workload.getQueryCount()];
        for (int i = 0; i < pickups.length; i++) {
            Subscribe query = createQuery();
            queries.add(query);
            pickups[i] =
                    new Position(query.getPickup().getLat(), query.getPickup().getLon());
        }
    }

    /** Returns the standing queries with their initial pickups, by query index. */
    public List<Subscribe> getQueries() {
        return List.copyOf(queries);
    }

    /** Returns a further query with a new id, from the same distribution. No move names it. */
    public Subscribe createQuery() {
        int index = createdCount++;
        Subscribe.Builder query = Subscribe.newBuilder()
                .setQueryId("q" + workload.toGlobalIndex(index))
                .setPickup(toPickup(drawPickup(index, queryRandom)))
                .setThreshold(drawThreshold())
                .setIncludeDetails(index % DETAILS_INTERVAL == 0);
        if (workload.kind() == WorkloadKind.DISPATCH) {
            setWindow(query, index);
        }
        if (workload.hasVariant(Variant.LIMITS)) {
            drawLimits(query);
        }
        FleetLabels.setFilter(workload, workload.toGlobalIndex(index), query);
        return query.build();
    }

    /** Half of the dispatchers rank by the cost of a load, and the others by distance or by price. */
    private static void setWindow(Subscribe.Builder query, int index) {
        query.setIncludeDetails(true).setLimit(WINDOW_SIZE);
        if (index % 2 == 0) {
            query.setOrderBy(MemberOrder.SCORE.getName()).setScoreWeights(LOAD_COST_WEIGHTS);
        } else {
            query.setOrderBy((index % 4 == 1 ? MemberOrder.DISTANCE : MemberOrder.PRICE_PER_MILE).getName());
        }
    }

    /** Moves a random query. Pickups of a site stay at that site. */
    public IndexedMove createNextMove() {
        moveCount++;
        int index = drawMovingQuery();
        double draw = moveRandom.nextDouble();
        double shortMeters = profile.pickups().shortMoveMeters();
        double localShare = 1 - profile.pickups().jumpShare();
        double meters = draw < SHORT_MOVE_SHARE * localShare
                ? moveRandom.nextDouble(shortMeters)
                : moveRandom.nextDouble(shortMeters, LONG_MOVE_METERS);
        if (workload.hasVariant(Variant.DOCK)) {
            pickups[index] = geography.getPort().drawWithin(DOCK_RADIUS_METERS, moveRandom);
        } else if (draw >= localShare || findSite(index) != Site.NONE) {
            pickups[index] = drawPickup(index, moveRandom);
        } else {
            pickups[index] = pickups[index].moveBy(meters, moveRandom.nextDouble(2 * Math.PI));
        }
        Move.Builder move = Move.newBuilder().setQueryId(queries.get(index).getQueryId());
        return new IndexedMove(index, move.setPickup(toPickup(pickups[index])).build());
    }

    private double getSeconds() {
        return moveCount / workload.getMovesPerSecond();
    }

    private int drawMovingQuery() {
        int rank = profile.surge().getMetroRank(getSeconds());
        if (rank != surgeRank) {
            surgeRank = rank;
            pendingSurgeQueries.clear();
            IntStream.range(0, pickups.length)
                    .filter(index -> findSite(index) == Site.SURGE)
                    .forEach(pendingSurgeQueries::add);
        }
        return !pendingSurgeQueries.isEmpty() && moveRandom.nextDouble() < SURGE_MOVE_SHARE
                ? pendingSurgeQueries.remove()
                : moveRandom.nextInt(pickups.length);
    }

    private Position drawPickup(int index, SplittableRandom random) {
        if (workload.hasVariant(Variant.DOCK)) {
            return geography.getPort();
        }
        return switch (findSite(index)) {
            case PORT -> drawPortPickup(random);
            case YARD -> geography.getYard().drawWithin(YARD_RADIUS_METERS, random);
            case DEPOT ->
                profile.depots().carrierCount() > 0
                        ? geography.drawDepotYard(random).moveBy(DEPOT_RADIUS_METERS, 0)
                        : geography.drawDepotYard(random).drawWithin(DEPOT_RADIUS_METERS, random);
            case IDENTICAL -> geography.getIdenticalSite().drawWithin(DOCK_RADIUS_METERS, random);
            case DOMINANT ->
                geography
                        .getMetroCenter(index % profile.dominants().truckCount())
                        .drawWithin(DOMINANT_RADIUS_METERS, random);
            case SURGE ->
                geography.getMetroCenter(surgeRank).drawWithin(profile.surge().radiusMeters(), random);
            case TRUCK ->
                geography
                        .getRoads()
                        .getRoute(workload.toGlobalIndex(index % roadTruckCount))
                        .getPosition(getSeconds(), 0);
            case NONE -> drawTerrainPickup(random);
        };
    }

    private Position drawPortPickup(SplittableRandom random) {
        Profile.Port port = profile.port();
        return port.gateCount() == 0
                ? geography.getPort().drawWithin(port.radiusMeters(), random)
                : geography
                        .getPort()
                        .moveBy(port.radiusMeters(), 2 * Math.PI * random.nextInt(port.gateCount()) / port.gateCount());
    }

    private Position drawTerrainPickup(SplittableRandom random) {
        Profile.Pickups shares = profile.pickups();
        if (shares.dockShare() > 0 && random.nextDouble() < shares.dockShare()) {
            return geography.drawDock(random);
        }
        if (random.nextDouble() < shares.metroShare()) {
            return geography.drawMetroPosition(random);
        }
        if (roadTruckCount > 0) {
            return geography.getRoads().drawPosition(random).drawWithin(ROADSIDE_METERS, random);
        }
        return profile.terrain().highwayShare() > 0
                ? geography.drawHighwayPoint(random).position()
                : geography.getLand().drawPosition(random);
    }

    private Site findSite(int index) {
        int portInterval = profile.port().pickupInterval();
        int depotInterval = profile.depots().pickupInterval();
        if (portInterval > 0 && index % portInterval == 0) {
            return Site.PORT;
        }
        if (workload.hasVariant(Variant.YARD) && index % YARD_INTERVAL == 10) {
            return Site.YARD;
        }
        if (workload.hasVariant(Variant.IDENTICAL) && index % IDENTICAL_INTERVAL == 2) {
            return Site.IDENTICAL;
        }
        if (depotInterval > 0 && (index - 1) % depotInterval == 0) {
            return Site.DEPOT;
        }
        // The multiples of an irrational number are spread evenly over [0, 1), also those of a few consecutive indexes.
        double fraction =
                (index * INVERSE_GOLDEN_RATIO) % 1 - profile.dominants().pickupShare();
        if (fraction < 0) {
            return Site.DOMINANT;
        }
        fraction -= profile.surge().pickupShare();
        if (fraction < 0) {
            return Site.SURGE;
        }
        return fraction < profile.roads().followerShare() ? Site.TRUCK : Site.NONE;
    }

    private double drawThreshold() {
        boolean hasMinimum = workload.hasVariant(Variant.THRESHOLD_MIN);
        if (workload.hasVariant(Variant.THRESHOLD_MAX) && (!hasMinimum || queryRandom.nextBoolean())) {
            return 1;
        }
        if (hasMinimum) {
            return 1e-6;
        }
        Range range = profile.pickups().thresholds();
        return range.min() < 0.01
                ? range.drawLogUniform(queryRandom)
                : queryRandom.nextInt((int) Math.round(100 * range.min()), (int) Math.round(100 * range.max()) + 1)
                        / 100.0;
    }

    private void drawLimits(Subscribe.Builder query) {
        if (queryRandom.nextBoolean()) {
            query.setEquipment(Workload.EQUIPMENT_TYPES.get(queryRandom.nextInt(Workload.EQUIPMENT_TYPES.size())));
        }
        if (queryRandom.nextBoolean()) {
            query.setMaxDistanceMiles(queryRandom.nextInt(10, 251))
                    .setMaxPricePerMile(queryRandom.nextInt(250, 401) / 100.0)
                    .setMinRating(queryRandom.nextInt(10, 31) / 10.0)
                    .setMinHoursLeft(queryRandom.nextInt(0, 6));
        }
    }

    private static Pickup toPickup(Position position) {
        return Pickup.newBuilder()
                .setLat(position.getRoundedLat())
                .setLon(position.getRoundedLon())
                .build();
    }
}
