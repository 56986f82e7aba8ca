package com.dellwyn.skyline.server.simulation;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet.Listener;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One gRPC call on its own TCP connection. Each direction keeps its order, and retransmits across a blocked link until
 * the keep-alive timeout breaks the connection. So a message of a dead process can arrive after those of its successor.
 * There is no flow control.
 */
final class SimulatedCall<Q, R> extends ClientCall<Q, R> {
    private static final boolean LOGS_MESSAGES = Boolean.getBoolean("simulation.messages");
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration SEND_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration KEEP_ALIVE_TIMEOUT = Duration.ofSeconds(14);
    private static final Status BROKEN = Status.UNAVAILABLE.withDescription("the simulated connection is broken");

    private final SimulatedNetwork network;
    private final Simulation simulation;
    private final SimulatedProcess client;
    private final int serverNodeId;
    private final MethodDescriptor<Q, R> method;
    private final CallOptions options;
    private final Pipe requests;
    private final Pipe responses;
    private @Nullable SimulatedProcess server;
    private Simulation.@Nullable Event deadlineTimer;

    /** Each listener is null before its side has started, and after it has ended. */
    private ClientCall.@Nullable Listener<R> clientListener;

    private ServerCall.@Nullable Listener<Q> serverListener;
    private boolean isServerClosed;

    SimulatedCall(
            SimulatedNetwork network,
            SimulatedProcess client,
            int serverNodeId,
            MethodDescriptor<Q, R> method,
            CallOptions options) {
        this.network = network;
        this.client = client;
        this.serverNodeId = serverNodeId;
        this.method = method;
        this.options = options;
        simulation = network.simulation;
        requests = new Pipe(client.getNodeId(), serverNodeId);
        responses = new Pipe(serverNodeId, client.getNodeId());
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
        clientListener = listener;
        network.openCalls.add(this);
        Deadline deadline = options.getDeadline();
        if (deadline != null) {
            deadlineTimer = client.schedule(
                    deadline.timeRemaining(TimeUnit.NANOSECONDS), () -> abortCall(Status.DEADLINE_EXCEEDED));
        }
        Context.current().addListener(_ -> cancel(null, null), Runnable::run);
        requests.send(() -> acceptCall(headers));
    }

    @Override
    public void request(int messageCount) {}

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {
        client.schedule(0, () -> abortCall(Status.CANCELLED));
    }

    @Override
    public void halfClose() {
        requests.send(() -> notifyServer(ServerCall.Listener::onHalfClose));
    }

    @Override
    public void sendMessage(Q message) {
        if (clientListener != null) {
            if (LOGS_MESSAGES) {
                simulation.log(
                        "%d -> %d %s %s",
                        client.getNodeId(),
                        serverNodeId,
                        method.getBareMethodName(),
                        message.toString().replaceAll("payload: .*|\\s+", " "));
            }
            client.getCpu().startTransfer(message);
            network.observer.onRequest(client.getNodeId(), serverNodeId, message);
            @SuppressWarnings("unchecked") // The filter keeps the type.
            Q filtered = (Q) network.requestFilter.apply(message);
            requests.send(() -> notifyServer(listener -> listener.onMessage(filtered)));
        }
    }

    boolean calls(MethodDescriptor<?, ?> calledMethod, int nodeId) {
        return method.getFullMethodName().equals(calledMethod.getFullMethodName()) && serverNodeId == nodeId;
    }

    boolean connects(int clientNodeId, int nodeId) {
        return client.getNodeId() == clientNodeId && serverNodeId == nodeId;
    }

    void onProcessEnded(SimulatedProcess process, boolean isPowerLoss) {
        if (process != client && process != server) {
            return;
        }
        Pipe outgoing = process == client ? requests : responses;
        if (simulation.drawBoolean(0.5)) {
            outgoing.packets.clear();
        }
        if (isPowerLoss) {
            simulation.schedule(KEEP_ALIVE_TIMEOUT, this::breakConnection);
        } else {
            outgoing.send(this::breakConnection);
        }
    }

    void breakConnection() {
        requests.close();
        responses.close();
        closeClient(BROKEN, new Metadata());
        cancelServer();
    }

    @SuppressWarnings("unchecked") // Both sides use the same generated method.
    private void acceptCall(Metadata headers) {
        SimulatedNetwork.Server target = network.findServer(serverNodeId);
        if (target == null) {
            responses.send(this::breakConnection);
            return;
        }
        server = target.process();
        var definition = (ServerMethodDefinition<Q, R>) target.methods().get(method.getFullMethodName());
        server.runAction(() -> {
            ServerSide call = new ServerSide();
            if (definition == null) {
                call.close(Status.UNAVAILABLE.withDescription("the port of this service is not open"), new Metadata());
            } else {
                serverListener = definition.getServerCallHandler().startCall(call, headers);
                serverListener.onReady();
            }
        });
    }

