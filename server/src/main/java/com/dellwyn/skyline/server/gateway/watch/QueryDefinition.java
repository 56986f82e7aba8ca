package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.ExplainRequest;
import com.dellwyn.skyline.api.MessageFields;
import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.model.NearbyTrucks;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.model.Quantity;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ZoneKey;

/** A validated query. The factories throw INVALID_ARGUMENT. Its {@code spec} has the selector only if that is private. */
record QueryDefinition(
        QuerySpec spec, TruckSelector selector, String selectorId, String zoneSelector, FacePoint pickup) {
    private static final double MIN_THRESHOLD = 1e-6;

    /** Exceeds half of the Earth's circumference. */
    private static final double MAX_DISTANCE_MILES = 100_000;

    private QueryDefinition(QuerySpec.Builder spec, TruckSelector selector) {
        this(
                spec.build(),
                selector,
                ZoneKeys.abbreviateSelector(selector.getText()),
                selector.getText(),
                FacePoint.fromE7(spec.getLatE7(), spec.getLonE7()));
    }

    static QueryDefinition parse(Subscribe request) {
        QuerySpec.Builder spec = QuerySpec.newBuilder().setIncludeDetails(request.getIncludeDetails());
        setPickup(spec, request.getPickup());
        requirePresent(request.hasThreshold(), "threshold", "[1E-6, 1]");
        return new QueryDefinition(spec, TruckSelector.ALL)
                .applyMove(MessageFields.copyCommonFields(request, Move.newBuilder())
                        .build());
    }

    /** Without a threshold in {@code request}, the definition has a threshold of 0. */
    static QueryDefinition parse(ExplainRequest request) {
        QuerySpec.Builder spec = QuerySpec.newBuilder();
        setPickup(spec, request.getPickup());
        return new QueryDefinition(spec, TruckSelector.ALL)
                .applyMove(MessageFields.copyCommonFields(request, Move.newBuilder())
                        .build());
    }

    QueryDefinition applyMove(Move move) {
        QuerySpec.Builder moved = spec.toBuilder();
        if (move.hasPickup()) {
            setPickup(moved, move.getPickup());
        }
        if (move.hasThreshold()) {
            moved.setThreshold(Quantity.requireInRange("threshold", move.getThreshold(), MIN_THRESHOLD, 1));
        }
        if (move.getClearLimits()) {
            moved.clearMaxDistanceMiles().clearMaxPrice().clearMinRating().clearMinHours();
        }
        setLimits(moved, move);
        WindowParser.applyMove(moved, move);
        TruckSelector movedSelector = SelectorParser.applyMove(selector, move);
        return movedSelector.equals(selector)
                ? new QueryDefinition(
                        moved.build(),
                        selector,
                        selectorId,
                        zoneSelector,
                        FacePoint.fromE7(moved.getLatE7(), moved.getLonE7()))
                : new QueryDefinition(moved.clearSelector(), movedSelector);
    }

    /** See {@link SelectorQuota}. {@code equalSelector} replaces the selector. */
    QueryDefinition withMethod(TruckSelector equalSelector, String newZoneSelector) {
        boolean isPrivate = newZoneSelector.equals(NearbyTrucks.SELECTOR);
        return new QueryDefinition(
                spec.toBuilder()
                        .setSelector(isPrivate ? equalSelector.getText() : "")
                        .build(),
                equalSelector,
                selectorId,
                newZoneSelector,
                pickup);
    }

    boolean isPrivate() {
        return !spec.getSelector().isEmpty();
    }

    /** Returns the selector in the key of the query's zone. */
    String getZoneSelector() {
        return zoneSelector;
    }

    boolean isAnsweredBy(ZoneKey zone) {
        return zone.getSelector().equals(getZoneSelector())
                && ZoneKeys.getTile(zone).contains(pickup);
    }

    private static void setLimits(QuerySpec.Builder spec, Move move) {
        if (move.hasMaxDistanceMiles()) {
            spec.setMaxDistanceMiles(
                    Quantity.requireInRange("max_distance_miles", move.getMaxDistanceMiles(), 0, MAX_DISTANCE_MILES));
        }
        if (move.hasMaxPricePerMile()) {
            spec.setMaxPrice(Quantity.PRICE.toStoredMaximum("max_price_per_mile", move.getMaxPricePerMile()));
        }
        if (move.hasMinRating()) {
            spec.setMinRating(Quantity.RATING.toStoredMinimum("min_rating", move.getMinRating()));
        }
        if (move.hasMinHoursLeft()) {
            spec.setMinHours(Quantity.HOURS.toStoredMinimum("min_hours_left", move.getMinHoursLeft()));
        }
    }

    private static void setPickup(QuerySpec.Builder spec, Pickup pickup) {
        requirePresent(pickup.hasLat(), "pickup.lat", "[-90, 90]");
        requirePresent(pickup.hasLon(), "pickup.lon", "[-180, 180]");
        spec.setLatE7(Quantity.LATITUDE.toStored("pickup.lat", pickup.getLat()));
        spec.setLonE7(Quantity.LONGITUDE.toStored("pickup.lon", pickup.getLon()));
    }

    private static void requirePresent(boolean isPresent, String field, String range) {
        if (!isPresent) {
            throw Statuses.createInvalidArgument("%s is missing, but must be a number in %s".formatted(field, range));
        }
    }
}
