package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.server.control.lifecycle.ClusterInitializer;
import com.dellwyn.skyline.server.control.lifecycle.ClusterRecoverer;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.dellwyn.skyline.server.transport.PeerChannels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** The machine from which the operator runs commands on the peer ports. Machine N has the address of node N. */
final class OperatorHost {
    private static final int MACHINE_ID = 250;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private int commandCount;

    /** A running command. {@code result} has its error message, which is empty after a success. */
    record Command(SimulatedProcess process, CompletableFuture<String> result, List<String> output) {}

    OperatorHost(Simulation simulation, SimulatedNetwork network) {
        this.simulation = simulation;
        this.network = network;
    }

    /** Starts {@code skyline init} with {@code options}, without a timeout. */
    Command startInit(ControlOptions options) {
        return startCommand(
                List.of(),
                (channels, process) -> new ClusterInitializer(
                        options.seedIds(), options.getFounderIds(), channels, process)::advanceInitialization);
    }

    /** Starts {@code skyline recover} with {@code options}, without a timeout. */
    Command startRecovery(ControlOptions options, List<Integer> nodeIds, boolean isDryRun) {
        List<String> output = new ArrayList<>();
        Map<Integer, String> addresses = new TreeMap<>(options.configuredAddresses());
        return startCommand(output, (machines, process) -> {
            PeerChannels channels = (nodeId, lane) -> machines.getChannel(
                    ClusterSettings.findMachineId(Optional.ofNullable(addresses.get(nodeId))), lane);
            ClusterRecoverer recoverer =
                    new ClusterRecoverer(new TreeSet<>(nodeIds), addresses, channels, process, output::add);
            return () -> recoverer.advanceRecovery(isDryRun);
        });
    }

    private Command startCommand(
            List<String> output, BiFunction<PeerChannels, SimulatedProcess, Supplier<Optional<String>>> factory) {
        SimulatedProcess process = new SimulatedProcess(simulation, MACHINE_ID + commandCount++);
        Supplier<Optional<String>> attempt = factory.apply(network.createChannels(process), process);
        CompletableFuture<String> result = new CompletableFuture<>();
        process.startVirtualThread(() -> {
            try {
                String loggedReason = "";
                for (Optional<String> reason = attempt.get(); reason.isPresent(); reason = attempt.get()) {
                    if (!reason.get().equals(loggedReason)) {
                        loggedReason = reason.get();
                        simulation.log("operator: %s", loggedReason);
                    }
                    process.sleepFor(RETRY_INTERVAL);
                }
                result.complete("");
            } catch (IllegalStateException | InterruptedException e) {
                result.complete(String.valueOf(e.getMessage()));
            }
        });
        return new Command(process, result, output);
    }
}
