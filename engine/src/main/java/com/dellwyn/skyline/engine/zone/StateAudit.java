package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.zone.ProductBlock.CUTOFF;
import static com.dellwyn.skyline.engine.zone.ProductBlock.PRODUCTS;
import static com.dellwyn.skyline.engine.zone.ProductBlock.VALUE;
import static com.dellwyn.skyline.engine.zone.ProductBlock.WIDTH;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.ZoneStates.TruckState;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/**
 * Checks the invariants of {@link ZoneStates} against probabilities that it computes from all trucks, without the index or the
 * certificates. An outdated value can otherwise stay hidden until a later move or resumption sends it. Each instance serves one audit.
 */
final class StateAudit {
    private final CertifiedFleet fleet;
    private final TruckOwners owners;
    private final PartTable parts;
    private final StoredAnswers stored;
    private final Probability probability = new Probability();
    private final Int2ObjectMap<byte[]> trucksByOwner = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectMap<TruckState> statesByOwner = new Int2ObjectLinkedOpenHashMap<>();
    private final IdentityHashMap<QueryGroup, Int2DoubleMap> exactValues = new IdentityHashMap<>();

    StateAudit(CertifiedFleet fleet, TruckOwners owners, PartTable parts, StoredAnswers stored) {
        this.fleet = fleet;
        this.owners = owners;
        this.parts = parts;
        this.stored = stored;
        for (int slot = 0; slot < owners.trucks.current.getSlotLimit(); slot++) {
            if (owners.trucks.current.contains(slot)) {
                trucksByOwner.put(owners.getOwner(slot), owners.trucks.current.copyTruck(slot));
                statesByOwner.put(owners.getOwner(slot), ZoneStates.classifyTruck(slot, fleet, owners, parts, stored));
            }
        }
    }

    /** Requires the same trucks and values in {@code frontier} as in {@code rebuilt}. */
    static void auditFrontier(Query query, QueryFrontier frontier, QueryFrontier rebuilt) {
        Int2DoubleMap values = new Int2DoubleOpenHashMap(
                Arrays.copyOf(frontier.slots, frontier.size), Arrays.copyOf(frontier.values, frontier.size));
        for (int row = 0; row < rebuilt.size; row++) {
            require(values.containsKey(rebuilt.slots[row]), "is missing from a frontier", rebuilt.slots[row]);
            // Rounding can put either value below the cutoff.
            double exactValue = Math.max(rebuilt.values[row], query.cutoff);
            requireValue(rebuilt.slots[row], values.remove(rebuilt.slots[row]), exactValue, query.cutoff);
        }
        values.keySet().forEach(slot -> require(false, "has a witness, but is in a frontier", slot));
    }

    void auditQueries(List<Query> queries) {
        queries.forEach(this::auditQuery);
        int keptCount = 0;
        for (int owner : trucksByOwner.keySet()) {
            TruckProducts products = stored.getKeptProducts().findProducts(owner);
            require((products != null) == (getState(owner) == TruckState.KEPT), "is only partly adopted", owner);
            if (products != null) {
                keptCount++;
                auditProducts(products, queries);
            }
        }
        if (keptCount != stored.getKeptTruckCount()) {
            throw new IllegalStateException("wrong state: a truck without a certificate keeps its products");
        }
    }

    private void auditQuery(Query query) {
        Int2DoubleMap denseValues = new Int2DoubleOpenHashMap();
        Objects.requireNonNull(query.dense).visitMembers(denseValues::put);
        for (int owner : denseValues.keySet()) {
            require(getState(owner) == TruckState.DENSE, "has a dense value, but is not dense", owner);
        }
        for (int owner : query.storedValues.keySet()) {
            require(storesValues(owner), "has a stored value, but its state has none", owner);
        }
        for (int part : query.watchesByPart.keySet()) {
            boolean isValid =
                    fleet.isWatching(part) && !stored.isKept(part) && !query.watchesByPart.get(part).isReached;
            require(isValid, "has an outdated watch", parts.getOwner(part));
        }
        for (int owner : trucksByOwner.keySet()) {
            boolean isDense = getState(owner) == TruckState.DENSE;
            if (isDense || storesValues(owner)) {
                double value = (isDense ? denseValues : query.storedValues).get(owner);
                boolean isAdmitted = query.parameters.admitsCriteria(trucksByOwner.get(owner));
                requireValue(owner, value, isAdmitted ? getExactValue(owner, query.getGroup()) : 0, query.cutoff);
            }
            if (getState(owner) == TruckState.PARTIAL || getState(owner) == TruckState.WATCHED) {
                boolean isWatched = query.watchesByPart.containsKey(parts.getFirstPart(owner));
                require(isWatched || !query.storedValues.containsKey(owner), "has a value without a watch", owner);
            }
        }
    }

