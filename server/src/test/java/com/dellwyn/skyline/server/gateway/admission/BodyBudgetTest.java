package com.dellwyn.skyline.server.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.memory.BytePool;
import com.dellwyn.skyline.server.memory.HeapLedger;
import io.grpc.Status;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BodyBudgetTest {
    private static final int MAX_REQUEST_BYTES = 4 << 20;

    private final List<Status.Code> abortCodes = new ArrayList<>();
    private long nowNs;
    private final Counter refusals = new SimpleMeterRegistry().counter("refusals");
    private final BodyBudget budget = new BodyBudget(
            MAX_REQUEST_BYTES, new HeapLedger(Runtime.getRuntime().maxMemory()), () -> {}, refusals, () -> nowNs);

    @Test
    void onlyUploadsBelowTheMinimumRateLoseTheirPermits() {
        List<BodyBudget.Reservation> uploads = Stream.generate(() -> startUpload(BodyBudget.MIN_BULK_BYTES))
                .limit(BodyBudget.MAX_BULK_UPLOAD_COUNT)
                .toList();
        for (int step = 0; step < 15; step++) {
            if (step < 10) {
                assertThatThrownBy(() -> startUpload(BodyBudget.MIN_BULK_BYTES))
                        .hasMessageContaining("already receiving");
            }
            nowNs += TimeUnit.MILLISECONDS.toNanos(100);
            uploads.forEach(upload ->
                    upload.addBytes(upload == uploads.getFirst() ? 1 : BytePool.MIN_BYTES_PER_SECOND / 10, -1));
        }
        assertThat(abortCodes).isEmpty();
        assertThat(refusals.count()).isEqualTo(10);

        startUpload(BodyBudget.MIN_BULK_BYTES);

        assertThat(abortCodes).containsExactly(Status.Code.RESOURCE_EXHAUSTED);
        assertThatThrownBy(() -> uploads.getFirst().addBytes(1, -1)).hasMessageContaining("bytes per second");
    }

    @Test
    void stalledUploadsLoseTheirBytesButCompleteOnesDoNot() {
        startUpload(MAX_REQUEST_BYTES);
        for (int index = 0; index < 3; index++) {
            startUpload(MAX_REQUEST_BYTES).endUpload();
        }
        assertThatThrownBy(() -> startUpload(1)).hasMessageContaining("requests in progress exceed");

        nowNs += BytePool.STALL_TIMEOUT_NS;
        startUpload(MAX_REQUEST_BYTES);

        assertThat(abortCodes).hasSize(1);
        assertThatThrownBy(() -> startUpload(1)).hasMessageContaining("requests in progress exceed");
    }

    @Test
    void uploadTimesOutWithoutContention() {
        startUpload(1);
        startUpload(1).endUpload();

        nowNs += BodyBudget.UPLOAD_TIMEOUT.toNanos() - 1;
        budget.abortExpiredUploads();
        assertThat(abortCodes).isEmpty();
        nowNs++;
        budget.abortExpiredUploads();
        assertThat(abortCodes).containsExactly(Status.Code.DEADLINE_EXCEEDED);
    }

    private BodyBudget.Reservation startUpload(int byteCount) {
        BodyBudget.Reservation upload = budget.startUpload(status -> abortCodes.add(status.getCode()));
        upload.addBytes(byteCount, -1);
        return upload;
    }
}
