package com.dellwyn.skyline.server.model;

import com.dellwyn.skyline.api.Error;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Objects;

/** Creates and converts the statuses that requests fail with. */
public final class Statuses {
    /** A character takes up to 9 bytes in the header grpc-message, and gRPC's libraries accept 8 KiB of headers. */
    private static final int MAX_DESCRIPTION_LENGTH = 800;

    private Statuses() {}

    /** Omits the middle of a description that quotes a long value, because the field precedes it and the remedy follows. */
    public static String abbreviateDescription(String description) {
        return description.length() <= MAX_DESCRIPTION_LENGTH
                ? description
                : description.substring(0, description.offsetByCodePoints(0, MAX_DESCRIPTION_LENGTH / 4))
                        + "..."
                        + description.substring(
                                description.offsetByCodePoints(description.length(), -MAX_DESCRIPTION_LENGTH / 4));
    }

    public static StatusRuntimeException createInvalidArgument(String description) {
        return Status.INVALID_ARGUMENT
                .withDescription(abbreviateDescription(description))
                .asRuntimeException();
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
