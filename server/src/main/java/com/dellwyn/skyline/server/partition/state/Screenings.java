package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Screening;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;

/** What a {@link Screening} means for its batch. The leader and the gateway must agree on it. */
public final class Screenings {
    private Screenings() {}

    public static boolean withdrawsAll(UpdateBatch batch, Screening screening) {
        int withdrawnCount = screening.getOperationIndicesCount();
        return withdrawnCount > 0 && withdrawnCount == batch.getOperationsCount();
    }

    /** Empties the screened operations. They keep their indices, so one result fits every attempt of the batch. */
    public static UpdateBatch withdrawOperations(UpdateBatch batch, Screening screening) {
        if (screening.getOperationIndicesCount() == 0) {
            return batch;
        }
        UpdateBatch.Builder remaining = batch.toBuilder();
        for (int index : screening.getOperationIndicesList()) {
            remaining.setOperations(index, Operation.getDefaultInstance());
        }
        return remaining.build();
    }
}
