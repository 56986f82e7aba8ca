package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.cli.output.AnswerTable;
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

    @Option(names = "--json", description = "Print JSON, in the form of the HTTP and WebSocket API.")
    boolean json;

    @Option(names = "--details", description = "Add each truck's record and distance to the JSON.")
    boolean details;

    @Option(
            names = "--sort",
            paramLabel = "KEY",
            description = "The order: distance (default), probability, price, rating or hours.")
    AnswerTable.@Nullable Order order;

    @Option(names = "--rows", paramLabel = "COUNT", description = "The most trucks to print, also in JSON.")
    @Nullable
    Integer rowLimit;

    AnswerTable.Order getOrder() {
        return order == null ? AnswerTable.Order.DISTANCE : order;
    }

    boolean isRanked() {
        return order != null || rowLimit != null;
    }

    int getRowLimit(int defaultLimit) {
        if (rowLimit != null && rowLimit < 1) {
            throw new IllegalArgumentException("--rows is " + rowLimit + "; expected at least 1");
        }
        return rowLimit == null ? defaultLimit : rowLimit;
    }

    SkylineRequest toRequest() {
        return pickup.createRequest()
                .setThreshold(threshold)
                .setIncludeDetails(details || !json || isRanked())
                .build();
    }
}
