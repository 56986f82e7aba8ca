package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.index.TruckIndex;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Designs filters for trucks before they take a slot, so that a zone never holds most of a snapshot. */
final class ArrivalScreen {
    private static final int MIN_TRUCKS_PER_WORKER = 256;

    private final CertifiedFleet fleet;
    private final OfferQueue offers;
    private final int reserveDepth;
    private final Parallelism parallelism;
    private final List<SupportFinder> finders;

    ArrivalScreen(
            Area area,
            CertifiedFleet fleet,
            SupportCounts counts,
            OfferQueue offers,
            int reserveDepth,
            Parallelism parallelism) {
        this.fleet = fleet;
        this.offers = offers;
        this.reserveDepth = reserveDepth;
        this.parallelism = parallelism;
        finders = Stream.generate(() -> new SupportFinder(area, fleet, counts))
                .limit(CertifiedFleet.MAX_WORKER_COUNT)
                .toList();
    }

    /** Returns null if {@code truck} must become a candidate. It may miss witnesses that changed in the current batch. */
    SupportFinder.@Nullable Design designFilter(byte[] truck) {
        return offers.isOffering()
                ? finders.getFirst().designFilter(fleet.getLaggingIndex(), truck, reserveDepth)
                : null;
    }

    /** The same for each of {@code trucks}, on several threads. */
    SupportFinder.@Nullable Design[] designFilters(List<byte[]> trucks) {
        SupportFinder.@Nullable Design[] designs = new SupportFinder.Design[trucks.size()];
        if (offers.isOffering()) {
            TruckIndex index = fleet.getLaggingIndex();
            int workerCount = Math.clamp(trucks.size() / MIN_TRUCKS_PER_WORKER, 1, finders.size());
            parallelism.runAll(workerCount, worker -> {
                int end = (int) ((worker + 1L) * designs.length / workerCount);
                for (int position = (int) ((long) worker * designs.length / workerCount); position < end; position++) {
                    designs[position] = finders.get(worker).designFilter(index, trucks.get(position), reserveDepth);
                }
            });
        }
        return designs;
    }

    /** Returns whether all supporters of {@code design} still support its filter. */
    boolean isSupported(SupportFinder.Design design) {
        for (int slot : design.supporterSlots()) {
            if (!finders.getFirst().isSupporter(slot, design.filter())) {
                return false;
            }
        }
        return true;
    }
}
