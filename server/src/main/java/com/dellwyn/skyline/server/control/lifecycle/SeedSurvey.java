package com.dellwyn.skyline.server.control.lifecycle;

import com.dellwyn.skyline.server.control.view.ClusterMismatchException;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.proto.HandshakeGrpc;
import com.dellwyn.skyline.server.proto.IdentityRequest;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/**
 * Compares a cluster id with those of the other seeds. Peer calls already keep two clusters of one name apart. This
 * keeps a new node from joining the wrong one, and ends a node that was started on the wrong directory. Its calls block.
 */
public final class SeedSurvey {
    private static final long CALL_TIMEOUT_MS = 1500;
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final NodeRuntime runtime;
    private final List<Integer> otherSeedIds;
    private final IntFunction<String> clusterIdReader;

    /** {@code clusterIdReader} returns the cluster id of a node, or empty if it has none or does not answer. */
    SeedSurvey(List<Integer> otherSeedIds, IntFunction<String> clusterIdReader, NodeRuntime runtime) {
        this.runtime = runtime;
        this.otherSeedIds = otherSeedIds;
        this.clusterIdReader = clusterIdReader;
    }

    public static SeedSurvey create(ControlOptions options, PeerChannels channels, NodeRuntime runtime) {
        return new SeedSurvey(
                options.seedIds().stream()
                        .filter(id -> id != options.getNodeId())
                        .toList(),
                nodeId -> fetchClusterId(channels, nodeId, runtime),
                runtime);
    }

    /** Returns why a node without a cluster must not join {@code clusterId} now, or empty if it may. */
    public Optional<String> findJoinRefusal(String clusterId) {
        Map<Integer, String> clusterIds = readClusterIds();
        int agreeingCount = Collections.frequency(clusterIds.values(), clusterId);
        return agreeingCount == clusterIds.size() || isMajority(agreeingCount)
                ? Optional.empty()
                : Optional.of(
                        "This node does not join cluster id %s, because its seeds have the cluster ids %s. Stop the nodes whose data_dir is from another cluster"
                                .formatted(clusterId, clusterIds));
    }

    /** Throws {@link ClusterMismatchException} if most of the other seeds have one id that is not {@code clusterId}. */
    void verifyClusterId(String clusterId) {
        Map<Integer, String> clusterIds = readClusterIds();
        for (String otherId : clusterIds.values()) {
            if (!otherId.equals(clusterId) && isMajority(Collections.frequency(clusterIds.values(), otherId))) {
                throw new ClusterMismatchException(
                        "data_dir belongs to cluster id %s, but the seeds have the cluster ids %s. Keep data_dir, which may hold the only copy of its cluster's trucks. If init was run on seeds that had lost their disks, back up their new cluster, stop them, move their directories aside, and start this node before them. If theirs is the intended cluster, give this node another data_dir"
                                .formatted(clusterId, clusterIds));
            }
        }
    }

    /** Verifies {@code clusterId} in the background, at least once and until {@code isDone}, and reports to {@code failure}. */
    public void startVerifying(String clusterId, BooleanSupplier isDone, CompletableFuture<?> failure) {
        runtime.startVirtualThread(() -> {
            try {
                do {
                    verifyClusterId(clusterId);
                    runtime.sleepFor(RETRY_INTERVAL);
                } while (!isDone.getAsBoolean());
            } catch (InterruptedException | RuntimeException e) {
                failure.completeExceptionally(e);
            }
        });
    }

    private boolean isMajority(int seedCount) {
        return 2 * seedCount > otherSeedIds.size();
    }

    private Map<Integer, String> readClusterIds() {
        Map<Integer, String> clusterIds = new TreeMap<>();
        otherSeedIds.forEach(nodeId -> clusterIds.put(nodeId, clusterIdReader.apply(nodeId)));
        clusterIds.values().removeIf(String::isEmpty);
        return clusterIds;
    }

    private static String fetchClusterId(PeerChannels channels, int nodeId, NodeRuntime runtime) {
        try {
            return HandshakeGrpc.newBlockingStub(channels.getChannel(nodeId, PeerChannels.Lane.REQUESTS))
                    .withDeadline(runtime.createDeadline(Duration.ofMillis(CALL_TIMEOUT_MS)))
                    .getIdentity(IdentityRequest.getDefaultInstance())
                    .getClusterId();
        } catch (StatusRuntimeException e) {
            return "";
        }
    }
}
