package com.dellwyn.skyline.server.router;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.server.partition.TestUpdates;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Screening;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingBatchTest {
    private static final Screening SCREENING =
            Screening.newBuilder().addOperationIndices(1).build();

    private final List<PendingTruck> trucks = new PendingRequest(
                    UpdateRequest.newBuilder()
                            .addUpdates(TestUpdates.createPrice("A", 1))
                            .addUpdates(TestUpdates.createPrice("B", 1))
                            .build(),
                    SystemRuntime.INSTANCE)
            .trucks;
    private final UpdateBatch message = UpdateBatch.newBuilder()
            .addAllOperations(trucks.stream()
                    .map(truck -> truck.createOperation(null, true))
                    .toList())
            .build();
    private final PendingBatch batch = new PendingBatch(message, trucks, 0);

    @Test
    void screeningOfTheOnlyAttemptWithdrawsItsTrucksFromLaterAttempts() {
        batch.attemptCount = 1;

        assertThat(batch.acceptScreening(SCREENING)).containsExactly(trucks.get(1));
        assertThat(batch.streamTrucks()).containsExactly(trucks.get(0));
        assertThat(batch.message.getOperationsList())
                .containsExactly(message.getOperations(0), Operation.getDefaultInstance());
    }

    @Test
    void screeningThatArrivesAfterAResendIsIgnored() {
        batch.attemptCount = 2;

        assertThat(batch.acceptScreening(SCREENING)).isEmpty();
        assertThat(batch.streamTrucks()).isEqualTo(trucks);
        assertThat(batch.message).isEqualTo(message);
    }
}
