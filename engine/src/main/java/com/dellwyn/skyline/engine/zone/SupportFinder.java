package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Box;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Plane;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.stream.Filter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the candidates that support a filter, and designs filters that both sides can keep for long. */
final class SupportFinder implements TruckIndex.Visitor {
    @SuppressWarnings("ArrayRecordComponent") // Designs are never compared or modified.
    record Design(Filter filter, int[] supporterSlots) {}

    /** A candidate, with the strongest filter that it supports. */
    private record Supporter(int slot, Filter strongest, boolean isSaturated) {
        int getPrice() {
            return Criteria.getPrice(strongest.criteria());
        }
    }

    /** A search ends after this many supporters that are not saturated, or after three times as many in all. */
    private static final int MAX_SUPPORTER_COUNT = 6;

    /** A truck that has no filter after this many dominators stays a candidate, which costs less than searching on. */
    private static final int MAX_DESIGN_VISIT_COUNT = 512;

    /** How far a hidden truck may approach the zone before it escapes its filter. */
    private static final float MAX_CHORD_SLACK = (float) (15_000 * Direction.METRE);

    private static final Comparator<Supporter> BY_PREFERENCE = Comparator.comparingInt(
            supporter -> supporter.getPrice() + (supporter.isSaturated() ? Criteria.MAX_PRICE + 1 : 0));

    private final Frontier frontier = new Frontier();
    private final Area area;
    private final CertifiedFleet fleet;
    private final TruckTable trucks;
    private final SupportCounts counts;
    private final List<Supporter> supporters = new ArrayList<>();
    private Filter filter = new Filter(0, 0, 0, 0, 0);
    private int unsaturatedCount;
    private int remainingVisitCount;

    SupportFinder(Area area, CertifiedFleet fleet, SupportCounts counts) {
        this.counts = counts;
        this.area = area;
        this.fleet = fleet;
        trucks = fleet.getTrucks();
    }

    /** Returns a few supporters, the preferred first, or all if there are fewer. The list is reused. */
    private List<Supporter> findSupporters(TruckIndex index, Filter newFilter, int maxVisitCount) {
        remainingVisitCount = maxVisitCount;
        filter = newFilter;
        Box box = encloseCorner(index.getPlane(), 0);
        for (int corner = 1; corner < Area.CORNER_COUNT; corner++) {
            box = box.intersect(encloseCorner(index.getPlane(), corner));
        }
        supporters.clear();
        unsaturatedCount = 0;
        index.searchDominators(frontier, filter.criteria(), box, false);
        index.visitDominators(frontier, filter.criteria(), this);
        supporters.sort(BY_PREFERENCE);
        return supporters;
    }

    /** Returns {@code supporterCount} supporters of a filter, or all if there are fewer. */
    int[] selectSupporters(Filter newFilter, int supporterCount) {
        return copySlots(findSupporters(fleet.getIndex(), newFilter, Integer.MAX_VALUE), supporterCount);
    }

    boolean isSupporter(int slot, Filter newFilter) {
        return trucks.contains(slot) && newFilter.isSupportedBy(area, trucks.getCriteria(slot), trucks.getBall(slot));
    }

    private Box encloseCorner(Plane plane, int corner) {
        return plane.enclose(
                Ball.encloseDirection(area.getCorner(corner)).withRadius(filter.getChord(corner) + Ball.MARGIN));
    }

    private static int[] copySlots(List<Supporter> found, int maxCount) {
        int[] slots = new int[Math.min(maxCount, found.size())];
        Arrays.setAll(slots, rank -> found.get(rank).slot());
        return slots;
    }

    /** Returns a filter between a present truck and {@code supporterCount} witnesses against it, if it has that many. */
    @Nullable
    Design designFilter(int slot, int supporterCount) {
        return designFilter(fleet.getIndex(), trucks.getCriteria(slot), trucks.getBall(slot), supporterCount);
    }

    /** The same for a truck that is not present, with the witnesses in {@code index}. */
    @Nullable
    Design designFilter(TruckIndex index, byte[] truck, int supporterCount) {
        return designFilter(index, TruckRecord.getCriteria(truck), Candidate.getBall(truck), supporterCount);
    }

    private @Nullable Design designFilter(TruckIndex index, long truckCriteria, Ball ball, int supporterCount) {
        if (area.measureDepth(ball.x(), ball.y(), ball.z()) >= 0) {
            return null;
        }
        Filter weakest = Filter.createWeakest(area, truckCriteria, ball);
        List<Supporter> found = findSupporters(index, weakest, MAX_DESIGN_VISIT_COUNT);
        if (found.size() < supporterCount) {
            return null;
        }
        List<Supporter> chosen = found.subList(0, supporterCount);
        float slack = MAX_CHORD_SLACK;
        int supporterPrice = 0;
        for (Supporter supporter : chosen) {
            supporterPrice = Math.max(supporterPrice, supporter.getPrice());
            for (int corner = 0; corner < Area.CORNER_COUNT; corner++) {
                slack = Math.min(
                        slack, (weakest.getChord(corner) - supporter.strongest().getChord(corner)) / 2);
            }
        }
        // Of the static criteria only the price changes often, so the others are left as weak as possible.
        long criteria = weakest.criteria();
        int price = Math.ceilDiv(Criteria.getPrice(criteria) + supporterPrice, 2);
        Filter designed = new Filter(
                Criteria.pack(price, Criteria.getRating(criteria), Criteria.getHours(criteria)),
                weakest.chord0() - slack,
                weakest.chord1() - slack,
                weakest.chord2() - slack,
                weakest.chord3() - slack);
        return new Design(designed, copySlots(chosen, supporterCount));
    }

    @Override
    public boolean visitDominator(int slot) {
        if (isSupporter(slot, filter)) {
            boolean isSaturated = counts.isSaturated(slot);
            Filter strongest = Filter.createStrongest(area, trucks.getCriteria(slot), trucks.getBall(slot));
            supporters.add(new Supporter(slot, strongest, isSaturated));
            unsaturatedCount += isSaturated ? 0 : 1;
        }
        return --remainingVisitCount > 0
                && unsaturatedCount < MAX_SUPPORTER_COUNT
                && supporters.size() < 3 * MAX_SUPPORTER_COUNT;
    }
}