    private void abortCall(Status status) {
        if (clientListener != null) {
            closeClient(status, new Metadata());
            requests.send(this::cancelServer);
        }
    }

    private void cancelServer() {
        network.openCalls.remove(this);
        notifyServer(listener -> {
            serverListener = null;
            isServerClosed = true;
            listener.onCancel();
        });
    }

    private void closeClient(Status status, Metadata trailers) {
        client.runAction(() -> {
            ClientCall.Listener<R> listener = clientListener;
            clientListener = null;
            if (deadlineTimer != null) {
                deadlineTimer.cancel();
            }
            if (listener != null) {
                getClientExecutor().execute(() -> listener.onClose(status, trailers));
            }
        });
    }

    private void notifyServer(Consumer<ServerCall.Listener<Q>> callback) {
        if (server != null) {
            server.runAction(() -> {
                if (serverListener != null) {
                    callback.accept(serverListener);
                }
            });
        }
    }

    /** A blocking stub runs the callbacks on the thread that waits. */
    private Executor getClientExecutor() {
        return options.getExecutor() == null ? Runnable::run : options.getExecutor();
    }

    private final class ServerSide extends ServerCall<Q, R> {
        @Override
        public void request(int messageCount) {}

        @Override
        public void sendHeaders(Metadata headers) {}

        @Override
        public void sendMessage(R response) {
            if (!isServerClosed) {
                @SuppressWarnings("unchecked") // The filter keeps the type.
                R message = (R) network.responseFilter.apply(response);
                network.responseObserver.onRequest(serverNodeId, client.getNodeId(), message);
                requireNonNull(server).getCpu().startTransfer(message);
                responses.send(
                        network.responseDelay.apply(message),
                        () -> client.runAction(() -> {
                            ClientCall.Listener<R> listener = clientListener;
                            if (listener != null) {
                                getClientExecutor().execute(() -> listener.onMessage(message));
                            }
                        }));
            }
        }

        @Override
        public void close(Status status, Metadata trailers) {
            if (!isServerClosed) {
                isServerClosed = true;
                requireNonNull(server).schedule(0, () -> serverListener = null);
                responses.send(() -> {
                    network.openCalls.remove(SimulatedCall.this);
                    closeClient(status.withCause(null), trailers);
                });
            }
        }

        @Override
        public boolean isCancelled() {
            return false;
        }

        @Override
        public MethodDescriptor<Q, R> getMethodDescriptor() {
            return method;
        }
    }

    /** One direction of the connection. */
    private final class Pipe {
        private record Packet(long sentNs, long arrivalNs, Runnable delivery) {}

        private final int fromNodeId;
        private final int toNodeId;
        private final Queue<Packet> packets = new ArrayDeque<>();
        private boolean isTimerSet;
        private boolean isClosed;

        Pipe(int fromNodeId, int toNodeId) {
            this.fromNodeId = fromNodeId;
            this.toNodeId = toNodeId;
        }

        void send(Runnable delivery) {
            send(Duration.ZERO, delivery);
        }

        void send(Duration transferTime, Runnable delivery) {
            if (!isClosed) {
                long latencyNs = network.drawLatencyNs(fromNodeId, toNodeId) + transferTime.toNanos();
                packets.add(new Packet(simulation.getTimeNs(), simulation.getTimeNs() + latencyNs, delivery));
                setTimer(latencyNs);
            }
        }

        void close() {
            isClosed = true;
            packets.clear();
        }

        private void setTimer(long delayNs) {
            if (!isTimerSet) {
                isTimerSet = true;
                simulation.schedule(delayNs, this::deliverPacket);
            }
        }

        private void deliverPacket() {
            isTimerSet = false;
            Packet packet = packets.peek();
            if (packet == null) {
                return;
            }
            if (!network.isReachable(fromNodeId, toNodeId)) {
                long waitNs = simulation.getTimeNs() - packet.sentNs();
                if (waitNs > (server == null ? CONNECT_TIMEOUT : SEND_TIMEOUT).toNanos()) {
                    breakConnection();
                } else {
                    setTimer(simulation.drawDuration(20, 400).toNanos());
                }
                return;
            }
            SimulatedProcess receiver = this == requests ? server : client;
            if (receiver != null && !receiver.isAlive() && receiver != (this == requests ? client : server)) {
                close();
                (this == requests ? responses : requests).send(SimulatedCall.this::breakConnection);
                network.openCalls.remove(SimulatedCall.this);
                return;
            }
            packets.remove().delivery().run();
            if (!packets.isEmpty()) {
                setTimer(packets.element().arrivalNs() - simulation.getTimeNs());
            }
        }
    }
}
