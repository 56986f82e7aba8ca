package com.dellwyn.skyline.server.gateway.warmup;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.api.WatchFrame;
import com.dellwyn.skyline.server.gateway.GatewayOptions;
import com.dellwyn.skyline.server.gateway.GatewayRole;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import io.grpc.CallOptions;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.StatusException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.function.Predicate;

/**
 * Loads and compiles the code of a gateway's event loops before its public port opens. Otherwise the clients that
 * reconnect after a restart block each loop for seconds, in which no query is listed. It runs a temporary gateway and a
 * coordinator on loopback ports, without access to the node's data. See journal/silent-failures.md.
 */
public final class GatewayWarmup {
    /** The first connection loads the classes. Together they send enough answers for the first compiler to start. */
    private static final int CONNECTION_COUNT = 12;

    private static final int REVISION_COUNT = 8;
    private static final String QUERY_ID = "warm-up";
    private static final InetAddress HOST = InetAddress.getLoopbackAddress();
    private static final Pickup PICKUP =
            Pickup.newBuilder().setLat(40).setLon(-90).build();
    private static final UpdateRequest UPDATES = UpdateRequest.newBuilder()
            .addAllUpdates(Collections.nCopies(
                    100,
                    Update.newBuilder()
                            .setTruckId(QUERY_ID)
                            .setPricePerMile(1)
                            .addFixes(Fix.newBuilder().setLat(40).setLon(-90))
                            .build()))
            .build();

    private GatewayWarmup() {}

    /** Blocks, and throws if any call fails. */
    public static void runGateway(NodeRuntime runtime) throws IOException, InterruptedException, StatusException {
        Server coordinator = NettyServerBuilder.forAddress(
                        new InetSocketAddress(HOST, 0), InsecureServerCredentials.create())
                .addService(new SyntheticCoordinator())
                .build()
                .start();
        ManagedChannel peerChannel = openChannel(coordinator.getPort());
        var cluster = new SyntheticCluster();
        try (var gateway = new GatewayRole(
                runtime,
                GatewayOptions.createPlaintext(HOST.getHostAddress(), 0),
                cluster,
                (_, _) -> peerChannel,
                () -> cluster,
                cluster,
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT))) {
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                ManagedChannel channel = openChannel(gateway.getPort());
                try {
                    sendCalls(channel);
                } finally {
                    channel.shutdownNow();
                }
            }
        } finally {
            peerChannel.shutdownNow();
            coordinator.shutdownNow();
        }
    }

    private static void sendCalls(ManagedChannel channel) throws InterruptedException, StatusException {
        var _ = HealthGrpc.newBlockingStub(channel).check(HealthCheckRequest.getDefaultInstance());
        SkylineGrpc.SkylineBlockingStub stub = SkylineGrpc.newBlockingStub(channel);
        var _ = stub.applyUpdates(UPDATES);
        var _ = stub.querySkyline(SkylineRequest.newBuilder()
                .setPickup(PICKUP)
                .setThreshold(SyntheticCoordinator.EMPTY_ANSWER_THRESHOLD)
                .build());
        watchQuery(
                channel,
                SkylineGrpc.getWatchPackedMethod(),
                SyntheticCoordinator.EMPTY_ANSWER_THRESHOLD / 2,
                (PackedFrames message) -> message.getFramesCount() > 0);
        watchQuery(
                channel,
                SkylineGrpc.getWatchMethod(),
                SyntheticCoordinator.EMPTY_ANSWER_THRESHOLD,
                (WatchFrame frame) -> frame.getAnswersCount() > 0);
    }

    private static <T> void watchQuery(
            ManagedChannel channel, MethodDescriptor<WatchCommand, T> method, double threshold, Predicate<T> hasAnswer)
            throws InterruptedException, StatusException {
        BlockingClientCall<WatchCommand, T> call =
                ClientCalls.blockingBidiStreamingCall(channel, method, CallOptions.DEFAULT);
        WatchCommand.Builder command = WatchCommand.newBuilder()
                .setSubscribe(Subscribe.newBuilder()
                        .setQueryId(QUERY_ID)
                        .setPickup(PICKUP)
                        .setThreshold(threshold));
        for (int revision = 1; revision <= REVISION_COUNT; revision++) {
            var _ = call.write(command.build());
            T message;
            do {
                message = call.read();
            } while (message != null && !hasAnswer.test(message));
            command.setMove(Move.newBuilder().setQueryId(QUERY_ID).setPickup(PICKUP));
        }
        call.cancel("the warm-up has its answers", null);
    }

    private static ManagedChannel openChannel(int port) {
        return NettyChannelBuilder.forAddress(new InetSocketAddress(HOST, port))
                .proxyDetector(_ -> null)
                .usePlaintext()
                .build();
    }
}
