package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.ExplainRequest;
import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.MessageFields;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.cli.output.AnswerTable;
import com.dellwyn.skyline.cli.output.Json;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "explain", description = "Why not this truck? Print its probability and the trucks that beat it.")
final class ExplainCommand extends ClientCommand {
    private static final List<String> FILTERS =
            List.of("equipment", "require_tags", "only_carriers", "exclude_carriers");

    /** With one of these or a filter the gateway reports a probability of 0, so the threshold is not a cause. */
    private static final List<String> INELIGIBLE_EXCLUSIONS = List.of("unavailable", "expired", "held");

    @Parameters(paramLabel = "TRUCK_ID", description = "The truck to explain.")
    String truckId = "";

    @Mixin
    PickupOptions pickup = new PickupOptions();

    @Option(
            names = "--threshold",
            paramLabel = "PROBABILITY",
            description = "Also say whether it is in the answer at this threshold.")
    @Nullable
    Double threshold;

    @Option(names = "--json", description = "Print JSON, in the form of the HTTP API.")
    boolean json;

    @Override
    void runWithClient(SkylineClient client, PrintWriter out) {
        ExplainRequest.Builder request = MessageFields.copyCommonFields(
                        pickup.createRequest().build(), ExplainRequest.newBuilder())
                .setTruckId(truckId);
        Optional.ofNullable(threshold).ifPresent(request::setThreshold);
        ExplainResponse response = client.explainTruck(request.build());
        if (json) {
            out.println(Json.formatMessage(response));
            return;
        }
        Member truck = toMember(response.getTruck(), response.getProbability(), response.getExpectedDistanceMiles());
        AnswerTable.formatMembers(List.of(truck), "PROBABILITY").forEach(out::println);
        out.println();
        List<String> causes = new ArrayList<>(response.getExclusionsList());
        boolean isFiltered = !Collections.disjoint(causes, FILTERS);
        if (isFiltered || !Collections.disjoint(causes, INELIGIBLE_EXCLUSIONS)) {
            causes.remove("threshold");
        }
        if (!causes.isEmpty()) {
            out.println("It is not in the answer, because of: " + String.join(", ", causes) + ".");
        } else if (response.getInAnswer()) {
            out.println("It is in the answer.");
        }
        String stale = AnswerTable.formatStale(response.getStale());
        if (isFiltered) {
            String reason = causes.contains("equipment") ? "it has other equipment" : "a filter excludes it";
            out.println("It is not compared with the trucks of this query, because " + reason + stale + ".");
            return;
        }
        boolean hasList = request.hasRequireTags() || request.hasOnlyCarriers() || request.hasExcludeCarriers();
        // The zone of such a query may have no trucks beyond the radius.
        boolean omitsDistantRivals = request.hasMaxDistanceMiles()
                && (hasList || !request.getEquipment().isEmpty());
        if (response.getRivalsCount() == 0) {
            String subject = hasList
                    ? "No truck that matches the filters"
                    : request.getEquipment().isEmpty() ? "No truck" : "No truck with this equipment";
            out.println(subject + " beats it" + (omitsDistantRivals ? " from within the radius" : "") + stale + ".");
            return;
        }
        out.println("Trucks that beat it, the most likely first" + stale + ":");
        List<Member> rivals = response.getRivalsList().stream()
                .map(rival ->
                        toMember(rival.getTruck(), rival.getDominanceProbability(), rival.getExpectedDistanceMiles()))
                .toList();
        AnswerTable.formatMembers(rivals, "P(BEATS IT)").forEach(out::println);
        out.printf(
                "%,d of %,d shown. Trucks that another rival beats with certainty%s change no probability, and may not be counted.%n",
                rivals.size(), response.getRivalCount(), omitsDistantRivals ? ", or beyond the radius," : "");
    }

    private static Member toMember(Truck truck, double probability, double distanceMiles) {
        return Member.newBuilder()
                .setTruckId(truck.getTruckId())
                .setTruck(truck)
                .setProbability(probability)
                .setExpectedDistanceMiles(distanceMiles)
                .build();
    }
}
