package com.dellwyn.skyline.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Decides which gateways are silent, from all of a client's calls and streams. Its clock is the number of ticks, which
 * the caller omits while the client itself lags. Not thread-safe. See journal/client-retries.md.
 *
 * <pre>
 * responsive -> suspected   it is in use and has sent nothing for 4 ticks; it and some others are probed
 * suspected -> silent       the timeout has passed, and another gateway responded at least 3 ticks ago
 * any -> responsive         it sends anything
 * </pre>
 */
final class SilenceDetector {
    static final long TICK_MS = 100;

    /** A gateway writes to each stream at least every 240 ms. */
    private static final int SUSPICION_TICKS = 4;

    private static final int MIN_PROBE_TIMEOUT_TICKS = 4;
    private static final int WITNESS_TICKS = 3;
    private static final int SILENT_PROBE_INTERVAL_TICKS = 10;
    private static final int MAX_WITNESS_PROBE_COUNT = 2;

    /** A slow response raises the timeout, because each false verdict adds the load of many first answers. */
    private static final int DELAY_MULTIPLIER = 3;

    /** A half-life of 10 s. */
    private static final double DECAY_PER_TICK = Math.pow(0.5, 0.01);

    private static final class GatewayState {
        long silenceTicks;

        /** The ticks since another gateway responded during this one's suspicion, or -1. */
        long witnessTicks = -1;

        long nextProbeTick;
        boolean isSilent;
    }

    private final List<GatewayState> gateways;
    private final long maxProbeTimeoutTicks;
    private double probeTimeoutTicks;
    private long tick;

    /** The timeout starts at {@code maxTimeoutMs}, because a process that has just started is slow. */
    SilenceDetector(int gatewayCount, long maxTimeoutMs) {
        gateways = Stream.generate(GatewayState::new).limit(gatewayCount).toList();
        maxProbeTimeoutTicks = Math.max(MIN_PROBE_TIMEOUT_TICKS, maxTimeoutMs / TICK_MS - SUSPICION_TICKS);
        probeTimeoutTicks = (double) maxProbeTimeoutTicks;
    }

    /** Returns for how many ticks a probe may be unanswered. It rises after slow responses. */
    double getProbeTimeoutTicks() {
        return probeTimeoutTicks;
    }

    boolean isSilent(int index) {
        return gateways.get(index).isSilent;
    }

    /**
     * Advances by one tick, and returns the indexes of the gateways to probe. {@code hasResponded} is asked once per
     * gateway, about the time since the last tick.
     */
    List<Integer> advanceTick(IntPredicate isInUse, IntPredicate hasResponded) {
        tick++;
        probeTimeoutTicks = Math.max(MIN_PROBE_TIMEOUT_TICKS, probeTimeoutTicks * DECAY_PER_TICK);
        boolean hasWitness = false;
        for (int index = 0; index < gateways.size(); index++) {
            GatewayState gateway = gateways.get(index);
            if (hasResponded.test(index)) {
                onResponse(gateway);
                hasWitness = true;
            } else if (isInUse.test(index) || gateway.silenceTicks >= SUSPICION_TICKS) {
                gateway.silenceTicks++;
            } else {
                gateway.silenceTicks = 0;
            }
        }
        List<Integer> probed = new ArrayList<>();
        for (int index = 0; index < gateways.size(); index++) {
            GatewayState gateway = gateways.get(index);
            if (gateway.silenceTicks < SUSPICION_TICKS) {
                continue;
            }
            addProbeIfDue(index, probed);
            if (gateway.witnessTicks >= 0 || hasWitness) {
                gateway.witnessTicks++;
            } else {
                addWitnessProbes(index, probed);
            }
            gateway.isSilent |= gateway.witnessTicks >= WITNESS_TICKS
                    && gateway.silenceTicks - SUSPICION_TICKS >= (long) probeTimeoutTicks
                    && gateways.stream().anyMatch(other -> other.silenceTicks < SUSPICION_TICKS);
        }
        return probed;
    }

    private void onResponse(GatewayState gateway) {
        long delayTicks = gateway.silenceTicks - SUSPICION_TICKS;
        // A longer silence was an outage, which predicts nothing.
        if (delayTicks <= maxProbeTimeoutTicks) {
            probeTimeoutTicks =
                    Math.max(probeTimeoutTicks, (double) Math.min(maxProbeTimeoutTicks, DELAY_MULTIPLIER * delayTicks));
        }
        gateway.silenceTicks = 0;
        gateway.witnessTicks = -1;
        gateway.nextProbeTick = 0;
        gateway.isSilent = false;
    }

    /** The choice rotates, because the neighbours in the list may share the suspect's site. */
    private void addWitnessProbes(int suspectIndex, List<Integer> probed) {
        int otherCount = gateways.size() - 1;
        for (int count = 0; count < Math.min(otherCount, MAX_WITNESS_PROBE_COUNT); count++) {
            int offset = 1 + Math.floorMod(tick * MAX_WITNESS_PROBE_COUNT + count, otherCount);
            addProbeIfDue((suspectIndex + offset) % gateways.size(), probed);
        }
    }

    private void addProbeIfDue(int index, List<Integer> probed) {
        GatewayState gateway = gateways.get(index);
        if (tick >= gateway.nextProbeTick) {
            gateway.nextProbeTick = tick + (gateway.isSilent ? SILENT_PROBE_INTERVAL_TICKS : SUSPICION_TICKS);
            probed.add(index);
        }
    }
}
