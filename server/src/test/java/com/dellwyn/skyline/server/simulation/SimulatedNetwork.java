package com.dellwyn.skyline.server.simulation;

import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Carries the gRPC calls of simulated processes. See {@link SimulatedCall} for what a fault does to a call. */
public final class SimulatedNetwork {
    /** Sees each request message on the thread that sends it. It may sleep in virtual time, but must inject no other fault. */
    public interface Observer {
        void onRequest(int fromNodeId, int toNodeId, Object message);
    }

    record Server(SimulatedProcess process, Map<String, ServerMethodDefinition<?, ?>> methods) {}

    private record Link(int fromNodeId, int toNodeId) {}

    final Simulation simulation;
    final Set<SimulatedCall<?, ?>> openCalls = new LinkedHashSet<>();
    Observer observer = (_, _, _) -> {};
    Observer responseObserver = (_, _, _) -> {};
    UnaryOperator<Object> requestFilter = UnaryOperator.identity();
    UnaryOperator<Object> responseFilter = UnaryOperator.identity();
    Function<Object, Duration> responseDelay = _ -> Duration.ZERO;

    private final Map<Integer, Server> servers = new HashMap<>();
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Set<Integer> poweredOffNodeIds = new HashSet<>();
    private final Map<Integer, Long> delaysNsByNode = new HashMap<>();
    private final Map<Link, Long> delaysNsByLink = new HashMap<>();
    private long maxLatencyNs = 1_000_000;

    public SimulatedNetwork(Simulation simulation) {
        this.simulation = simulation;
    }

    public void setObserver(Observer observer) {
        this.observer = observer;
    }

    /** {@code observer} sees each response, from the server's node to the client's. */
    public void setResponseObserver(Observer observer) {
        responseObserver = observer;
    }

    /** Replaces each request with another of its type. */
    public void setRequestFilter(UnaryOperator<Object> filter) {
        requestFilter = filter;
    }

    /** Replaces each response with another of its type, to plant a defect. */
    public void setResponseFilter(UnaryOperator<Object> filter) {
        responseFilter = filter;
    }

    /** Adds a transfer time to each response, as a link of low bandwidth does. */
    public void setResponseDelay(Function<Object, Duration> delay) {
        responseDelay = delay;
    }

    /** Adds {@code delay} to each packet between {@code nodeId} and another node. Of two nodes' delays the larger applies. */
    public void setNodeDelay(int nodeId, Duration delay) {
        delaysNsByNode.put(nodeId, delay.toNanos());
    }

    /** Adds {@code delay} to each packet from {@code fromNodeId} to {@code toNodeId}. */
    public void setLinkDelay(int fromNodeId, int toNodeId, Duration delay) {
        delaysNsByLink.put(new Link(fromNodeId, toNodeId), delay.toNanos());
    }

    public void setMaxLatency(Duration latency) {
        maxLatencyNs = latency.toNanos();
    }

    public PeerChannels createChannels(SimulatedProcess client) {
        poweredOffNodeIds.remove(client.getNodeId());
        return (nodeId, lane) -> new Channel() {
            @Override
            public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
                return new SimulatedCall<>(SimulatedNetwork.this, client, nodeId, method, options);
            }

            @Override
            public String authority() {
                return "simulation";
            }
        };
    }

    public void startServer(SimulatedProcess process, List<BindableService> services) {
        Map<String, ServerMethodDefinition<?, ?>> methods = new HashMap<>();
        services.forEach(service -> service.bindService()
                .getMethods()
                .forEach(method -> methods.put(method.getMethodDescriptor().getFullMethodName(), method)));
        servers.put(process.getNodeId(), new Server(process, methods));
    }

    /** Ends the calls of a killed process. After a power loss its peers are not told. */
    public void onProcessEnded(SimulatedProcess process, boolean isPowerLoss) {
        servers.remove(process.getNodeId());
        if (isPowerLoss) {
            poweredOffNodeIds.add(process.getNodeId());
        }
        List.copyOf(openCalls).forEach(call -> call.onProcessEnded(process, isPowerLoss));
    }

    /** Resets the connections between two nodes. */
    public void resetConnections(int firstNodeId, int secondNodeId) {
        List.copyOf(openCalls).stream()
                .filter(call -> call.connects(firstNodeId, secondNodeId) || call.connects(secondNodeId, firstNodeId))
                .forEach(SimulatedCall::breakConnection);
    }

    /** Ends the calls of {@code method} to one node, as a reset of their connections would. */
    public void resetCalls(MethodDescriptor<?, ?> method, int nodeId) {
        List.copyOf(openCalls).stream()
                .filter(call -> call.calls(method, nodeId))
                .forEach(SimulatedCall::breakConnection);
    }

    public void blockLink(int fromNodeId, int toNodeId) {
        blockedLinks.add(new Link(fromNodeId, toNodeId));
    }

    public void unblockLink(int fromNodeId, int toNodeId) {
        blockedLinks.remove(new Link(fromNodeId, toNodeId));
    }

    public void healLinks() {
        blockedLinks.clear();
    }

    public boolean isReachable(int fromNodeId, int toNodeId) {
        return !poweredOffNodeIds.contains(toNodeId)
                && (blockedLinks.isEmpty() || !blockedLinks.contains(new Link(fromNodeId, toNodeId)));
    }

    @Nullable
    Server findServer(int nodeId) {
        return servers.get(nodeId);
    }

    long drawLatencyNs(int fromNodeId, int toNodeId) {
        long delayNs = fromNodeId == toNodeId
                ? 0
                : Math.max(delaysNsByNode.getOrDefault(fromNodeId, 0L), delaysNsByNode.getOrDefault(toNodeId, 0L));
        delayNs += delaysNsByLink.getOrDefault(new Link(fromNodeId, toNodeId), 0L);
        return delayNs + simulation.getRandom().nextLong(maxLatencyNs / 10, maxLatencyNs);
    }
}
