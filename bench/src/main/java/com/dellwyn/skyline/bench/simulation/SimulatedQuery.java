package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.bench.oracle.ExpectedAnswer;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.engine.zone.AnswerSink;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.engine.zone.Window;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.model.Quantity;
import com.dellwyn.skyline.server.model.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A client's view of one query: the answer that it built from deltas. */
public final class SimulatedQuery implements AnswerSink {
    private final BiConsumer<Query, QueryParameters> mover;
    private final Consumer<Query> closer;
    private final Map<String, Member> members = new HashMap<>();
    private final boolean isPrivate;

    /** The removals of trucks that were no members, since the last {@link #verifyAnswer}. */
    private final List<String> unmatchedRemovals = new ArrayList<>();

    private @Nullable ExpectedAnswer lastExpected;
    private Query query;
    private Subscribe request;
    private QueryParameters parameters;
    private boolean acceptsAnyRemoval;
    private int totalCount;
    private int digest;

    /** Opens {@code request} in {@code zone}. */
    public SimulatedQuery(Zone zone, Subscribe request) {
        this(zone, request, query -> zone.openQueries(List.of(query)));
    }

    /** With {@code isPrivate}, the query applies the filters of {@code request}. Otherwise the zone does. */
    public SimulatedQuery(Zone zone, Subscribe request, boolean isPrivate) {
        this(request, isPrivate, query -> zone.openQueries(List.of(query)), zone::moveQuery, zone::closeQuery);
    }

    /** Leaves the opening to {@code opener}. */
    SimulatedQuery(Zone zone, Subscribe request, Consumer<Query> opener) {
        this(request, opener, zone::moveQuery, zone::closeQuery);
    }

    SimulatedQuery(
            Subscribe request,
            Consumer<Query> opener,
            BiConsumer<Query, QueryParameters> mover,
            Consumer<Query> closer) {
        this(request, false, opener, mover, closer);
    }

    private SimulatedQuery(
            Subscribe request,
            boolean isPrivate,
            Consumer<Query> opener,
            BiConsumer<Query, QueryParameters> mover,
            Consumer<Query> closer) {
        this.isPrivate = isPrivate;
        this.mover = mover;
        this.closer = closer;
        this.request = request;
        parameters = toParameters(request, isPrivate);
        query = new Query(parameters, this);
        opener.accept(query);
    }

    /** A window gets a slack of 1 to 3, so that a small answer exceeds it. */
    public static QueryParameters toParameters(Subscribe request) {
        return toParameters(request, false);
    }

    /** The names in {@code request} must be normalized. */
    static TruckSelector toSelector(Subscribe request) {
        return new TruckSelector(
                request.getEquipment(),
                request.getRequireTags().getNamesList(),
                request.hasOnlyCarriers() ? request.getOnlyCarriers().getNamesList() : null,
                request.getExcludeCarriers().getNamesList());
    }

    public static QueryParameters toParameters(Subscribe request, boolean isPrivate) {
        Point pickup = Point.fromE7(
                Quantity.LATITUDE.toStored("lat", request.getPickup().getLat()),
                Quantity.LONGITUDE.toStored("lon", request.getPickup().getLon()));
        boolean hasLimits = request.hasMaxPricePerMile() || request.getMinRating() > 0 || request.getMinHoursLeft() > 0;
        int maxPrice = request.hasMaxPricePerMile()
                ? Quantity.PRICE.toStored("max_price_per_mile", request.getMaxPricePerMile())
                : Criteria.MAX_PRICE;
        long worstCriteria = hasLimits
                ? Criteria.pack(
                        maxPrice,
                        Quantity.RATING.toStored("min_rating", request.getMinRating()),
                        Quantity.HOURS.toStored("min_hours_left", request.getMinHoursLeft()))
                : Criteria.WORST;
        long maxSquaredChord = request.hasMaxDistanceMiles()
                ? Point.convertToSquaredChord(request.getMaxDistanceMiles())
                : Long.MAX_VALUE;
        return new QueryParameters(
                pickup,
                request.getThreshold(),
                worstCriteria,
                maxSquaredChord,
                request.getIncludeDetails() || request.hasLimit(),
                request.hasLimit() ? toWindow(request).withSlack(1 + request.getLimit() % 3) : null,
                isPrivate ? toSelector(request) : TruckSelector.ALL);
    }

