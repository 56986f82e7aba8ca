package com.dellwyn.skyline.server.router;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.partition.state.Screenings;
import com.dellwyn.skyline.server.proto.partition.Screening;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A batch that a gateway has sent, and resends until it has a result. */
final class PendingBatch {
    static final int NO_NODE = -1;

    /** No later than the first attempt. */
    final long creationNanos;

    UpdateBatch message;

    /** The truck of each operation of the message, or null once the operation is withdrawn. */
    private final List<@Nullable PendingTruck> trucks;

    int attemptCount;

    /** The node that has the latest attempt, or {@link #NO_NODE} if that attempt has failed. */
    int nodeId = NO_NODE;

    /** When the latest attempt started or failed. */
    long attemptNanos;

    /** The attempts that were not definitely rejected, and so may apply. */
    int openAttemptCount;

    PendingBatch(UpdateBatch message, List<PendingTruck> trucks, long creationNanos) {
        this.creationNanos = creationNanos;
        this.message = message;
        this.trucks = new ArrayList<>(trucks);
    }

    /** Returns the trucks whose operations are not withdrawn. */
    Stream<PendingTruck> streamTrucks() {
        return trucks.stream().filter(Objects::nonNull);
    }

    @Nullable
    PendingTruck getTruck(int operationIndex) {
        return trucks.get(operationIndex);
    }

    /**
     * Withdraws the screened operations from all later attempts, and returns their trucks. Returns none after a resend,
     * because that attempt could still execute them.
     */
    List<PendingTruck> acceptScreening(Screening screening) {
        if (attemptCount > 1) {
            return List.of();
        }
        message = Screenings.withdrawOperations(message, screening);
        List<PendingTruck> withdrawn = new ArrayList<>();
        for (int index : screening.getOperationIndicesList()) {
            withdrawn.add(requireNonNull(trucks.set(index, null)));
        }
        return withdrawn;
    }
}
