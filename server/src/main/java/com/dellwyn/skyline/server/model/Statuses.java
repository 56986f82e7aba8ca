package com.dellwyn.skyline.server.model;

import com.dellwyn.skyline.api.Error;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Objects;

/** Creates and converts the statuses that requests fail with. */
public final class Statuses {
    private Statuses() {}

    public static StatusRuntimeException createInvalidArgument(String description) {
        return Status.INVALID_ARGUMENT.withDescription(description).asRuntimeException();
    }

    public static Error toError(Status status) {
        return Error.newBuilder()
                .setCode(status.getCode().name())
                .setMessage(Objects.requireNonNullElse(status.getDescription(), ""))
                .build();
    }

    /** For a node whose view is from before {@code partition} was added. */
    public static StatusRuntimeException createUnknownPartition(int partition) {
        return Status.UNAVAILABLE
                .withDescription(
                        "this node does not know partition %d, which may have been added since its last contact with control"
                                .formatted(partition))
                .asRuntimeException();
    }
}
