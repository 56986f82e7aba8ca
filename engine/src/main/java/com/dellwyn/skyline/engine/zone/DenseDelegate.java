package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.dense.DenseEvaluator;
import com.dellwyn.skyline.engine.dense.DenseQuery;
import com.dellwyn.skyline.engine.dense.DenseWork;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Box;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Passes trucks between their certificates and the {@link DenseEvaluator}, so that exactly one of them evaluates each.
 * A truck is delegated if the {@link OverlapDetector} selects it, or once its certificate has recently cost too much. It returns when an
 * update leaves it with few pickups or a far smaller cloud. One side removes its entries, the other upserts them, and the
 * {@link AnswerWriter} cancels the removals.
 */
final class DenseDelegate {

    /** A delegated truck returns if fewer pickups are within the reach that its certificate had. */
    private static final int MIN_PICKUP_COUNT = 2;

    /** The trucks of an overlap are delegated if it has this many different pickups. */
    private static final int MIN_OVERLAP_PICKUP_COUNT = 4;

    /** A truck with few fixes is not delegated if more rivals overlap it for each pickup near its cloud. */
    private static final int MAX_RIVALS_PER_PICKUP = 2;

    /** It also returns if its cloud shrinks to this share. */
    private static final float MIN_RADIUS_SHARE = 1 / 8f;

    /** A prime, so that consecutive inspections are far apart and reach all queries. */
    private static final int INSPECTION_STRIDE = 1_000_003;

    /** What a truck's cloud and certificate were when it was delegated. */
    private record Delegation(float radius, float reach) {}

    private final DenseEvaluator evaluator;
    private final CertifiedFleet fleet;
    private final TruckOwners owners;
    private final ZoneTrucks trucks;
    private final PartTable parts;
    private final WorkMeter meter;
    private final OverlapDetector detector;

    /** The reach of each slot that the detector has selected for the next batch. */
    private final Int2DoubleOpenHashMap detectedSlots = new Int2DoubleOpenHashMap();

    private final int minCloudPickupCount;
    private final Int2ObjectOpenHashMap<Delegation> delegations = new Int2ObjectOpenHashMap<>();
    private final Certificate view = new Certificate();
    private final Frontier frontier = new Frontier();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private int inspectedIndex;

    DenseDelegate(
            CertifiedFleet fleet,
            TruckOwners owners,
            PartTable parts,
            WorkMeter meter,
            WorkLimits limits,
            Parallelism parallelism) {
        this.fleet = fleet;
        this.owners = owners;
        this.parts = parts;
        this.meter = meter;
        detector = new OverlapDetector(fleet, owners, parts, limits.minOverlapFixCount());
        minCloudPickupCount = limits.minCloudPickupCount();
        trucks = owners.trucks;
        evaluator = new DenseEvaluator(trucks.current, fleet.getIndex(), this::visitSlots, limits, parallelism);
    }

    int getTruckCount() {
        return delegations.size();
    }

    /** Returns whether the next batch may delegate trucks. */
    boolean hasCostlyTrucks() {
        return meter.hasCostlyTrucks();
    }

    /** Returns how many batches can delegate every truck. */
    int countBatchesToDelegateAll() {
        return Math.ceilDiv(
                fleet.getTrucks().getTruckCount(), fleet.getSizeLimits().maxDelegationsPerBatch());
    }

    /** Between batches, selects the trucks that overlap at any of {@code pickups} for the next. Returns whether there are any. */
    boolean detectOverlaps(List<Query> pickups, Supplier<Query[]> openQueries) {
        for (Query query : pickups) {
            OverlapDetector.Overlap overlap = detector.findOverlap(query);
            if (overlap != null
                    && countPickupsWithin(overlap.area(), openQueries.get())
                                    + countPickupsWithin(
                                            overlap.area(),
                                            pickups.stream()
                                                    .filter(other -> !other.isOpen())
                                                    .toArray(Query[]::new))
                            >= MIN_OVERLAP_PICKUP_COUNT) {
                IntStream.of(detector.findSlots(overlap))
                        .forEach(slot -> detectedSlots.put(slot, overlap.area().radius()));
                break;
            }
        }
        return !detectedSlots.isEmpty();
    }

    /** The same for the next of all {@code queries} in turn, since trucks may gather around standing pickups. */
    void detectNextOverlap(Query[] queries) {
        if (queries.length > 0) {
            inspectedIndex = (inspectedIndex + INSPECTION_STRIDE) % queries.length;
            detectOverlaps(List.of(queries[inspectedIndex]), () -> queries);
        }
    }

    long getTruckBytes() {
        return evaluator.getTruckBytes();
    }

    long getPairBytes() {
        return evaluator.getPairBytes();
    }

    DenseWork getWork() {
        return evaluator.getWork();
    }

    /** Must follow the batch's changes of the parts, and precede its certificates. */
    void reassignTrucks(Query[] queries) {
        for (int position = 0; position < owners.changedOwners.size() && !delegations.isEmpty(); position++) {
            int slot = owners.changedOwners.getInt(position);
            Delegation delegation = delegations.get(slot);
            if (delegation != null) {
                boolean stays = owners.exists(slot) && isStillDense(slot, delegation, queries);
                // The truck may have new parts.
                setDelegated(slot, stays);
                if (!stays) {
                    delegations.remove(slot);
                    evaluator.releaseTruck(slot);
                }
            }
        }
        IntArrayList costlySlots = meter.takeCostlySlots(
                trucks.current.getSlotLimit(), fleet.getSizeLimits().maxDelegationsPerBatch());
        for (int position = 0; position < costlySlots.size(); position++) {
            int slot = costlySlots.getInt(position);
            if (owners.exists(slot) && !delegations.containsKey(slot) && coversManyPickups(slot, queries)) {
                delegateTruck(slot, measureReach(slot));
            }
        }
        if (!detectedSlots.isEmpty()) {
            detectedSlots
                    .keySet()
                    .intStream()
                    .filter(slot -> owners.exists(slot) && !delegations.containsKey(slot))
                    .forEach(slot -> delegateTruck(slot, (float) detectedSlots.get(slot)));
            detectedSlots.clear();
            detectedSlots.trim();
        }
    }

