package com.dellwyn.skyline.server.gateway;

import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpHeadersBuilder;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.stream.ClosedStreamException;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.util.AttributeKey;
import java.util.Objects;

/**
 * The response of a Watch or WatchPacked call. The gRPC service reads the commands and supplies the final status, but
 * the messages bypass it: it takes only whole messages, and reports readiness before one has been written.
 */
final class GrpcWatchResponse {
    private static final AttributeKey<GrpcWatchResponse> ATTRIBUTE =
            AttributeKey.valueOf(GrpcWatchResponse.class, "response");
    private static final ResponseHeaders HEADERS =
            ResponseHeaders.of(HttpStatus.OK, HttpHeaderNames.CONTENT_TYPE, "application/grpc");

    /** Armeria takes one part at a time, which shows how far a client has read a large message. */
    private static final int MAX_PART_BYTES = 256 << 10;

    private final HttpResponseWriter output = HttpResponse.streaming();
    private long queuedByteCount;
    private boolean isStarted;

    private GrpcWatchResponse() {}

    static HttpResponse serveCall(HttpService grpcService, ServiceRequestContext context, HttpRequest request)
            throws Exception {
        GrpcWatchResponse response = new GrpcWatchResponse();
        context.setAttr(ATTRIBUTE, response);
        HttpResponse serviceResponse = grpcService.serve(context, request);
        var _ = serviceResponse.aggregate(context.eventLoop()).whenComplete((result, failure) -> {
            if (failure == null) {
                response.endResponse(result);
            } else {
                response.abortResponse();
            }
        });
        var _ = response.output.whenComplete().whenComplete((_, _) -> serviceResponse.abort());
        return response.output.peekData(data -> response.queuedByteCount -= data.length());
    }

    /** Sends the headers of the call that {@link #serveCall} serves in {@code context}. */
    static GrpcWatchResponse startResponse(ServiceRequestContext context) {
        GrpcWatchResponse response = Objects.requireNonNull(context.attr(ATTRIBUTE));
        response.isStarted = response.output.tryWrite(HEADERS);
        return response;
    }

    /** Armeria asks for more data when its last write has reached the socket. */
    boolean hasDemand() {
        return output.demand() > 0;
    }

    void writeBytes(byte[] message, int startOffset, int endOffset) {
        queuedByteCount += endOffset - startOffset;
        for (int offset = startOffset; offset < endOffset; offset += MAX_PART_BYTES) {
            var _ = output.tryWrite(HttpData.wrap(message, offset, Math.min(MAX_PART_BYTES, endOffset - offset)));
        }
    }

    long getQueuedByteCount() {
        return queuedByteCount;
    }

    void abortResponse() {
        output.abort(ClosedStreamException.get());
    }

    private void endResponse(AggregatedHttpResponse result) {
        if (!isStarted) {
            output.close(result);
            return;
        }
        // The service has sent no message, so it may have put the status in its headers.
        HttpHeadersBuilder trailers = HttpHeaders.builder();
        (result.trailers().isEmpty() ? result.headers() : result.trailers()).forEach((name, value) -> {
            if (name.startsWith("grpc-")) {
                trailers.add(name, value);
            }
        });
        var _ = output.tryWrite(trailers.build());
        output.close();
    }
}
