package com.dellwyn.skyline.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Decides which gateways are slow: they respond, but much later than a second gateway, the witness. If the witness is late
 * too, the cluster or the client is overloaded, and a reconnect would only add load. It shares the ticks of the {@link
 * SilenceDetector}. Not thread-safe. See journal/client-retries.md.
 *
 * <pre>
 * normal -> compared   it is in use and has sent nothing for 3 ticks, or was suspected; it and two others are probed in each tick
 * compared -> normal   it has missed no tick for a second, or the comparison has lasted 3 s
 * compared -> slow     it has missed enough ticks, in which a witness has missed none
 * slow -> normal       it has missed few ticks for 2 s
 * </pre>
 */
final class SlownessDetector {
    private static final int SUSPICION_TICKS = 3;
    private static final int QUIET_TICKS = 10;
    private static final int MAX_COMPARISON_TICKS = 30;
    private static final int RECOVERY_TICKS = 20;
    private static final int WITNESS_COUNT = 2;

    /** Bounds the probes while the whole cluster is slow. */
    private static final int PAUSE_TICKS = 20;

    /** A gateway that responds in two of three ticks is not slow. */
    private static final double CREDIT_PER_RESPONSE = 0.5;

    private static final class GatewayState {
        int silenceTicks;
        int responsiveTicks;
        double missedTicks;
        long comparisonStartTick = -MAX_COMPARISON_TICKS;
        long comparisonEndTick = -PAUSE_TICKS;
        long firstMissTick;
        boolean isSlow;
    }

    private final List<GatewayState> gateways;
    private long tick;

    SlownessDetector(int gatewayCount) {
        gateways = Stream.generate(GatewayState::new).limit(gatewayCount).toList();
    }

    boolean isSlow(int index) {
        return gateways.get(index).isSlow;
    }

    void suspectGateway(int index) {
        GatewayState gateway = gateways.get(index);
        if (tick - gateway.comparisonEndTick >= PAUSE_TICKS) {
            gateway.comparisonStartTick = tick;
            gateway.comparisonEndTick = tick + QUIET_TICKS;
            gateway.missedTicks = 0;
        }
    }

    /**
     * Advances by one tick, and returns the indexes of the gateways to probe.
     *
     * @param maxMissedTicks the missed ticks that make a gateway slow
     */
    List<Integer> advanceTick(IntPredicate isInUse, IntPredicate hasResponded, double maxMissedTicks) {
        tick++;
        for (int index = 0; index < gateways.size(); index++) {
            GatewayState gateway = gateways.get(index);
            boolean isResponsive = hasResponded.test(index);
            gateway.silenceTicks = !isResponsive && isInUse.test(index) ? gateway.silenceTicks + 1 : 0;
            gateway.responsiveTicks = isResponsive ? gateway.responsiveTicks + 1 : 0;
        }
        List<Integer> probed = new ArrayList<>();
        for (int index = 0; index < gateways.size(); index++) {
            GatewayState gateway = gateways.get(index);
            if (gateway.isSlow) {
                gateway.missedTicks =
                        Math.min(RECOVERY_TICKS, gateway.missedTicks + (gateway.responsiveTicks > 0 ? -1 : 1));
                gateway.isSlow = gateway.missedTicks > 0
                        && gateways.stream().anyMatch(other -> !other.isSlow && other.silenceTicks < SUSPICION_TICKS);
            } else if (tick <= gateway.comparisonEndTick) {
                compareGateway(index, maxMissedTicks);
            } else if (gateway.silenceTicks >= SUSPICION_TICKS) {
                suspectGateway(index);
            }
            if (gateway.isSlow || tick < gateway.comparisonEndTick) {
                probed.add(index);
                probed.addAll(gateway.isSlow ? List.of() : listWitnesses(index));
            }
        }
        return probed;
    }

    private void compareGateway(int index, double maxMissedTicks) {
        GatewayState gateway = gateways.get(index);
        if (gateway.responsiveTicks > 0) {
            gateway.missedTicks = Math.max(0, gateway.missedTicks - CREDIT_PER_RESPONSE);
            return;
        }
        gateway.comparisonEndTick = Math.min(tick + QUIET_TICKS, gateway.comparisonStartTick + MAX_COMPARISON_TICKS);
        gateway.firstMissTick = gateway.missedTicks == 0 ? tick : gateway.firstMissTick;
        boolean hasWitness = listWitnesses(index).stream()
                .map(gateways::get)
                .anyMatch(witness -> !witness.isSlow && witness.responsiveTicks > tick - gateway.firstMissTick);
        gateway.missedTicks = hasWitness ? gateway.missedTicks + 1 : 0;
        // A gateway that has sent nothing since its first miss is left to the SilenceDetector.
        if (gateway.missedTicks >= maxMissedTicks && gateway.silenceTicks <= tick - gateway.firstMissTick) {
            gateway.isSlow = true;
            gateway.missedTicks = RECOVERY_TICKS;
            gateway.comparisonEndTick = tick - PAUSE_TICKS;
        }
    }

    /** The choice differs between comparisons, because the neighbours in the list may share the suspect's site. */
    private List<Integer> listWitnesses(int index) {
        int otherCount = gateways.size() - 1;
        List<Integer> witnesses = new ArrayList<>();
        for (int count = 0; count < Math.min(otherCount, WITNESS_COUNT); count++) {
            int offset = 1 + Math.floorMod(gateways.get(index).comparisonStartTick + count, otherCount);
            witnesses.add((index + offset) % gateways.size());
        }
        return witnesses;
    }
}
