package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.api.CarrierRefusals;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.grpc.Status;
import java.util.List;

/** Restricts the updates of a token with the scope {@code carrier}. The truck's log checks whose truck it is. */
public final class CarrierUpdates {
    private static final List<String> ALLOWED_FIELDS = List.of(
            "truck_id",
            "price_per_mile",
            "hours_left",
            "fixes",
            "available",
            "observed_at_ms",
            "update_number",
            "first_sent_at_ms",
            "source_position");

    private CarrierUpdates() {}

    /** Returns the stored form of the update at {@code index}, or throws PERMISSION_DENIED or INVALID_ARGUMENT. */
    public static FieldUpdate validateUpdate(UpdateRequest request, int index, String carrierId) {
        for (FieldDescriptor field : request.getUpdates(index).getAllFields().keySet()) {
            if (!ALLOWED_FIELDS.contains(field.getName())) {
                throw Status.PERMISSION_DENIED
                        .withDescription(CarrierRefusals.describeForbiddenField(field.getName(), ALLOWED_FIELDS))
                        .asRuntimeException();
            }
        }
        return UpdateValidator.validateUpdate(request, index).toBuilder()
                .setRequiredCarrierId(carrierId)
                .build();
    }

    /** It does not tell an absent truck from that of another carrier. */
    static Status describeRefusal(FieldUpdate update) {
        return Status.PERMISSION_DENIED.withDescription(
                CarrierRefusals.describeOtherCarrier(update.getRequiredCarrierId()));
    }
}
