package com.dellwyn.skyline.server.control.view;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ReplicaReport;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a control voter follow another to a new address while there is no leader, whose election may need that node.
 *
 * <p>Invariant: two processes with one node id never both vote in a group. The new process is followed only while its
 * replicas still wait for this node, and the old address is silent. A replica rejoins only after every voter has answered
 * it, and each voter has by then stored that it refuses the old address.
 */
public final class AddressTakeover {
    private static final Logger LOG = LoggerFactory.getLogger(AddressTakeover.class);

    /** A node without a control leader reports to each of its candidates in turn, and a call can take 1.5 s. */
    private static final long CLAIM_RETENTION_MS = 10_000;

    private record Claim(String address, long firstSeenMs, long expiryMs) {}

    private final ControlOptions options;
    private final ViewStore views;
    private final NodeRuntime runtime;
    private final Map<Integer, Claim> claimsByNode = new ConcurrentSkipListMap<>();

    public AddressTakeover(ControlOptions options, ViewStore views, NodeRuntime runtime) {
        this.options = options;
        this.views = views;
        this.runtime = runtime;
    }

    /** Thread-safe. */
    public void inspectReport(NodeReport report) {
        StateView view = views.get();
        int senderId = report.getMember().getNodeId();
        String address = report.getMember().getPeerAddress();
        if (view.getVersion() == 0
                || !report.getClusterId().equals(view.getClusterId())
                || options.configuredAddresses().containsKey(senderId)
                || views.findPeerAddress(senderId).orElse(address).equals(address)) {
            return;
        }
        List<ReplicaReport> sharedReplicas = report.getReplicasList().stream()
                .filter(replica -> StateView.getPossibleVoterNodeIds(view.getPlacement(replica.getGroupId()))
                        .containsAll(List.of(options.getNodeId(), senderId)))
                .toList();
        if (sharedReplicas.stream().anyMatch(replica -> replica.getGroupId() == ReplicaHost.CONTROL_GROUP_ID)
                && sharedReplicas.stream()
                        .allMatch(replica -> replica.getAwaitedNodeIdsList().contains(options.getNodeId()))) {
            long nowMs = runtime.getMonotonicMs();
            claimsByNode.compute(
                    senderId,
                    (_, claim) -> new Claim(
                            address,
                            claim != null && claim.address().equals(address) ? claim.firstSeenMs() : nowMs,
                            nowMs + CLAIM_RETENTION_MS));
        }
    }

    /** Must be called only while control has no leader. {@code isAnswering} calls a node at its current address, and blocks. */
    public void followClaims(IntPredicate isAnswering) {
        long timeoutMs = Observation.computeFailureTimeoutMs(views.get().getNodeCount());
        claimsByNode.forEach((nodeId, claim) -> {
            if (runtime.getMonotonicMs() >= claim.expiryMs() || isAnswering.test(nodeId)) {
                claimsByNode.remove(nodeId);
            } else if (runtime.getMonotonicMs() - claim.firstSeenMs() >= timeoutMs) {
                views.storeTakenOverAddress(nodeId, claim.address());
                claimsByNode.remove(nodeId);
                LOG.info("Node {} now runs at {}, and its former address is silent", nodeId, claim.address());
            }
        });
    }
}
