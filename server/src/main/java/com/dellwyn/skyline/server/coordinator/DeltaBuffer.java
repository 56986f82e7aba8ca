package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.AnswerSink;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.server.proto.QueryDelta;
import java.util.function.Consumer;

/** Encodes the unsent changes of one query as its client will receive them. */
final class DeltaBuffer implements AnswerSink {
    private static final ThreadLocal<PackedChanges> THREAD_BUFFERS = ThreadLocal.withInitial(PackedChanges::new);

    private final long queryKey;
    private final Consumer<QueryDelta> output;
    private QueryParameters parameters;
    private boolean includesDetails;
    private int revision;
    private boolean isReset = true;
    private boolean isDeltaStarted;

    DeltaBuffer(long queryKey, QueryParameters parameters, int revision, Consumer<QueryDelta> output) {
        this.queryKey = queryKey;
        this.parameters = parameters;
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
                .setChanges(borrowBuffer().drain())
                .build());
        isReset = false;
        isDeltaStarted = false;
    }

    @Override
    public void onUpsert(byte[] truck, double probability) {
        if (includesDetails) {
            borrowBuffer()
                    .addDetailedUpsert(
                            truck,
                            TruckRecord.ID_OFFSET,
                            TruckRecord.getIdLength(truck),
                            MemberEncoder.encodeMember(truck, probability, parameters.pickup()));
        } else {
            borrowBuffer().addUpsert(truck, TruckRecord.ID_OFFSET, TruckRecord.getIdLength(truck), probability);
        }
    }

    @Override
    public void onRemoval(byte[] truck) {
        borrowBuffer().addRemoval(truck, TruckRecord.ID_OFFSET, TruckRecord.getIdLength(truck));
    }

    /** A field for the buffer would cost the collector a card per delta. */
    private PackedChanges borrowBuffer() {
        PackedChanges buffer = THREAD_BUFFERS.get();
        if (!isDeltaStarted) {
            isDeltaStarted = true;
            // Discards what a zone that failed in the middle of a delta has left.
            buffer.clear();
        }
        return buffer;
    }
}