    private void delegateTruck(int slot, float reach) {
        delegations.put(slot, new Delegation(getBall(slot).radius(), reach));
        setDelegated(slot, true);
        evaluator.adoptTruck(slot);
    }

    /** Must follow the batch's certificates, and precede the publication of the trucks. {@link #drainResults} must follow for each query. */
    void applyChanges() {
        evaluator.applyChanges(trucks.changedSlots, slot -> owners.findTruck(slot, true, buffer));
    }

    int getResultCount() {
        return evaluator.getResultCount();
    }

    /** Evaluates queries that are new or have new parameters. {@link #drainResults} must follow for each. */
    void evaluateQueries(List<Query> queries) {
        for (Query query : queries) {
            QueryParameters parameters = query.parameters;
            DenseQuery.Request request = new DenseQuery.Request(
                    parameters.pickup(),
                    parameters.getCutoff(),
                    parameters.worstCriteria(),
                    parameters.maxSquaredChord(),
                    parameters.includesDetails());
            if (query.dense == null) {
                query.dense = evaluator.openQuery(request);
            } else {
                evaluator.moveQuery(query.dense, request);
            }
        }
        evaluator.evaluateNewRequests();
    }

    /** Calls for different queries may be concurrent. */
    void drainResults(Query query, DenseEvaluator.ChangeConsumer consumer) {
        evaluator.drainResults(Objects.requireNonNull(query.dense), consumer);
    }

    void closeQuery(Query query) {
        evaluator.closeQuery(Objects.requireNonNull(query.dense));
        query.dense = null;
    }

    private int visitSlots(int part, int maxCount, IntConsumer visitor) {
        return owners.visitSlots(parts.getOwner(part), maxCount, visitor);
    }

    private void setDelegated(int slot, boolean isDelegated) {
        for (int part = parts.getFirstPart(slot); part != PartTable.NONE; part = parts.getNextPart(part)) {
            fleet.setDelegated(part, isDelegated);
        }
    }

    /**
     * Shared proofs pay only among many pickups: elsewhere most rivals are witnesses or harmless. And each change of an
     * overlapping rival costs them work, where a partial certificate ignores the rivals that it does not list.
     */
    private boolean coversManyPickups(int slot, Query[] queries) {
        // A certificate's work per pickup grows with the square of the number of fixes.
        int fixCount = TruckRecord.getFixCount(trucks.current.readTruck(slot, buffer));
        int rivalsPerPickup = Math.max(MAX_RIVALS_PER_PICKUP, fixCount * fixCount / 16);
        for (int part = parts.getFirstPart(slot); part != PartTable.NONE; part = parts.getNextPart(part)) {
            Ball ball = fleet.getTrucks().getBall(part);
            int pickupCount = countPickupsWithin(ball.withRadius(2 * ball.radius()), queries);
            if (minCloudPickupCount == 0
                    || (pickupCount >= minCloudPickupCount
                            && countRivals(part) <= (long) rivalsPerPickup * pickupCount)) {
                return true;
            }
        }
        return false;
    }

    private int countRivals(int part) {
        TruckIndex index = fleet.getIndex();
        Box box = index.getPlane().enclose(fleet.getTrucks().getBall(part));
        return index.searchDominators(frontier, fleet.getTrucks().getCriteria(part), box, false);
    }

    /** Queries at one pickup are adjacent, and count once. */
    private static int countPickupsWithin(Ball ball, Query[] queries) {
        int pickupCount = 0;
        for (int index = 0; index < queries.length; index++) {
            Query query = queries[index];
            boolean isNear = ball.computeChord((float) query.x, (float) query.y, (float) query.z) <= ball.radius();
            pickupCount +=
                    isNear && (index == 0 || !query.parameters.pickup().equals(queries[index - 1].parameters.pickup()))
                            ? 1
                            : 0;
        }
        return pickupCount;
    }

    private boolean isStillDense(int slot, Delegation delegation, Query[] queries) {
        Ball ball = getBall(slot);
        float limit = delegation.reach() + ball.radius();
        int pickupCount = 0;
        for (int index = 0; index < queries.length && pickupCount < MIN_PICKUP_COUNT; index++) {
            Query query = queries[index];
            pickupCount += ball.computeChord((float) query.x, (float) query.y, (float) query.z) <= limit ? 1 : 0;
        }
        return pickupCount == MIN_PICKUP_COUNT && ball.radius() >= MIN_RADIUS_SHARE * delegation.radius();
    }

    /** Returns the reach that the truck's certificates had before the batch. A new part has none yet. */
    private float measureReach(int slot) {
        float reach = 0;
        for (int part = parts.getFirstPart(slot); part != PartTable.NONE; part = parts.getNextPart(part)) {
            if (fleet.getCertificates().contains(part)) {
                fleet.getCertificates().view(part, view);
                reach = Math.max(reach, view.getReach());
            }
        }
        return reach;
    }

    private Ball getBall(int slot) {
        return Candidate.getBall(trucks.current.readTruck(slot, buffer));
    }
}
