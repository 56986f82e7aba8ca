package com.dellwyn.skyline.server.simulation.zone;

import com.dellwyn.skyline.server.candidate.CandidateRole;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.coordinator.CoordinatorRole;
import com.dellwyn.skyline.server.coordinator.ZoneServices;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One process with the real coordinator and candidate roles. */
final class ZoneNode {
    final SimulatedProcess process;
    final CandidateRole candidates;
    final CoordinatorRole coordinator;
    final MeterRegistry meters = new SimpleMeterRegistry();

    ZoneNode(SimulatedProcess process, SimulatedNetwork network, Supplier<ClusterView> views) {
        this.process = process;
        candidates = new CandidateRole(process, process.createScheduler("partitions"), meters);
        // A thread per task lets the two halves of a takeover run in either order.
        coordinator = new CoordinatorRole(
                new ZoneServices(
                        process.getNodeId(),
                        process,
                        network.createChannels(process),
                        views,
                        process::startVirtualThread,
                        process::startVirtualThread,
                        process::startVirtualThread,
                        () -> 0,
                        meters),
                Long.MAX_VALUE);
        network.startServer(
                process,
                Stream.concat(candidates.getServices().stream(), coordinator.getServices().stream())
                        .toList());
    }

    boolean isResponsive() {
        return process.isAlive() && !process.isPaused();
    }
}
