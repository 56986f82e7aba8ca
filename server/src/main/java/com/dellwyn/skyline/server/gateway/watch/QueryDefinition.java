package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.server.model.Equipment;
import com.dellwyn.skyline.server.model.Quantity;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.proto.QuerySpec;

/** A validated query. The factories throw INVALID_ARGUMENT. */
record QueryDefinition(QuerySpec spec, String equipment, FacePoint pickup) {
    private static final double MIN_THRESHOLD = 1e-6;

    /** Exceeds half of the Earth's circumference. */
    private static final double MAX_DISTANCE_MILES = 100_000;

    private QueryDefinition(QuerySpec.Builder spec, String equipment) {
        this(spec.build(), equipment, FacePoint.fromE7(spec.getLatE7(), spec.getLonE7()));
    }

    static QueryDefinition parse(Subscribe request) {
        QuerySpec.Builder spec = QuerySpec.newBuilder().setIncludeDetails(request.getIncludeDetails());
        setPickup(spec, request.getPickup());
        requirePresent(request.hasThreshold(), "threshold", "[1E-6, 1]");
        setThreshold(spec, request.getThreshold());
        if (request.hasMaxDistanceMiles()) {
            spec.setMaxDistanceMiles(Quantity.requireInRange(
                    "max_distance_miles", request.getMaxDistanceMiles(), 0, MAX_DISTANCE_MILES));
        }
        if (request.hasMaxPricePerMile()) {
            spec.setMaxPrice(Quantity.PRICE.toStored("max_price_per_mile", request.getMaxPricePerMile()));
        }
        spec.setMinRating(Quantity.RATING.toStored("min_rating", request.getMinRating()));
        spec.setMinHours(Quantity.HOURS.toStored("min_hours_left", request.getMinHoursLeft()));
        return new QueryDefinition(spec, Equipment.normalize(request.getEquipment()));
    }

    /** Returns a definition without a threshold, for evaluating one truck. */
    static QueryDefinition parse(Pickup pickup, String equipment) {
        QuerySpec.Builder spec = QuerySpec.newBuilder();
        setPickup(spec, pickup);
        return new QueryDefinition(spec, Equipment.normalize(equipment));
    }

    QueryDefinition applyMove(Move move) {
        QuerySpec.Builder moved = spec.toBuilder();
        setPickup(moved, move.getPickup());
        if (move.hasThreshold()) {
            setThreshold(moved, move.getThreshold());
        }
        return new QueryDefinition(moved, equipment);
    }

    private static void setPickup(QuerySpec.Builder spec, Pickup pickup) {
        requirePresent(pickup.hasLat(), "pickup.lat", "[-90, 90]");
        requirePresent(pickup.hasLon(), "pickup.lon", "[-180, 180]");
        spec.setLatE7(Quantity.LATITUDE.toStored("pickup.lat", pickup.getLat()));
        spec.setLonE7(Quantity.LONGITUDE.toStored("pickup.lon", pickup.getLon()));
    }

    private static void setThreshold(QuerySpec.Builder spec, double threshold) {
        spec.setThreshold(Quantity.requireInRange("threshold", threshold, MIN_THRESHOLD, 1));
    }

    private static void requirePresent(boolean isPresent, String field, String range) {
        if (!isPresent) {
            throw Statuses.createInvalidArgument("%s is missing, but must be a number in %s".formatted(field, range));
        }
    }
}
