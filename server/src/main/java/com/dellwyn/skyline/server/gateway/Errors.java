package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.gateway.json.JsonWriter;
import com.dellwyn.skyline.server.model.Statuses;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.ContentTooLargeException;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestContext;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import com.linecorp.armeria.common.grpc.GrpcExceptionHandlerFunction;
import com.linecorp.armeria.common.stream.CancelledSubscriptionException;
import com.linecorp.armeria.common.stream.ClosedStreamException;
import com.linecorp.armeria.server.HttpResponseException;
import com.linecorp.armeria.server.HttpStatusException;
import com.linecorp.armeria.server.RequestTimeoutException;
import com.linecorp.armeria.server.ServerErrorHandler;
import com.linecorp.armeria.server.ServiceConfig;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts failures to gRPC statuses, and gives every failed HTTP request that is no gRPC call a JSON body. */
final class Errors implements ServerErrorHandler, GrpcExceptionHandlerFunction {
    private static final Logger LOGGER = LoggerFactory.getLogger(Errors.class);
    private static final Escaper GRPC_MESSAGE_ESCAPER = new PercentEscaper(" !\"#$&'()*+,-./:;<=>?@[\\]^_`{|}~", false);

    private final int maxRequestBytes;

    Errors(int maxRequestBytes) {
        this.maxRequestBytes = maxRequestBytes;
    }

    static Status convertToStatus(Throwable failure) {
        return switch (failure) {
            case CompletionException e when e.getCause() != null -> convertToStatus(e.getCause());
            case StatusRuntimeException e -> e.getStatus();
            case TimeoutException _, com.linecorp.armeria.common.TimeoutException _ ->
                Status.DEADLINE_EXCEEDED.withDescription("the request timed out");
            case CancellationException _, CancelledSubscriptionException _, ClosedStreamException _ -> Status.CANCELLED;
            default -> {
                LOGGER.error("A request failed", failure);
                yield Status.INTERNAL.withDescription("the request failed; the gateway's log has the cause");
            }
        };
    }

    static AggregatedHttpResponse createResponse(Status status) {
        return createResponse(convertToHttpStatus(status.getCode()), status);
    }

    /** Returns {@code status} in the protocol of {@code request}. */
    static HttpResponse createRefusal(HttpRequest request, Status status) {
        return isGrpcCall(request.headers())
                ? HttpResponse.of(createGrpcHeaders(request.headers(), status))
                : createResponse(status).toHttpResponse();
    }

    /** Armeria would report an oversized gRPC request as UNKNOWN, and an expired grpc-timeout as CANCELLED. */
    @Override
    public @Nullable Status apply(RequestContext context, Status status, Throwable cause, Metadata metadata) {
        if (cause instanceof RequestTimeoutException) {
            return convertToStatus(cause);
        }
        boolean isOversized =
                cause instanceof ContentTooLargeException || cause.getCause() instanceof ContentTooLargeException;
        return isOversized ? describeOversizedRequest(Status.RESOURCE_EXHAUSTED) : null;
    }

    @Override
    public @Nullable HttpResponse onServiceException(ServiceRequestContext context, Throwable failure) {
        return switch (failure) {
            // Armeria's default handler passes these on to renderStatus.
            case HttpStatusException _, HttpResponseException _, ContentTooLargeException _ -> null;
            // The client has left, and a response would reach it after its own RST_STREAM.
            case ClosedStreamException _, CancelledSubscriptionException _ -> HttpResponse.ofFailure(failure);
            default -> createRefusal(context.request(), convertToStatus(failure));
        };
    }

