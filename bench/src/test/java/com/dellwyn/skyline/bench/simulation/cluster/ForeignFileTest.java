package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedDisk;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ForeignFileTest {
    @ParameterizedTest
    @ValueSource(strings = {".wal", ".snapshot"})
    void nodeRefusesOneFileOfAnotherCluster(String suffix) {
        Map<String, byte[]> foreignFiles = new TreeMap<>();
        SeedRunner.runSeed(
                1,
                simulation -> foreignFiles.putAll(
                        runCluster(simulation).getStoredFiles().files()));
        String name = foreignFiles.keySet().stream()
                .filter(key -> key.endsWith(suffix))
                .findFirst()
                .orElseThrow();

        assertThatThrownBy(() -> SeedRunner.runSeed(2, simulation -> {
                    SimulatedMachine machine = runCluster(simulation);
                    Map<String, byte[]> files =
                            new TreeMap<>(machine.getStoredFiles().files());
                    files.put(name, foreignFiles.get(name));
                    machine.restoreDisk(new SimulatedDisk.Image(files));
                    machine.start();
                    simulation.runFor(Duration.ofSeconds(1));
                }))
                .hasMessageContainingAll(Path.of(name).getFileName().toString(), "belongs to cluster id");
    }

    /** Returns the stopped machine of node 1, after enough updates for a snapshot. */
    private static SimulatedMachine runCluster(Simulation simulation) {
        OperatedCluster operator = new OperatedCluster(simulation, 3);
        operator.cluster.start();
        for (int round = 0; round < 2 * operator.cluster.settings.snapshotIntervalEntries(); round++) {
            operator.waitUntil("the acknowledgements", () -> operator.tryStoreFleet(1));
        }
        operator.killNodes(List.of(1));
        return operator.getMachine(1);
    }
}
