package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.runtime.VersionRange;
import io.grpc.Status;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Keeps the positions of sources out of the logs while a node of 0.7.0 may still read those. */
final class PositionGate {
    /** Clients retry this code in order, and another gateway may already know of the finalized upgrade. */
    private static final Status NOT_FINALIZED = Status.UNAVAILABLE.withDescription(
            "the positions of the Kafka sink need cluster version 8; run 'skyline upgrade finalize'");

    private PositionGate() {}

    /** The sink recognizes a cluster that stores positions by the error for a negative one, so only this method checks that. */
    static IntFunction<FieldUpdate> guardValidator(
            UpdateRequest request, IntFunction<FieldUpdate> validator, Supplier<ClusterView> views) {
        return index -> {
            Update update = request.getUpdates(index);
            if (update.hasSourcePosition()) {
                requireVersion(views.get());
                UpdateValidator.validateRange(
                        "source_position.position", update.getSourcePosition().getPosition(), 0, Long.MAX_VALUE);
            }
            FieldUpdate stored = validator.apply(index);
            if (stored.getRestored().getPositionsCount() > 0) {
                requireVersion(views.get());
            }
            return stored;
        };
    }

    private static void requireVersion(ClusterView view) {
        if (view.getActiveVersion() < VersionRange.VERSION_8) {
            throw NOT_FINALIZED.asRuntimeException();
        }
    }
}
