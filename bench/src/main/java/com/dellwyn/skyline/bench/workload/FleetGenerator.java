package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Update;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;

/**
 * Generates the initial fleet and an endless stream of updates on a virtual clock that starts at 0. Each update is
 * valid after those before it. Not thread-safe.
 */
public final class FleetGenerator {
    private final FleetLayout layout;
    private final Fleet fleet;
    private final UpdateSource source;

    /** By truck id, the highest {@code observed_at_ms} that has been delivered. */
    private final Object2LongMap<String> newestTimesMs = new Object2LongOpenHashMap<>();

    public FleetGenerator(Workload workload) {
        Profile profile = workload.createProfile();
        SplittableRandom random = workload.createRandom(0);
        layout = FleetLayout.create(workload, profile);
        fleet = new Fleet(workload, profile, layout, random);
        SteadyUpdates steadyUpdates = new SteadyUpdates(workload, profile, layout, fleet, random);
        List<UpdateSource> sources = new ArrayList<>();
        sources.add(new DominantUpdates(profile.dominants(), layout, fleet, random));
        if (workload.hasVariant(Variant.REPRICING)) {
            sources.add(RepricingRounds.createForFleet(layout, fleet, steadyUpdates));
        }
        if (profile.depots().carrierCount() > 0) {
            sources.add(RepricingRounds.createForCarriers(profile.depots(), layout, fleet));
        }
        sources.add(steadyUpdates);
        UpdateSource merged = new MergedSource(List.copyOf(sources));
        source = profile.updates().providerInterval() > 0 ? new ProviderOutage(merged) : merged;
    }

    public int getTruckCount() {
        return layout.truckCount();
    }

    /** Returns an update with all fields of a truck. The initial fleet is this for each index, in order. */
    public Update createFullUpdate(int truckIndex) {
        return fleet.createFullUpdate(truckIndex, 0);
    }

    /** Returns the virtual time at which the next update is due. It never decreases. */
    public double getNextUpdateSeconds() {
        return source.getNextSeconds();
    }

    /**
     * Returns the next update. Only the reports of a telematics provider have an {@code observed_at_ms}.
     *
     * @param toEpochMs converts a virtual time in ms to Unix time, which must be later than the load of the fleet
     */
    public Delivery createNextDelivery(LongUnaryOperator toEpochMs) {
        Update update = source.createNextUpdate();
        if (!update.hasObservedAtMs()) {
            return new Delivery(update, false);
        }
        long timeMs = toEpochMs.applyAsLong(update.getObservedAtMs());
        long newestTimeMs = newestTimesMs.getOrDefault(update.getTruckId(), Long.MIN_VALUE);
        newestTimesMs.put(update.getTruckId(), Math.max(newestTimeMs, timeMs));
        return new Delivery(update.toBuilder().setObservedAtMs(timeMs).build(), timeMs <= newestTimeMs);
    }

    /** Like {@link #createNextDelivery}, but without {@code observed_at_ms}, so that an obsolete report applies too. */
    public Update createNextUpdate() {
        Update update = source.createNextUpdate();
        return update.hasObservedAtMs() ? update.toBuilder().clearObservedAtMs().build() : update;
    }

    /** Of two updates that are due at once, that of the earlier source comes first. */
    private record MergedSource(List<UpdateSource> sources) implements UpdateSource {
        @Override
        public double getNextSeconds() {
            return findNextSource().getNextSeconds();
        }

        @Override
        public Update createNextUpdate() {
            return findNextSource().createNextUpdate();
        }

        private UpdateSource findNextSource() {
            UpdateSource next = sources.getFirst();
            for (UpdateSource other : sources) {
                next = other.getNextSeconds() < next.getNextSeconds() ? other : next;
            }
            return next;
        }
    }
}
