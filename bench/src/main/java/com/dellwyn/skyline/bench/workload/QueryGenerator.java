package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Generates the standing queries, an endless stream of their pickup moves, and further queries. Not thread-safe. */
public final class QueryGenerator {
    private static final double METRO_SHARE = 0.9;
    private static final int DETAILS_INTERVAL = 50;
    /** 1,000 of 30,000 pickups are at the port, and as many at the yard. */
    private static final int SITE_INTERVAL = 30;

    private static final double DOCK_RADIUS_METERS = 50;

    /** A move of the standing query with index {@code queryIndex}. */
    public record IndexedMove(int queryIndex, Move move) {}

    private final Workload workload;
    private final Geography geography;
    private final SplittableRandom queryRandom;
    private final SplittableRandom moveRandom;
    private final List<Subscribe> queries = new ArrayList<>();
    private final Position[] pickups;
    private int createdCount;

    public QueryGenerator(Workload workload) {
        this.workload = workload;
        geography = new Geography(workload.seed());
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
        if (workload.hasVariant(Variant.LIMITS)) {
            drawLimits(query);
        }
        return query.build();
    }

    /** Moves a random query: 90% under 2 km, 9% up to 50 km, 1% anywhere. Pickups of a site stay at that site. */
    public IndexedMove createNextMove() {
        int index = moveRandom.nextInt(pickups.length);
        double draw = moveRandom.nextDouble();
        double meters = draw < 0.9 ? moveRandom.nextDouble(2_000) : moveRandom.nextDouble(2_000, 50_000);
        if (workload.hasVariant(Variant.DOCK)) {
            pickups[index] = geography.getPort().drawWithin(DOCK_RADIUS_METERS, moveRandom);
        } else if (draw >= 0.99 || isAtPort(index) || isAtYard(index)) {
            pickups[index] = drawPickup(index, moveRandom);
        } else {
            pickups[index] = pickups[index].moveBy(meters, moveRandom.nextDouble(2 * Math.PI));
        }
        Move.Builder move = Move.newBuilder().setQueryId(queries.get(index).getQueryId());
        return new IndexedMove(index, move.setPickup(toPickup(pickups[index])).build());
    }

    private Position drawPickup(int index, SplittableRandom random) {
        if (workload.hasVariant(Variant.DOCK)) {
            return geography.getPort();
        }
        if (isAtPort(index) || isAtYard(index)) {
            Position site = isAtPort(index) ? geography.getPort() : geography.getYard();
            return site.drawWithin(Geography.PORT_RADIUS_METERS, random);
        }
        return random.nextDouble() < METRO_SHARE
                ? geography.drawMetroPosition(random)
                : Geography.drawUniformPosition(random);
    }

    private boolean isAtPort(int index) {
        return workload.kind() == WorkloadKind.HOTSPOT && index % SITE_INTERVAL == 0;
    }

    private boolean isAtYard(int index) {
        return workload.hasVariant(Variant.YARD) && index % SITE_INTERVAL == 10;
    }

    private double drawThreshold() {
        boolean hasMinimum = workload.hasVariant(Variant.THRESHOLD_MIN);
        if (workload.hasVariant(Variant.THRESHOLD_MAX) && (!hasMinimum || queryRandom.nextBoolean())) {
            return 1;
        }
        return hasMinimum ? 1e-6 : queryRandom.nextInt(5, 91) / 100.0;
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
                .setLat(Position.roundDegrees(position.lat()))
                .setLon(Position.roundDegrees(position.lon()))
                .build();
    }
}
