package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.api.DrainNodeRequest;
import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.api.GetTruckRequest;
import com.dellwyn.skyline.api.MessageFields;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.PackedRecords;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.server.router.SequenceConfirmer;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.common.primitives.Longs;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Sends updates, reads, one-shot queries and exports to random gateways without retries, and records the responses. */
final class RequestLoad {
    /** One request of updates. */
    record WriteCall(int gatewayId, int updateCount, long sentNs, long endNs, boolean isAcknowledged) {}

    /** A node keeps 8 exports open, and those of a dead gateway for 10 minutes. The last is for the end of the run. */
    private static final int MAX_EXPORT_COUNT = 7;

    final List<WriteCall> writeCalls = new ArrayList<>();

    private final ClientHost clients;
    private final Simulation simulation;
    private final History history;
    private final long[] acknowledgedCut;
    private int exportCount;

    RequestLoad(ClientHost clients) {
        this.clients = clients;
        simulation = clients.simulation;
        history = clients.history;
        acknowledgedCut = new long[history.getPartitionCount()];
    }

    long[] getAcknowledgedCut() {
        return acknowledgedCut.clone();
    }

    void sendRandomRequest() {
        double choice = simulation.getRandom().nextDouble();
        if (choice < 0.01 && exportCount < MAX_EXPORT_COUNT) {
            exportFleet();
        } else if (choice < 0.06) {
            sendOneShotQuery();
        } else if (choice < 0.14) {
            confirmSequences();
        } else if (choice < 0.35) {
            readTruck(clients.generator.drawTruckIndex());
        } else {
            writeUpdates(Stream.generate(clients.generator::drawUpdate)
                    .limit(simulation.getRandom().nextInt(1, 5))
                    .toList());
        }
    }

    void writeUpdates(List<Update> updates) {
        writeUpdates(clients.drawGatewayId(), updates, _ -> {});
    }

    /** {@code listener} gets the recorded result of each update. */
    void writeUpdates(int gatewayId, List<Update> updates, Consumer<History.Write> listener) {
        long sentNs = simulation.getTimeNs();
        UpdateRequest request =
                UpdateRequest.newBuilder().addAllUpdates(updates).build();
        clients.sendRequest(gatewayId, SkylineGrpc.getApplyUpdatesMethod(), request, (response, status) -> {
            UpdateResult failure = UpdateResult.newBuilder()
                    .setError(Error.newBuilder()
                            .setCode(
                                    status.getCode() == Status.Code.RESOURCE_EXHAUSTED
                                            ? "RESOURCE_EXHAUSTED"
                                            : "UNAVAILABLE"))
                    .build();
            List<UpdateResult> results =
                    response.map(UpdateResponse::getResultsList).orElse(Collections.nCopies(updates.size(), failure));
            for (int index = 0; index < updates.size(); index++) {
                var write = new History.Write(updates.get(index), sentNs, simulation.getTimeNs(), results.get(index));
                recordWrite(write);
                listener.accept(write);
            }
            writeCalls.add(new WriteCall(
                    gatewayId,
                    updates.size(),
                    sentNs,
                    simulation.getTimeNs(),
                    results.stream().noneMatch(UpdateResult::hasError)));
        });
    }

    void readTruck(int index) {
        long sentNs = simulation.getTimeNs();
        String truckId = FleetGenerator.formatTruckId(index);
        GetTruckRequest request =
                GetTruckRequest.newBuilder().setTruckId(truckId).build();
        clients.sendRequest(clients.drawGatewayId(), SkylineGrpc.getGetTruckMethod(), request, (response, status) -> {
            if (status.isOk() || status.getCode() == Status.Code.NOT_FOUND) {
                history.reads.add(new History.Read(truckId, sentNs, simulation.getTimeNs(), response.orElse(null)));
            }
        });
    }

    void exportFleet() {
        exportCount++;
        clients.sendRequest(
                clients.drawGatewayId(),
                SkylineGrpc.getExportFleetMethod(),
                ExportRequest.getDefaultInstance(),
                (response, _) -> response.ifPresent(page -> history.exports.add(new History.Export(
                        simulation.getTimeNs(),
                        clients.parseCut(page.getCutList()),
                        page.getTrucksList().stream()
                                .map(PackedRecords::packUpdate)
                                .toList()))));
    }

    void drainNode(int nodeId) {
        clients.sendRequest(
                clients.drawGatewayId(),
                SkylineGrpc.getDrainNodeMethod(),
                DrainNodeRequest.newBuilder().setNodeId(nodeId).build(),
                (_, status) -> simulation.log("the drain of node %d returns %s", nodeId, status.getCode()));
    }

    private void recordWrite(History.Write write) {
        history.writes.add(write);
        if (write.isAcknowledged()) {
            acknowledgedCut[write.partition()] = Math.max(acknowledgedCut[write.partition()], write.sequence());
        } else {
            clients.checkPromise(
                    Promise.API_RULES,
                    write.hasErrorCode("UNAVAILABLE") || write.hasErrorCode("RESOURCE_EXHAUSTED"),
                    "an update failed with %s",
                    write.error());
        }
    }

    /** A gateway marks a cut as fresh by these sequences, so they must cover every acknowledged update. */
    private void confirmSequences() {
        long[] startCut = getAcknowledgedCut();
        clients.cluster.runOnGateway(clients.drawGatewayId(), fleet -> {
            long[] sequences = fleet.confirmSequences().join();
            for (int partition = 0; partition < sequences.length; partition++) {
                clients.checkPromise(
                        Promise.NO_MIXING,
                        sequences[partition] == SequenceConfirmer.UNCONFIRMED
                                || sequences[partition] >= startCut[partition],
                        "partition %d confirmed sequence %d, after %d was acknowledged",
                        partition,
                        sequences[partition],
                        startCut[partition]);
            }
        });
    }

    private void sendOneShotQuery() {
        long[] startCut = getAcknowledgedCut();
        Subscribe query = clients.generator.drawQuery();
        boolean hasMinCut = simulation.drawBoolean(0.3);
        SkylineRequest request = MessageFields.copyCommonFields(query, SkylineRequest.newBuilder())
                .addAllMinCut(hasMinCut ? clients.formatCut(startCut) : List.of())
                .build();
        clients.sendRequest(
                clients.drawGatewayId(),
                SkylineGrpc.getQuerySkylineMethod(),
                request,
                (response, _) -> response.ifPresent(answer -> {
                    long[] cut = clients.parseCut(answer.getCutList());
                    clients.checkPromise(
                            hasMinCut ? Promise.MONOTONIC_CUTS : Promise.API_RULES,
                            Cuts.includesCut(cut, startCut) || (answer.getStale() && !hasMinCut),
                            "a one-shot answer has cut %s, after %s was acknowledged",
                            answer.getCutList(),
                            Longs.asList(startCut));
                    history.samples.add(new History.Sample(
                            "a one-shot query",
                            simulation.getTimeNs(),
                            query,
                            cut,
                            answer.getTrucksList(),
                            answer.getTotalCount()));
                }));
    }
}
