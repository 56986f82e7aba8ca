package com.dellwyn.skyline.client;

import com.dellwyn.skyline.client.HealthCheck.Reachability;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Runs a {@link SilenceDetector}, a {@link SlownessDetector} and the {@link CutOffCheck}s until it is interrupted: it sends their probes, and cancels
 * the calls of unusable gateways.
 */
final class GatewayMonitor implements Runnable {
    private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final Duration REACHABILITY_TIMEOUT = Duration.ofSeconds(1);

    private static final int RECOVERY_PROBE_INTERVAL_TICKS = 10;

    private final List<Gateway> gateways;
    private final EventLoops eventLoops;
    private final Function<Gateway, ManagedChannel> channelFactory;
    private final Consumer<Gateway> silenceHandler;
    private final Function<Gateway, List<Gateway>> alternatives;
    private final Duration maxTimeout;
    private final SilenceDetector detector;
    private final SlownessDetector slownessDetector;

    /** Probes have their own connections, so that they do not wait behind updates. */
    private final Map<Gateway, ManagedChannel> probeChannels = new ConcurrentHashMap<>();

    private final Set<Gateway> probedGateways = ConcurrentHashMap.newKeySet();

    /** Confined to the monitor's thread. */
    private final Map<Gateway, Thread> cutOffChecks = new HashMap<>();

    private long tickCount;

    GatewayMonitor(
            List<Gateway> gateways,
            EventLoops eventLoops,
            Function<Gateway, ManagedChannel> channelFactory,
            Consumer<Gateway> silenceHandler,
            Function<Gateway, List<Gateway>> alternatives,
            Duration maxTimeout) {
        this.gateways = gateways;
        this.eventLoops = eventLoops;
        this.channelFactory = channelFactory;
        this.silenceHandler = silenceHandler;
        this.alternatives = alternatives;
        this.maxTimeout = maxTimeout;
        detector = new SilenceDetector(gateways.size(), maxTimeout.toMillis());
        slownessDetector = new SlownessDetector(gateways.size());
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
            cutOffChecks.values().forEach(Thread::interrupt);
            probeChannels.values().forEach(ManagedChannel::shutdownNow);
        }
    }

    private void advanceTick() {
        List<Boolean> responses = gateways.stream().map(Gateway::takeResponse).toList();
        IntPredicate isInUse = index -> gateways.get(index).hasCalls();
        detector.advanceTick(isInUse, responses::get).forEach(index -> startProbe(gateways.get(index)));
        slownessDetector.advanceTick(isInUse, responses::get, detector.getProbeTimeoutTicks()).stream()
                .filter(index -> !detector.isSilent(index))
                .forEach(index -> startProbe(gateways.get(index)));
        if (++tickCount % RECOVERY_PROBE_INTERVAL_TICKS == 0) {
            gateways.stream().filter(Gateway::isRecovering).forEach(this::startProbe);
        }
        for (int index = 0; index < gateways.size(); index++) {
            Gateway gateway = gateways.get(index);
            boolean wasSilent = gateway.isSilent;
            gateway.isSilent = detector.isSilent(index);
            gateway.isSlow = slownessDetector.isSlow(index);
            if (gateway.isSilent && !wasSilent) {
                silenceHandler.accept(gateway);
            }
            if (!gateway.isUsable()) {
                gateway.cancelCalls();
            }
            if (gateway.needsCutOffCheck) {
                gateway.needsCutOffCheck = false;
                slownessDetector.suspectGateway(index);
                cutOffChecks.compute(
                        gateway, (key, check) -> check != null && check.isAlive() ? check : startCutOffCheck(gateway));
            }
        }
    }

    private Thread startCutOffCheck(Gateway gateway) {
        return Threads.startThread(
                new CutOffCheck(gateway, () -> alternatives.apply(gateway), this::probeReachability));
    }

    private Reachability probeReachability(Gateway gateway) {
        ManagedChannel channel = probeChannels.computeIfAbsent(gateway, channelFactory);
        channel.resetConnectBackoff();
        return HealthCheck.probeReachability(channel, CallOptions.DEFAULT.withDeadlineAfter(REACHABILITY_TIMEOUT));
    }

    private void startProbe(Gateway gateway) {
        if (probedGateways.add(gateway)) {
            ManagedChannel channel = probeChannels.computeIfAbsent(gateway, channelFactory);
            Threads.startThread(() -> sendProbe(gateway, channel));
        }
    }

    private void sendProbe(Gateway gateway, ManagedChannel channel) {
        boolean isReady = false;
        try {
            isReady = HealthCheck.isServing(channel, CallOptions.DEFAULT.withDeadlineAfter(maxTimeout));
            gateway.recordResponse();
        } catch (StatusRuntimeException e) {
            if (RetryPolicy.isRetryable(e.getStatus().getCode().name())) {
                // A new connection does not inherit the backoff of gRPC or of TCP.
                probeChannels.remove(gateway);
                channel.shutdownNow();
            } else {
                // It has no health service.
                isReady = true;
                gateway.recordResponse();
            }
        } finally {
            gateway.recordReadiness(isReady, System.nanoTime());
            probedGateways.remove(gateway);
        }
    }
}
