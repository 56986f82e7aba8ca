package com.dellwyn.skyline.connectors.kafka;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Runs one cluster, broker and worker for all tests of a class. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class DeploymentFixture {
    SkylineCluster cluster;
    KafkaDeployment kafka;

    abstract int getPartitionCount();

    /** Returns the checkout whose nodes and plugin start first. */
    Path getFirstProgramRoot() {
        return SkylineCluster.ROOT;
    }

    @BeforeAll
    void startProcesses(@TempDir Path directory) throws Exception {
        cluster = new SkylineCluster(directory, getPartitionCount());
        cluster.programRoot = getFirstProgramRoot();
        kafka = new KafkaDeployment(directory, cluster);
        kafka.broker.start();
        kafka.worker.start();
        cluster.startNodes();
        kafka.waitUntilWorkerIsReady();
    }

    @AfterAll
    void stopProcesses() throws Exception {
        kafka.close();
        cluster.stopNodes();
    }
}