    private void auditProducts(TruckProducts products, List<Query> queries) {
        int owner = products.owner;
        require(!products.isPending && !products.isOutdated, "has products that missed their update", owner);
        for (Query query : queries) {
            QueryGroup group = query.getGroup();
            ProductBlock block = products.findBlock(group);
            boolean isCovered = !query.parameters.admitsCriteria(trucksByOwner.get(owner))
                    || (block != null && block.numbers[CUTOFF + block.findLane(group)] <= query.cutoff)
                    || Verdict.fromOrdinal(fleet.getCertificates().classify(products.part, group.direction))
                            == Verdict.PRUNED;
            require(isCovered, "has neither a lane nor a witness for a query", owner);
        }
        for (ProductBlock block : products.blocks) {
            for (int index = 0; index < block.rivalCount; index++) {
                int rival = block.getRival(index);
                boolean isFollowed = trucksByOwner.containsKey(rival)
                        && stored.getKeptProducts().hasReverseEntry(rival, owner);
                require(isFollowed, "has the factor of a rival whose changes it misses", owner);
            }
            for (int lane = 0; lane < WIDTH; lane++) {
                if ((block.usedLanes & 1 << lane) != 0 && !block.getGroup(lane).isEmpty()) {
                    auditLane(owner, block, lane);
                }
            }
        }
    }

    private void auditLane(int owner, ProductBlock block, int lane) {
        QueryGroup group = block.getGroup(lane);
        double value = block.numbers[VALUE + lane];
        requireValue(owner, value, getExactValue(owner, group), block.numbers[CUTOFF + lane]);
        require(value == 0 || (block.completeLanes & 1 << lane) != 0, "has a value in an incomplete lane", owner);
        byte[] truck = trucksByOwner.get(owner);
        probability.reset(truck, group.disc.pickup(), group.disc.maxSquaredChord());
        for (int index = 0; index < block.rivalCount; index++) {
            if ((block.getRivalLanes(index) & 1 << lane) != 0) {
                applyRival(owner, block.getRival(index));
            }
        }
        double sum = 0;
        boolean hasUnderflow = false;
        for (int fix = 0; fix < TruckRecord.getFixCount(truck); fix++) {
            double product = block.numbers[PRODUCTS + fix * WIDTH + lane];
            sum += Math.abs(product);
            hasUnderflow |= product < 0;
        }
        double excess = sum - probability.getValue();
        boolean isRight =
                excess > -QueryParameters.TRACKING_MARGIN && (hasUnderflow || excess < QueryParameters.TRACKING_MARGIN);
        require(isRight, "has products that are not those of their rivals", owner);
    }

    private TruckState getState(int owner) {
        return statesByOwner.getOrDefault(owner, TruckState.ABSENT);
    }

    private boolean storesValues(int owner) {
        return trucksByOwner.containsKey(owner) && !fleet.isSufficient(parts.getFirstPart(owner));
    }

    private double getExactValue(int owner, QueryGroup group) {
        return exactValues
                .computeIfAbsent(group, _ -> new Int2DoubleOpenHashMap())
                .computeIfAbsent(owner, _ -> computeExactValue(owner, group.disc));
    }

    private double computeExactValue(int owner, QueryGroup.Disc disc) {
        byte[] truck = trucksByOwner.get(owner);
        probability.reset(truck, disc.pickup(), disc.maxSquaredChord());
        for (int rival : trucksByOwner.keySet()) {
            if (Criteria.isNoWorse(TruckRecord.getCriteria(trucksByOwner.get(rival)), TruckRecord.getCriteria(truck))) {
                applyRival(owner, rival);
                if (probability.getValue() == 0) {
                    break;
                }
            }
        }
        return probability.getValue();
    }

    private void applyRival(int owner, int rival) {
        probability.addRivals(trucksByOwner.get(rival), owners.getTruckCount(rival, false) - (rival == owner ? 1 : 0));
    }

    /** A {@code value} of 0 stands for any below {@code cutoff}. */
    private static void requireValue(int owner, double value, double exactValue, double cutoff) {
        double error = value == 0 ? exactValue - cutoff : Math.abs(value - exactValue);
        if (error > QueryParameters.TRACKING_MARGIN) {
            require(false, "has the value " + value + " at the cutoff " + cutoff + ", expected " + exactValue, owner);
        }
    }

    private static void require(boolean condition, String violation, int owner) {
        if (!condition) {
            throw new IllegalStateException("wrong state: owner " + owner + " " + violation);
        }
    }
}
