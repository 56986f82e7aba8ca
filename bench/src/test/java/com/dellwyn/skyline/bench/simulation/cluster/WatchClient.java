package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedFrame;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.server.gateway.watch.Reachability;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One stream of standing queries, by the protocol of docs/api.md. It moves to the next gateway when the stream ends, is
 * silent, or stays stale.
 */
final class WatchClient {
    private static final Duration TICK = Duration.ofMillis(50);

    /** A gateway writes at least every 200 ms plus one flush interval. */
    static final long SILENCE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(800);

    private static final long STALENESS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
    private static final long MAX_FRAME_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    final Map<String, WatchedQuery> queries = new LinkedHashMap<>();

    private final ClientHost clients;
    private final Simulation simulation;
    private final String name;
    private final boolean canResume;
    private int gatewayId;
    private Set<Integer> avoidedGatewayIds = Set.of();
    private boolean checksReachability;
    private boolean requiresListingsAtAnySpeed;
    private boolean staysOnGateway;
    private boolean isOffline;
    private boolean isStopped;
    private @Nullable Connection connection;

    /** Without {@code canResume}, the client reconnects with {@code min_cut}. */
    WatchClient(ClientHost clients, int gatewayId, int queryCount, boolean canResume) {
        this.clients = clients;
        this.gatewayId = gatewayId;
        this.canResume = canResume;
        simulation = clients.simulation;
        name = "client-" + gatewayId;
        for (int index = 0; index < queryCount; index++) {
            String queryId = name + "/query-" + index;
            queries.put(queryId, new WatchedQuery(clients, queryId));
        }
        openConnection();
        simulation.repeat(TICK.multipliedBy(2), this::onTick);
    }

    int getGatewayId() {
        return gatewayId;
    }

    /** Applies the client libraries' rule: after a stale frame or none, leave an incomplete gateway if another is complete. */
    void enableReachabilityChecks() {
        checksReachability = true;
    }

    /** Makes the listing verdict count while the gateway does not run at full speed. */
    void requireListingsAtAnySpeed() {
        requiresListingsAtAnySpeed = true;
    }

    /** Keeps the stream open however silent or stale it is. */
    void stayOnGateway() {
        staysOnGateway = true;
    }

    void avoidGateways(Set<Integer> gatewayIds) {
        avoidedGatewayIds = gatewayIds;
        leaveGateways(gatewayIds);
    }

    /** Ends a stream to one of {@code gatewayIds}. The client may return to it later. */
    void leaveGateways(Set<Integer> gatewayIds) {
        if (gatewayIds.contains(gatewayId)) {
            closeConnection("the gateway is cut off");
        }
    }

    void moveRandomQuery() {
        sendMove(simulation.drawElement(List.copyOf(queries.values())).createMove());
    }

    void sendMove(WatchCommand move) {
        if (connection != null) {
            connection.call.sendMessage(move);
        }
    }

    /** Ends the stream. The next tick opens another. */
    void closeConnection(String cause) {
        if (connection != null) {
            simulation.log("%s leaves gateway %d: %s", name, gatewayId, cause);
            connection.call.cancel(cause, null);
            connection = null;
            endListingIntervals();
        }
    }

    /** An offline client has no stream. */
    void setOffline(boolean isOffline) {
        this.isOffline = isOffline;
        closeConnection("the client is offline");
    }

    void stop() {
        isStopped = true;
        closeConnection("the run ends");
    }

    private void onTick() {
        if (isStopped || isOffline || (staysOnGateway && connection != null)) {
            return;
        }
        if (connection != null && !requiresListingsAtAnySpeed && !connection.gateway.isRunningAtFullSpeed()) {
            endListingIntervals();
        }
        if (connection == null) {
            do {
                gatewayId = gatewayId % clients.cluster.machines.size() + 1;
            } while (avoidedGatewayIds.contains(gatewayId));
            openConnection();
        } else if (simulation.getTimeNs() - connection.lastMessageNs > SILENCE_TIMEOUT_NS) {
            closeConnection("the stream is silent");
        } else if (simulation.getTimeNs() - connection.lastFreshNs > STALENESS_TIMEOUT_NS) {
            closeConnection("the stream is stale");
        } else if (checksReachability
                && connection.needsReachabilityCheck()
                && hasReachability(gatewayId, Reachability.INCOMPLETE)
                && clients.cluster.machines.stream()
                        .anyMatch(machine -> hasReachability(machine.getNodeId(), Reachability.COMPLETE))) {
            leaveGateways(Set.of(gatewayId));
        }
    }

    private boolean hasReachability(int nodeId, Reachability expected) {
        ClusterNode node = clients.cluster.getNode(nodeId);
        return node.process.isRunningAtFullSpeed()
                && node.hasGateway()
                && node.getGateway().checkReachability() == expected;
    }

    /** Listings are promised only on an open stream of a gateway that runs and is not short of CPU time. */
    private void endListingIntervals() {
        queries.values().forEach(query -> query.trace.disconnectTimesNs().add(simulation.getTimeNs()));
    }

    private SimulatedProcess getGatewayProcess() {
        return clients.cluster.machines.get(gatewayId - 1).getProcess();
    }

    private void openConnection() {
        Connection opened = new Connection();
        connection = opened;
        opened.call.start(opened, new Metadata());
        queries.values().forEach(query -> opened.call.sendMessage(query.createSubscribe(canResume)));
    }

    private final class Connection extends ClientCall.Listener<PackedFrames> {
        final ClientCall<WatchCommand, PackedFrames> call =
                clients.getChannel(gatewayId).newCall(SkylineGrpc.getWatchPackedMethod(), CallOptions.DEFAULT);
        SimulatedProcess gateway = getGatewayProcess();
        long lastMessageNs = simulation.getTimeNs();
        long lastFreshNs = simulation.getTimeNs();
        private boolean hasMessage;
        private boolean isStale;
        private long[] cut = new long[clients.history.getPartitionCount()];

        boolean needsReachabilityCheck() {
            return isStale || simulation.getTimeNs() - lastFreshNs > MAX_FRAME_INTERVAL_NS;
        }

        @Override
        public void onMessage(PackedFrames message) {
            if (connection != this) {
                return;
            }
            lastMessageNs = simulation.getTimeNs();
            gateway = hasMessage ? gateway : getGatewayProcess();
            hasMessage = true;
            for (PackedFrame frame : message.getFramesList()) {
                cut = cut.clone();
                if (frame.getCutDeltaCount() > 0) {
                    Arrays.fill(cut, frame.getCutDeltaCount(), cut.length, 0);
                }
                for (int partition = 0; partition < frame.getCutDeltaCount(); partition++) {
                    cut[partition] += frame.getCutDelta(partition);
                }
                isStale = frame.getStale();
                lastFreshNs = isStale ? lastFreshNs : lastMessageNs;
                for (PackedAnswer answer : frame.getAnswersList()) {
                    Objects.requireNonNull(queries.get(answer.getQueryId()))
                            .applyAnswer(answer, cut, frame.getStale(), gatewayId);
                }
            }
            for (Error error : message.getErrorsList()) {
                clients.checkPromise(
                        Promise.API_RULES,
                        error.getCode().equals("UNAVAILABLE"),
                        "%s got %s: %s",
                        error.getQueryId(),
                        error.getCode(),
                        error.getMessage());
                closeConnection(error.getMessage());
            }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            if (connection == this) {
                closeConnection(status.getCode().name());
            }
        }
    }
}
