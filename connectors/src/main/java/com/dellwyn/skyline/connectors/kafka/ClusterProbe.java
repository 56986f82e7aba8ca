package com.dellwyn.skyline.connectors.kafka;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.SourcePosition;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.client.UpdateWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks whether the cluster takes the sink's updates. A token that writes cannot read the status, so the probe is an update
 * that every release refuses. A gateway of 0.7.0 ignores its position, and a later one checks that only in cluster version 8.
 */
final class ClusterProbe {
    private static final Update INVALID_UPDATE = Update.newBuilder()
            .setTruckId("probe")
            .setSourcePosition(SourcePosition.newBuilder().setPosition(-1))
            .build();

    private final UpdateWriter writer;
    private @Nullable CompletableFuture<UpdateResult> pendingResult;

    ClusterProbe(UpdateWriter writer) {
        this.writer = writer;
    }

    /** Returns false if the cluster is unavailable or stores no positions. Throws ConnectException if it refuses the token. */
    boolean acceptsUpdates() {
        if (pendingResult == null) {
            pendingResult = writer.submit(INVALID_UPDATE);
        }
        Error error = pendingResult
                .copy()
                .completeOnTimeout(
                        UpdateResult.getDefaultInstance(),
                        ConnectionSettings.CALL_TIMEOUT.toMillis(),
                        TimeUnit.MILLISECONDS)
                .join()
                .getError();
        if (pendingResult.isDone()) {
            pendingResult = null;
        }
        ConnectionSettings.checkTokenAccepted(error.getCode(), error.getMessage());
        return error.getMessage().contains("source_position.position is -1");
    }
}
