package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Error;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.netty.shaded.io.netty.handler.ssl.NotSslRecordException;
import java.net.URI;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;

/** Converts the failure of a call to the status and the message that the caller gets. */
final class Failures {
    /** What gRPC reports when the peer closes a connection without a message. */
    private static final String CLOSED_DESCRIPTION = "Network closed for unknown reason";

    private Failures() {}

    /**
     * Returns the status of a failed call. gRPC also reports some connection failures, such as GOAWAY with
     * ENHANCE_YOUR_CALM, as RESOURCE_EXHAUSTED or PERMISSION_DENIED, which would mean "not applied". Those have no
     * trailers from the gateway, and become UNAVAILABLE.
     */
    static Status classifyFailure(Throwable failure) {
        Status status = Status.fromThrowable(failure);
        Metadata trailers = Status.trailersFromThrowable(failure);
        boolean isRefusal =
                status.getCode() == Status.Code.RESOURCE_EXHAUSTED || status.getCode() == Status.Code.PERMISSION_DENIED;
        return isRefusal && (trailers == null || trailers.keys().isEmpty())
                ? Status.UNAVAILABLE.withDescription(status.getDescription()).withCause(status.getCause())
                : status;
    }

    /** Adds the gateway and the cause to the description of a failure of the transport. */
    static Status describeFailure(URI url, Status status) {
        Throwable cause = status.getCause();
        if (CLOSED_DESCRIPTION.equals(status.getDescription())) {
            return status.withDescription(url + " closed the connection"
                    + (url.getScheme().equals("http") ? "; if it uses TLS, expected an https URL" : ""));
        }
        // The cause of a call that this library cancelled is its status.
        if ((cause == null || cause instanceof StatusException) && status.getCode() != Status.Code.DEADLINE_EXCEEDED) {
            return status;
        }
        if (cause == null) {
            return status.withDescription(url + " did not respond within the timeout");
        }
        return status.withDescription(url + ": " + describeCause(cause));
    }

    private static String describeCause(Throwable cause) {
        if (cause instanceof NotSslRecordException) {
            return "the gateway does not use TLS; expected an http URL";
        }
        if (cause instanceof SSLException && cause.getCause() instanceof CertificateException certificateFailure) {
            return "its TLS certificate is not trusted; check the CA certificate and the host name: "
                    + certificateFailure.getMessage();
        }
        return (cause instanceof SSLException ? "TLS failed: " : "") + cause.getMessage();
    }

    static Error toError(Status status) {
        String description = status.getDescription();
        return Error.newBuilder()
                .setCode(status.getCode().name())
                .setMessage(description == null ? status.getCode().name() : description)
                .build();
    }
}
