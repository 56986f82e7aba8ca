package com.dellwyn.skyline.bench;

import com.dellwyn.skyline.bench.transport.Endpoints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name the cluster of a run, or describe the one to start. */
final class TargetOptions {
    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            description = "The gateways of a running cluster, in which the run overwrites trucks T0, T1 and so on."
                    + " The token must allow writes. Default: start a local cluster.")
    List<String> urls = List.of();

    @Mixin
    CredentialOptions credentials = new CredentialOptions();

    @Option(names = "--nodes", paramLabel = "N", description = "Nodes of the local cluster. Default: 3.")
    int nodeCount = 3;

    @Option(names = "--partitions", paramLabel = "N", description = "Partitions of the local cluster. Default: 40.")
    int partitionCount = 40;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "Where the local cluster's data and logs are kept. Default: a temporary directory.")
    @Nullable
    Path dataDirectory;

    /** Returns null if the run uses a running cluster. */
    @Nullable
    OwnedCluster createCluster() throws IOException {
        return urls.isEmpty() ? new OwnedCluster(dataDirectory, nodeCount, partitionCount, 0) : null;
    }

    Endpoints createEndpoints(List<String> gatewayUrls) {
        return new Endpoints(gatewayUrls, credentials.getCaCertificate(gatewayUrls), credentials.readToken());
    }
}
