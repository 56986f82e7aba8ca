package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.partition.FindOwnersRequest;
import com.dellwyn.skyline.server.proto.partition.FindOwnersResponse;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Asks every partition's leader for trucks whose directory or presumed owner is unreachable. */
final class OwnerSearch {
    private static final Duration TIMEOUT = Duration.ofMillis(300);

    /** For a second call to the nodes that are slow but reachable, if a truck has not been found. */
    private static final Duration SLOW_NODE_TIMEOUT = Duration.ofMillis(1_500);

    private final Peers peers;
    private final Supplier<ClusterView> views;

    OwnerSearch(Peers peers, Supplier<ClusterView> views) {
        this.peers = peers;
        this.views = views;
    }

    /** Passes the owner with the highest ownership number, by truck id, to {@code callback} on a network thread. */
    void findOwners(List<ByteString> ids, Consumer<Map<ByteString, Ownership>> callback) {
        ClusterView view = views.get();
        Set<Integer> nodeIds = new HashSet<>();
        for (int partition = 0; partition < view.getPartitionCount(); partition++) {
            nodeIds.addAll(view.getReplicaNodeIds(partition));
        }
        Map<ByteString, Ownership> owners = new ConcurrentHashMap<>();
        askNodes(nodeIds, ids, TIMEOUT, owners, slowNodeIds -> {
            List<ByteString> missingIds =
                    ids.stream().filter(id -> !owners.containsKey(id)).toList();
            if (missingIds.isEmpty() || slowNodeIds.isEmpty()) {
                callback.accept(owners);
            } else {
                Duration timeout = peers.getHealth().scaleTimeout(SLOW_NODE_TIMEOUT, slowNodeIds);
                askNodes(slowNodeIds, missingIds, timeout, owners, _ -> callback.accept(owners));
            }
        });
    }

    /** Adds the responses to {@code owners}, and passes the reachable nodes that gave none to {@code callback}. */
    private void askNodes(
            Set<Integer> nodeIds,
            List<ByteString> ids,
            Duration timeout,
            Map<ByteString, Ownership> owners,
            Consumer<Set<Integer>> callback) {
        FindOwnersRequest request =
                FindOwnersRequest.newBuilder().addAllTruckIds(ids).build();
        Set<Integer> slowNodeIds = ConcurrentHashMap.newKeySet();
        AtomicInteger pendingCount = new AtomicInteger(nodeIds.size());

        for (int nodeId : nodeIds) {
            peers.<FindOwnersResponse>startCall(nodeId, timeout, stub -> stub.findOwners(request), response -> {
                if (response.isEmpty() && !peers.getHealth().isUnreachable(nodeId)) {
                    slowNodeIds.add(nodeId);
                }
                for (Ownership truck :
                        response.orElse(FindOwnersResponse.getDefaultInstance()).getTrucksList()) {
                    owners.merge(
                            truck.getTruckId(),
                            truck,
                            (left, right) -> left.getOwnershipNumber() > right.getOwnershipNumber() ? left : right);
                }
                if (pendingCount.decrementAndGet() == 0) {
                    callback.accept(slowNodeIds);
                }
            });
        }
    }
}
