package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.cli.output.Terminal;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "release", description = "End a truck's hold.")
final class ReleaseCommand extends ClientCommand {
    @Parameters(paramLabel = "TRUCK_ID", description = "The held truck.")
    String truckId = "";

    @Option(
            names = "--hold-id",
            paramLabel = "ID",
            required = true,
            description = "The hold to end. Another one stays.")
    String holdId = "";

    @Option(names = "--json", description = "Print the response and the hold_id as JSON.")
    boolean printsJson;

    @Override
    void runWithClient(SkylineClient client, PrintWriter out) {
        HoldResponse response = client.releaseHold(ReleaseRequest.newBuilder()
                .setTruckId(truckId)
                .setHoldId(holdId)
                .build());
        out.println(
                printsJson
                        ? HoldCommand.formatJson(response, holdId)
                        : "Truck %s is not held with the hold id %s any more."
                                .formatted(Terminal.escapeText(truckId), Terminal.escapeText(holdId)));
    }
}
