package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.cli.output.AnswerTable;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code query} and {@code watch}. */
final class QueryOptions {
    @Mixin
    PickupOptions pickup = new PickupOptions();

    @Option(
            names = "--threshold",
            required = true,
            paramLabel = "PROBABILITY",
            description = "The lowest probability to list, from 1e-6 to 1.")
    double threshold;

    @Option(names = "--max-distance-miles", paramLabel = "MILES", description = "Count only fixes within this radius.")
    @Nullable
    Double maxDistanceMiles;

    @Option(names = "--max-price-per-mile", paramLabel = "DOLLARS", description = "The highest price to list.")
    @Nullable
    Double maxPricePerMile;

    @Option(names = "--min-rating", paramLabel = "RATING", description = "The lowest rating to list.")
    @Nullable
    Double minRating;

    @Option(names = "--min-hours-left", paramLabel = "HOURS", description = "The fewest hours left to list.")
    @Nullable
    Double minHoursLeft;

    @Option(names = "--json", description = "Print JSON, in the form of the HTTP and WebSocket API.")
    boolean json;

    @Option(names = "--details", description = "Add each truck's record and distance to the JSON.")
    boolean details;

    @Option(
            names = "--sort",
            paramLabel = "KEY",
            description = "The table's order: distance (default), probability, price, rating or hours.")
    AnswerTable.Order order = AnswerTable.Order.DISTANCE;

    @Option(names = "--rows", paramLabel = "COUNT", description = "The most rows in the table.")
    @Nullable
    Integer rowLimit;

    int getRowLimit(int defaultLimit) {
        if (rowLimit != null && rowLimit < 1) {
            throw new IllegalArgumentException("--rows is " + rowLimit + "; expected at least 1");
        }
        return rowLimit == null ? defaultLimit : rowLimit;
    }

    SkylineRequest toRequest() {
        SkylineRequest.Builder request = SkylineRequest.newBuilder()
                .setPickup(pickup.toPickup())
                .setThreshold(threshold)
                .addAllMinCut(pickup.minCut)
                .setIncludeDetails(details || !json);
        Optional.ofNullable(pickup.equipment).ifPresent(request::setEquipment);
        Optional.ofNullable(maxDistanceMiles).ifPresent(request::setMaxDistanceMiles);
        Optional.ofNullable(maxPricePerMile).ifPresent(request::setMaxPricePerMile);
        Optional.ofNullable(minRating).ifPresent(request::setMinRating);
        Optional.ofNullable(minHoursLeft).ifPresent(request::setMinHoursLeft);
        return request.build();
    }
}
