package com.dellwyn.skyline.client;

import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a {@link SilenceDetector} until it is interrupted: it sends the probes, and cancels the calls of silent gateways. */
final class GatewayMonitor implements Runnable {
    private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final List<Gateway> gateways;
    private final EventLoops eventLoops;
    private final Function<Gateway, ManagedChannel> channelFactory;
    private final Consumer<Gateway> silenceHandler;
    private final Duration maxTimeout;
    private final SilenceDetector detector;

    /** Probes have their own connections, so that they do not wait behind updates. */
    private final Map<Gateway, ManagedChannel> probeChannels = new ConcurrentHashMap<>();

    private final Set<Gateway> probedGateways = ConcurrentHashMap.newKeySet();

    GatewayMonitor(
            List<Gateway> gateways,
            EventLoops eventLoops,
            Function<Gateway, ManagedChannel> channelFactory,
            Consumer<Gateway> silenceHandler,
            Duration maxTimeout) {
        this.gateways = gateways;
        this.eventLoops = eventLoops;
        this.channelFactory = channelFactory;
        this.silenceHandler = silenceHandler;
        this.maxTimeout = maxTimeout;
        detector = new SilenceDetector(gateways.size(), maxTimeout.toMillis());
    }

    @Override
    public void run() {
        try {
            while (true) {
                Thread.sleep(SilenceDetector.TICK_MS);
                if (eventLoops.computeMaxLagNanos() < MAX_LAG_NANOS) {
                    advanceTick();
                }
            }
        } catch (InterruptedException e) {
            probeChannels.values().forEach(ManagedChannel::shutdownNow);
        }
    }

    private void advanceTick() {
        detector.advanceTick(
                        index -> gateways.get(index).hasCalls(),
                        index -> gateways.get(index).takeResponse())
                .forEach(index -> startProbe(gateways.get(index)));
        for (int index = 0; index < gateways.size(); index++) {
            Gateway gateway = gateways.get(index);
            boolean wasSilent = gateway.isSilent;
            gateway.isSilent = detector.isSilent(index);
            if (gateway.isSilent && !wasSilent) {
                silenceHandler.accept(gateway);
            }
            if (gateway.isSilent) {
                gateway.cancelCalls();
            }
        }
    }

    private void startProbe(Gateway gateway) {
        if (probedGateways.add(gateway)) {
            ManagedChannel channel = probeChannels.computeIfAbsent(gateway, channelFactory);
            Thread.startVirtualThread(() -> sendProbe(gateway, channel));
        }
    }

    private void sendProbe(Gateway gateway, ManagedChannel channel) {
        try {
            var _ = HealthCheck.isServing(channel, CallOptions.DEFAULT.withDeadlineAfter(maxTimeout));
            gateway.recordResponse();
        } catch (StatusRuntimeException e) {
            if (RetryPolicy.isRetryable(e.getStatus().getCode().name())) {
                // A new connection does not inherit the backoff of gRPC or of TCP.
                probeChannels.remove(gateway);
                channel.shutdownNow();
            } else {
                gateway.recordResponse();
            }
        } finally {
            probedGateways.remove(gateway);
        }
    }
}
