package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.ExplainRequest;
import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.cli.output.AnswerTable;
import com.dellwyn.skyline.cli.output.Json;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "explain", description = "Why not this truck? Print its probability and the trucks that beat it.")
final class ExplainCommand extends ClientCommand {
    @Parameters(paramLabel = "TRUCK_ID", description = "The truck to explain.")
    String truckId = "";

    @Mixin
    PickupOptions pickup = new PickupOptions();

    @Option(names = "--json", description = "Print JSON, in the form of the HTTP API.")
    boolean json;

    @Override
    void runWithClient(SkylineClient client, PrintWriter out) {
        ExplainRequest.Builder request = ExplainRequest.newBuilder()
                .setTruckId(truckId)
                .setPickup(pickup.toPickup())
                .addAllMinCut(pickup.minCut);
        Optional.ofNullable(pickup.equipment).ifPresent(request::setEquipment);
        ExplainResponse response = client.explainTruck(request.build());
        if (json) {
            out.println(Json.formatMessage(response));
            return;
        }
        Member truck = toMember(response.getTruck(), response.getProbability(), response.getExpectedDistanceMiles());
        AnswerTable.formatMembers(List.of(truck), "PROBABILITY").forEach(out::println);
        out.println();
        String stale = AnswerTable.formatStale(response.getStale());
        if (response.getRivalsCount() == 0) {
            out.println("No truck beats it" + stale + ".");
            return;
        }
        out.println("Trucks that beat it, the most likely first" + stale + ":");
        List<Member> rivals = response.getRivalsList().stream()
                .map(rival ->
                        toMember(rival.getTruck(), rival.getDominanceProbability(), rival.getExpectedDistanceMiles()))
                .toList();
        AnswerTable.formatMembers(rivals, "P(BEATS IT)").forEach(out::println);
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