    public static Window toWindow(Subscribe request) {
        return Windows.toWindow(
                request.getOrderBy(), request.getScoreWeights(), request.getOffset(), request.getLimit());
    }

    /** For a threshold within the tolerance of a probability, where a zone also removes trucks that may be no members. */
    void acceptAnyRemoval() {
        acceptsAnyRemoval = true;
    }

    /** Returns the removals of trucks that were no members, which the next {@link #verifyAnswer} would check. */
    List<String> getUnmatchedRemovals() {
        return unmatchedRemovals;
    }

    Query getQuery() {
        return query;
    }

    Subscribe getRequest() {
        return request;
    }

    int getTotalCount() {
        return totalCount;
    }

    Map<String, Double> getProbabilities() {
        return members.values().stream().collect(Collectors.toMap(Member::getTruckId, Member::getProbability));
    }

    void move(Subscribe newRequest) {
        request = newRequest;
        parameters = toParameters(newRequest, isPrivate);
        mover.accept(query, parameters);
    }

    /** Passes the open query, or a new one in its place, to {@code resumer}, and keeps the answer. */
    void resume(boolean keepsQuery, Consumer<Query> resumer) {
        if (!keepsQuery) {
            close();
            query = new Query(parameters, this);
        }
        resumer.accept(query);
    }

    void close() {
        closer.accept(query);
    }

    /** Throws an AssertionError unless the answer is the oracle's. */
    public void verifyAnswer(Oracle oracle) {
        ExpectedAnswer expected = oracle.computeAnswer(request);
        for (String truckId : unmatchedRemovals) {
            // A zone also tracks the trucks just below the threshold, and sends their changes as removals.
            if (!expected.isBorderline(truckId) && (lastExpected == null || !lastExpected.isBorderline(truckId))) {
                throw createRemovalError(truckId);
            }
        }
        unmatchedRemovals.clear();
        lastExpected = expected;
        List<String> differences = expected.findDifferences(members.values(), totalCount);
        if (!differences.isEmpty()) {
            throw new AssertionError("wrong answer: " + differences.getFirst());
        }
    }

    @Override
    public void onUpsert(byte[] truck, double probability) {
        Member.Builder member = Member.newBuilder().setProbability(probability).setTruckId(TruckRecord.getId(truck));
        if (parameters.includesDetails()) {
            member.setTruck(Messages.toTruck(truck))
                    .setExpectedDistanceMiles(Candidate.computeExpectedMiles(truck, parameters.pickup()));
        }
        members.put(member.getTruckId(), member.build());
    }

    @Override
    public void onWindowSummary(int newTotalCount, int newDigest) {
        totalCount = newTotalCount;
        digest = newDigest;
    }

    @Override
    public boolean tryResumeWindow(int zoneDigest) {
        if (zoneDigest != digest) {
            // Only a probability can differ between zones.
            if (!acceptsAnyRemoval && !request.getOrderBy().equals("probability")) {
                throw new AssertionError("the window has the digest " + zoneDigest + ", expected " + digest);
            }
            members.clear();
        }
        return zoneDigest == digest;
    }

    @Override
    public void onChangesComplete() {}

    @Override
    public void onRemoval(byte[] truck) {
        String truckId = TruckRecord.getId(truck);
        if (members.remove(truckId) != null) {
            return;
        }
        if (request.hasLimit()) {
            throw createRemovalError(truckId);
        }
        if (!acceptsAnyRemoval) {
            unmatchedRemovals.add(truckId);
        }
    }

    private static AssertionError createRemovalError(String truckId) {
        return new AssertionError("wrong answer: removal of " + truckId + ", which is no member");
    }
}
