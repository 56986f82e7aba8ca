package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.AnswerSink;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.QueryMove;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.coordinator.answer.MemberEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A query whose changes are encoded as a coordinator does. A sampled query also holds its answer. */
final class StandingQuery implements AnswerSink {
    private static final ThreadLocal<PackedChanges> ENCODERS = ThreadLocal.withInitial(PackedChanges::new);

    private final EngineCluster cluster;
    private final QueryShape shape;
    private final boolean encodesDetails;
    private final boolean isSampled;
    private final Map<String, Double> members = new HashMap<>();
    private Subscribe request;
    private Point point;
    private Zone zone;
    private Query query;
    private long entryCount;

    /** {@link #openQueries} must follow. */
    StandingQuery(EngineCluster cluster, Subscribe request, QueryShape shape, boolean isSampled) {
        this.shape = shape;
        encodesDetails = shape.encodesDetails();
        this.cluster = cluster;
        this.request = request;
        this.isSampled = isSampled;
        QueryParameters parameters = shape.toParameters(request);
        point = parameters.pickup();
        zone = cluster.findZone(point);
        query = new Query(parameters, this);
    }

    /** Opens new {@code queries} in their zones, which must be consistent. */
    static void openQueries(List<StandingQuery> queries, EngineCluster cluster, CpuTimer timer) {
        timer.timeTasks(cluster.getZones().size(), index -> {
            Zone zone = cluster.getZones().get(index);
            zone.openQueries(queries.stream()
                    .filter(standing -> standing.zone.equals(zone))
                    .map(standing -> standing.query)
                    .toList());
        });
    }

    /** Returns false, with no change, if the zone of {@code pickup} is not consistent. Ignores a move to a pickup without a zone.
     * A move within a zone is only
     * added to {@code moves}, because a coordinator runs those of one tick together.
     */
    boolean tryMove(Pickup pickup, Map<Zone, List<QueryMove>> moves) {
        Subscribe newRequest = request.toBuilder().setPickup(pickup).build();
        QueryParameters parameters = shape.toParameters(newRequest);
        if (!cluster.hasZone(parameters.pickup())) {
            return true;
        }
        Zone newZone = cluster.findZone(parameters.pickup());
        if (!newZone.isConsistent()) {
            return false;
        }
        request = newRequest;
        point = parameters.pickup();
        List<QueryMove> zoneMoves = moves.computeIfAbsent(zone, _ -> new ArrayList<>());
        zoneMoves.removeIf(move -> move.query().equals(query));
        if (newZone.equals(zone)) {
            zoneMoves.add(new QueryMove(query, parameters));
        } else {
            zone.closeQuery(query);
            members.clear();
            zone = newZone;
            query = zone.openQuery(parameters, this);
        }
        return true;
    }

    /** Throws an AssertionError unless a sampled query holds the oracle's answer at the published cut of its zone. */
    void verifyAnswer(PartitionedFleet fleet) {
        fleet.verifyAnswerAtCut(request, members, cluster.getPublishedCut(zone));
    }

    QueryParameters getParameters() {
        return shape.toParameters(request);
    }

    boolean isCutCurrent() {
        return cluster.isCutCurrent(zone);
    }

    /** Encodes an upsert of each of {@code trucks} as one change of an answer, and discards the bytes. */
    static void encodeChange(List<byte[]> trucks) {
        trucks.forEach(truck -> encodeUpsert(truck, 1));
        ENCODERS.get().drain();
    }

    /** Returns the number of upserts and removals so far, the first answer included. */
    long getEntryCount() {
        return entryCount;
    }

    @Override
    public void onUpsert(byte[] truck, double probability) {
        entryCount++;
        if (encodesDetails) {
            byte[] member = MemberEncoder.encodeMember(truck, probability, point);
            ENCODERS.get().addDetailedUpsert(truck, TruckRecord.ID_OFFSET, TruckRecord.getIdLength(truck), member);
        } else {
            encodeUpsert(truck, probability);
        }
        if (isSampled) {
            members.put(TruckRecord.getId(truck), probability);
        }
    }

    @Override
    public void onRemoval(byte[] truck) {
        entryCount++;
        ENCODERS.get().addRemoval(truck, TruckRecord.ID_OFFSET, TruckRecord.getIdLength(truck));
        if (isSampled) {
            members.remove(TruckRecord.getId(truck));
        }
    }

    @Override
    public void onChangesComplete() {
        ENCODERS.get().drain();
    }

    private static void encodeUpsert(byte[] truck, double probability) {
        ENCODERS.get().addUpsert(truck, TruckRecord.ID_OFFSET, TruckRecord.getIdLength(truck), probability);
    }
}
