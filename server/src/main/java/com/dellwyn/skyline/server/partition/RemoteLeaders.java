package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.partition.handoff.RemotePartitions;
import com.dellwyn.skyline.server.partition.routing.Leaders;
import com.dellwyn.skyline.server.partition.routing.Tasks;
import com.dellwyn.skyline.server.proto.partition.Claims;
import com.dellwyn.skyline.server.proto.partition.ClaimsRequest;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.ConfirmRequest;
import com.dellwyn.skyline.server.proto.partition.ConfirmResponse;
import com.dellwyn.skyline.server.proto.partition.StepRequest;

/** Reaches other partitions through their leaders' peer service. */
final class RemoteLeaders implements RemotePartitions {
    private final Leaders leaders;

    RemoteLeaders(Leaders leaders) {
        this.leaders = leaders;
    }

    @Override
    public void requireQuorum(int partition) {
        ConfirmRequest request =
                ConfirmRequest.newBuilder().addPartitions(partition).build();
        leaders.callLeader(partition, stub -> {
            ConfirmResponse response = stub.confirmSequences(request);
            if (!response.containsSequences(partition)) {
                throw Tasks.createUnavailable("partition " + partition + " confirmed no sequence");
            }
            return response;
        });
    }

    @Override
    public long commitStep(int partition, Command.Builder step) {
        StepRequest request = StepRequest.newBuilder()
                .setPartition(partition)
                .setCommand(step)
                .build();
        return leaders.callLeader(partition, stub -> stub.commitStep(request))
                .response()
                .getSequence();
    }

    Claims readClaims(ClaimsRequest request) {
        return leaders.callLeader(request.getPartition(), stub -> stub.readClaims(request))
                .response();
    }
}
