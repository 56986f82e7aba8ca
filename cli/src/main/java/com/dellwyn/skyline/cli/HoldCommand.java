package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.cli.output.Terminal;
import com.dellwyn.skyline.client.SkylineClient;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "hold", description = "Book a truck, which then is in no answer, or extend or confirm its hold.")
final class HoldCommand extends ClientCommand {
    private static final Set<Status.Code> REVERSIBLE_REFUSALS =
            Set.of(Status.Code.ALREADY_EXISTS, Status.Code.NOT_FOUND, Status.Code.FAILED_PRECONDITION);

    @Parameters(paramLabel = "TRUCK_ID", description = "The truck to hold.")
    String truckId = "";

    @Option(
            names = "--hold-id",
            paramLabel = "ID",
            description = "The hold to extend or confirm. A refusal ends this id. Default: a new random id.")
    @Nullable
    String givenHoldId;

    @Option(
            names = "--ttl",
            paramLabel = "SECONDS",
            converter = Seconds.class,
            description = "End the hold after this time. Default: it lasts until its release.")
    @Nullable
    Duration ttl;

    @Option(
            names = "--max-price-per-mile",
            paramLabel = "DOLLARS",
            description = "Refuse a truck with a higher price per mile.")
    @Nullable
    Double maxPricePerMile;

    @Option(names = "--json", description = "Print the response and the hold_id as JSON.")
    boolean printsJson;

    @Override
    void runWithClient(SkylineClient client, PrintWriter out) {
        String holdId = givenHoldId == null ? UUID.randomUUID().toString() : givenHoldId;
        HoldRequest.Builder request =
                HoldRequest.newBuilder().setTruckId(truckId).setHoldId(holdId);
        if (ttl != null) {
            request.setTtlSeconds(ttl.toMillis() / 1e3);
        }
        if (maxPricePerMile != null) {
            request.setMaxPricePerMile(maxPricePerMile);
        }
        HoldResponse response = holdTruck(client, request.build());
        out.println(
                printsJson
                        ? formatJson(response, holdId)
                        : "Truck %s is held with the hold id %s."
                                .formatted(Terminal.escapeText(truckId), Terminal.escapeText(holdId)));
    }

    /** An earlier command with the given id may have had an unknown outcome, and its request could still begin the hold. */
    private HoldResponse holdTruck(SkylineClient client, HoldRequest request) {
        try {
            return client.holdTruck(request);
        } catch (StatusRuntimeException e) {
            if (givenHoldId != null
                    && REVERSIBLE_REFUSALS.contains(e.getStatus().getCode())) {
                releaseRefusedId(client, givenHoldId, e);
            }
            throw e;
        }
    }

    /** A release that fails could still arrive, and end the hold of a later command with {@code holdId}. */
    private void releaseRefusedId(SkylineClient client, String holdId, StatusRuntimeException refusal) {
        try {
            client.releaseHold(ReleaseRequest.newBuilder()
                    .setTruckId(truckId)
                    .setHoldId(holdId)
                    .build());
        } catch (StatusRuntimeException e) {
            throw Status.UNKNOWN
                    .withDescription("hold_id \"%s\" may hold the truck, so release it and draw a new one: %s"
                            .formatted(holdId, refusal.getMessage()))
                    .withCause(e)
                    .asRuntimeException();
        }
    }

    static String formatJson(HoldResponse response, String holdId) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("truck_id", response.getTruckId())
                .put("hold_id", holdId)
                .put("partition", response.getPartition())
                .put("sequence", response.getSequence())
                .toString();
    }
}