    @Override
    public @Nullable AggregatedHttpResponse renderStatus(
            @Nullable ServiceRequestContext context,
            ServiceConfig config,
            @Nullable RequestHeaders headers,
            HttpStatus httpStatus,
            @Nullable String description,
            @Nullable Throwable cause) {
        if (!httpStatus.isError()) {
            return null;
        }
        String route = headers == null ? "the request" : describeRoute(headers);
        boolean isGrpcCall = headers != null && isGrpcCall(headers);
        Status status = switch (httpStatus.code()) {
            case 404 ->
                (isGrpcCall ? Status.UNIMPLEMENTED : Status.NOT_FOUND).withDescription(route + " matches no route");
            case 405 -> Status.UNIMPLEMENTED.withDescription(route + " has an unsupported method");
            case 413 -> describeOversizedRequest(isGrpcCall ? Status.RESOURCE_EXHAUSTED : Status.INVALID_ARGUMENT);
            default ->
                (httpStatus.isClientError() ? Status.INVALID_ARGUMENT : Status.UNAVAILABLE)
                        .withDescription(Objects.requireNonNullElse(description, httpStatus.reasonPhrase()));
        };
        if (headers != null && isGrpcCall) {
            return AggregatedHttpResponse.of(createGrpcHeaders(headers, status));
        }
        return httpStatus.code() == 413 ? createResponse(status) : createResponse(httpStatus, status);
    }

    /** Omits the parameters, in which a client may have sent its token. */
    static String describeRoute(RequestHeaders headers) {
        return headers.method() + " " + headers.path().split("[?;#&]", 2)[0];
    }

    /** The routes of the HTTP API ignore the Content-Type. */
    private static boolean isGrpcCall(RequestHeaders headers) {
        MediaType type = headers.contentType();
        return type != null
                && type.subtype().startsWith("grpc")
                && !headers.path().startsWith("/v1/");
    }

    private static ResponseHeaders createGrpcHeaders(RequestHeaders request, Status status) {
        return ResponseHeaders.builder(HttpStatus.OK)
                .contentType(Objects.requireNonNull(request.contentType()))
                .addInt("grpc-status", status.getCode().value())
                .add(
                        "grpc-message",
                        GRPC_MESSAGE_ESCAPER.escape(Statuses.abbreviateDescription(
                                Objects.requireNonNullElse(status.getDescription(), ""))))
                .endOfStream(true)
                .build();
    }

    private Status describeOversizedRequest(Status status) {
        return status.withDescription(
                "the request body is too large; it must have at most %d bytes".formatted(maxRequestBytes));
    }

    private static AggregatedHttpResponse createResponse(HttpStatus httpStatus, Status status) {
        ResponseHeadersBuilder headers = ResponseHeaders.builder(httpStatus).contentType(MediaType.JSON);
        if (status.getCode() == Status.Code.UNAUTHENTICATED) {
            headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        return AggregatedHttpResponse.of(
                headers.build(), HttpData.wrap(JsonWriter.encodeError(Statuses.toError(status))));
    }

    private static HttpStatus convertToHttpStatus(Status.Code code) {
        return switch (code) {
            case OK -> HttpStatus.OK;
            case CANCELLED -> HttpStatus.CLIENT_CLOSED_REQUEST;
            case INVALID_ARGUMENT, FAILED_PRECONDITION, OUT_OF_RANGE -> HttpStatus.BAD_REQUEST;
            case UNAUTHENTICATED -> HttpStatus.UNAUTHORIZED;
            case PERMISSION_DENIED -> HttpStatus.FORBIDDEN;
            case NOT_FOUND -> HttpStatus.NOT_FOUND;
            case ALREADY_EXISTS, ABORTED -> HttpStatus.CONFLICT;
            case RESOURCE_EXHAUSTED -> HttpStatus.TOO_MANY_REQUESTS;
            case UNIMPLEMENTED -> HttpStatus.NOT_IMPLEMENTED;
            case UNAVAILABLE -> HttpStatus.SERVICE_UNAVAILABLE;
            case DEADLINE_EXCEEDED -> HttpStatus.GATEWAY_TIMEOUT;
            case UNKNOWN, INTERNAL, DATA_LOSS -> HttpStatus.INTERNAL_SERVER_ERROR;
        };
    }
}
