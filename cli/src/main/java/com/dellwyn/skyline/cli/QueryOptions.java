package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.SkylineRequest;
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

    @Option(names = "--json", description = "Print JSON, in the form of the HTTP and WebSocket API.")
    boolean json;

    @Option(names = "--details", description = "Add each truck's record and distance to the JSON.")
    boolean details;

    @Mixin
    WindowOptions window = new WindowOptions();

    /** Returns the request for the whole answer. */
    SkylineRequest.Builder createRequest() {
        return pickup.createRequest().setThreshold(threshold).setIncludeDetails(details);
    }
}
