package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.client.SkylineClient;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that queries and explanations share. */
final class PickupOptions {
    @Option(names = "--lat", required = true, paramLabel = "DEGREES", description = "The pickup's latitude.")
    double lat;

    @Option(names = "--lon", required = true, paramLabel = "DEGREES", description = "The pickup's longitude.")
    double lon;

    @Option(names = "--equipment", paramLabel = "NAME", description = "Compare only trucks with this equipment.")
    @Nullable
    String equipment;

    @Option(
            names = "--min-cut",
            paramLabel = "SEQUENCE",
            split = ",",
            description = "The lowest cut to accept: one sequence per partition.")
    List<Long> minCut = List.of();

    Pickup toPickup() {
        return SkylineClient.createPickup(lat, lon);
    }
}
