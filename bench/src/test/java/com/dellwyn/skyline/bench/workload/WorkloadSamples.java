package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.oracle.Oracle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Collects and measures the output of the generators. */
final class WorkloadSamples {
    private WorkloadSamples() {}

    static Position toPosition(Pickup pickup) {
        return new Position(pickup.getLat(), pickup.getLon());
    }

    static Geography createGeography(Workload workload) {
        return new Geography(workload.seed(), workload.createProfile());
    }

    static Position toPosition(Fix fix) {
        return new Position(fix.getLat(), fix.getLon());
    }

    /** Returns the distance from the first fix to the farthest other one. */
    static double measureWidthMeters(Update truck) {
        Position first = toPosition(truck.getFixes(0));
        return truck.getFixesList().stream()
                .mapToDouble(fix -> first.getMetersTo(toPosition(fix)))
                .max()
                .orElseThrow();
    }

    static <T> double computeShare(List<T> items, Predicate<T> predicate) {
        return (double) items.stream().filter(predicate).count() / items.size();
    }

    static List<Update> createFleet(FleetGenerator generator) {
        return IntStream.range(0, generator.getTruckCount())
                .mapToObj(generator::createFullUpdate)
                .toList();
    }

    static Oracle loadFleet(FleetGenerator generator) {
        Oracle oracle = new Oracle();
        createFleet(generator).forEach(oracle::applyUpdate);
        return oracle;
    }

    static List<Update> createUpdates(FleetGenerator generator, double endSeconds) {
        List<Update> updates = new ArrayList<>();
        while (generator.getNextUpdateSeconds() < endSeconds) {
            updates.add(generator.createNextUpdate());
        }
        return updates;
    }
}
