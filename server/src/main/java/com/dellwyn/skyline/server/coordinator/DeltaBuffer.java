package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.AnswerSink;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.proto.QueryDelta;
import java.util.function.Consumer;

/** Encodes the unsent changes of one query as its client will receive them. */
final class DeltaBuffer implements AnswerSink {
    private final long queryKey;
    private final PackedChanges changes;
    private final Consumer<QueryDelta> output;
    private QueryParameters parameters;
    private boolean includesDetails;
    private int revision;
    private boolean isReset = true;

    /** The queries of a zone may share {@code changes}, since their changes never interleave. */
    DeltaBuffer(
            long queryKey,
            QueryParameters parameters,
            int revision,
            PackedChanges changes,
            Consumer<QueryDelta> output) {
        this.queryKey = queryKey;
        this.parameters = parameters;
        this.changes = changes;
        this.output = output;
        startRevision(parameters, revision);
    }

    void startRevision(QueryParameters newParameters, int newRevision) {
        parameters = newParameters;
        includesDetails = newParameters.includesDetails();
        revision = newRevision;
    }

    @Override
    public void onChangesComplete() {
        output.accept(QueryDelta.newBuilder()
                .setQueryKey(queryKey)
                .setRevision(revision)
                .setReset(isReset)
                .setChanges(changes.drain())
                .build());
        isReset = false;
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
