package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.client.SkylineClient;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that queries and explanations share. */
final class PickupOptions {
    @Option(names = "--lat", required = true, paramLabel = "DEGREES", description = "The pickup's latitude.")
    double lat;

    @Option(names = "--lon", required = true, paramLabel = "DEGREES", description = "The pickup's longitude.")
    double lon;

    @Mixin
    FilterOptions filters = new FilterOptions();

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

    @Option(
            names = "--min-cut",
            paramLabel = "SEQUENCE",
            split = ",",
            description = "The lowest cut to accept: one sequence per partition.")
    List<Long> minCut = List.of();

    SkylineRequest.Builder createRequest() {
        SkylineRequest.Builder request = SkylineRequest.newBuilder()
                .setPickup(SkylineClient.createPickup(lat, lon))
                .addAllMinCut(minCut);
        filters.setFilters(request);
        Optional.ofNullable(maxDistanceMiles).ifPresent(request::setMaxDistanceMiles);
        Optional.ofNullable(maxPricePerMile).ifPresent(request::setMaxPricePerMile);
        Optional.ofNullable(minRating).ifPresent(request::setMinRating);
        Optional.ofNullable(minHoursLeft).ifPresent(request::setMinHoursLeft);
        return request;
    }
}
