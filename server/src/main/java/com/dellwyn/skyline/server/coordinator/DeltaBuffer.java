package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.AnswerSink;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.proto.QueryDelta;

/** Encodes the unsent changes of one query as its client will receive them. */
final class DeltaBuffer implements AnswerSink {
    private final long queryKey;
    private final PackedChanges changes = new PackedChanges();
    private QueryParameters parameters;
    private boolean includesDetails;
    private int revision;

    DeltaBuffer(long queryKey, QueryParameters parameters, int revision) {
        this.queryKey = queryKey;
        this.parameters = parameters;
        startRevision(parameters, revision);
    }

    void startRevision(QueryParameters newParameters, int newRevision) {
        parameters = newParameters;
        includesDetails = newParameters.includesDetails();
        revision = newRevision;
    }

    boolean isEmpty() {
        return changes.getByteCount() == 0;
    }

    QueryDelta drainDelta(boolean isReset) {
        return QueryDelta.newBuilder()
                .setQueryKey(queryKey)
                .setRevision(revision)
                .setReset(isReset)
                .setChanges(changes.drain())
                .build();
    }

    @Override
    public void onUpsert(byte[] truck, double probability) {
        if (includesDetails) {
            changes.addDetailedUpsert(
                    truck, TruckRecord.ID_OFFSET, TruckRecord.getIdLength(truck), encodeMember(truck, probability));
        } else {
            changes.addUpsert(truck, TruckRecord.ID_OFFSET, TruckRecord.getIdLength(truck), probability);
        }
    }

    @Override
    public void onRemoval(byte[] truck) {
        changes.addRemoval(truck, TruckRecord.ID_OFFSET, TruckRecord.getIdLength(truck));
    }

    private byte[] encodeMember(byte[] truck, double probability) {
        return Member.newBuilder()
                .setTruckId(TruckRecord.getId(truck))
                .setProbability(probability)
                .setTruck(Messages.toTruck(truck))
                .setExpectedDistanceMiles(Candidate.computeExpectedMiles(truck, parameters.pickup()))
                .setFixesObservedAtMs(TruckRecord.getFixTimeMs(truck))
                .build()
                .toByteArray();
    }
}
