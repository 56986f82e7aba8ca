package com.dellwyn.skyline.server.simulation.zone;

import com.dellwyn.skyline.server.backlog.BacklogReporter;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.coordinator.CoordinatorRole;
import com.dellwyn.skyline.server.coordinator.ZoneServices;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.memory.HeapProbe;
import com.dellwyn.skyline.server.partition.candidate.CandidateRole;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.google.common.collect.Streams;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.cumulative.CumulativeCounter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One process with the real coordinator and candidate roles. */
final class ZoneNode {
    final SimulatedProcess process;
    final HeapLedger engineLedger;
    final CandidateRole candidates;
    final CoordinatorRole coordinator;
    final MeterRegistry meters = new DelayingRegistry();

    /** The virtual time that a zone takes for each cut. */
    Duration cutDuration = Duration.ZERO;

    /** Is added once to {@link #cutDuration}. */
    Duration nextCutDelay = Duration.ZERO;

    /** The cuts that all zones of this node have evaluated. */
    int cutCount;

    boolean hasUnreachablePeer;

    /** The heap usage that the node reports beside its zones. */
    long partitionBytes;

    ZoneNode(SimulatedProcess process, SimulatedNetwork network, Supplier<ClusterView> views) {
        this.process = process;
        engineLedger = new HeapLedger(process.getMaxHeapBytes());
        candidates = new CandidateRole(process, process.createScheduler("partitions"), engineLedger, meters);
        coordinator = new CoordinatorRole(new ZoneServices(
                process.getNodeId(),
                process,
                network.createChannels(process),
                views,
                process::startVirtualThread,
                process::startVirtualThread,
                process::startVirtualThread,
                new HeapLedger(process.getMaxHeapBytes(), () -> partitionBytes, HeapProbe.NONE),
                meters,
                process.getCoreCount()));
        BacklogReporter reporter = new BacklogReporter(
                process.getNodeId(),
                process,
                views,
                _ -> hasUnreachablePeer,
                coordinator::measureBacklogs,
                candidates::measureBacklogs);
        network.startServer(
                process,
                Streams.concat(
                                candidates.getServices().stream(),
                                coordinator.getServices().stream(),
                                Stream.of(reporter))
                        .toList());
    }

    boolean isResponsive() {
        return process.isAlive() && !process.isPaused();
    }

    /** A zone increments the counter of its events once per cut, between the evaluation and the publication. */
    private final class DelayingRegistry extends SimpleMeterRegistry {
        @Override
        protected Counter newCounter(Meter.Id id) {
            if (!id.getName().equals("skyline.zone.events")) {
                return super.newCounter(id);
            }
            return new CumulativeCounter(id) {
                @Override
                public void increment(double amount) {
                    super.increment(amount);
                    cutCount++;
                    Duration duration = cutDuration.plus(nextCutDelay);
                    nextCutDelay = Duration.ZERO;
                    if (duration.isPositive()) {
                        process.startTimer(duration).join();
                    }
                }
            };
        }
    }
}
