package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.model.Statuses;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.QueryParams;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.StatusRuntimeException;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** Refuses a request with a part that its route would ignore, because a success would suggest that the part had an effect. */
final class UnusedInput {
    private static final Set<HttpMethod> METHODS_WITH_BODY = Set.of(HttpMethod.POST, HttpMethod.CONNECT);

    private UnusedInput() {}

    /** Decorates every route. */
    static HttpResponse serveChecked(HttpService delegate, ServiceRequestContext context, HttpRequest request)
            throws Exception {
        RouteTable.Rule rule = RouteTable.getRule(context);
        if (rule.parameterNames() == null) {
            return delegate.serve(context, request);
        }
        requireKnownParameters(context, rule.parameterNames());
        String encoding = request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
        if (!encoding.equalsIgnoreCase("identity")) {
            throw Statuses.createInvalidArgument(
                    "Content-Encoding is \"%s\", but a request body must not be compressed".formatted(encoding));
        }
        // The body of an HTTP/1 request for a WebSocket is the client's frames.
        if (METHODS_WITH_BODY.contains(request.method())
                || request.headers().contains(HttpHeaderNames.UPGRADE, "websocket")) {
            return delegate.serve(context, request);
        }
        requireNoDeclaredBody(request);
        if (request.isEmpty() || rule.scope() == null) {
            return delegate.serve(context, request);
        }
        // The length is not declared, so only the end of the request shows that it has no body.
        AtomicBoolean hasBody = new AtomicBoolean();
        return HttpResponse.of(request.peekData(data -> hasBody.compareAndSet(false, !data.isEmpty()))
                .subscribe(context.eventLoop())
                .thenApplyAsync(
                        _ -> {
                            if (hasBody.get()) {
                                throw createBodyError(request);
                            }
                            try {
                                return delegate.serve(context, request);
                            } catch (Exception e) {
                                return Exceptions.throwUnsafely(e);
                            }
                        },
                        context.eventLoop()));
    }

    static void requireKnownParameters(ServiceRequestContext context, Collection<String> knownNames) {
        // Routing drops what follows a semicolon. The route of a truck reads it as part of the id.
        String rawPath = context.rawPath();
        int semicolonIndex = rawPath.indexOf(';');
        if (semicolonIndex >= 0
                && rawPath.lastIndexOf('?', semicolonIndex) < 0
                && !context.path().startsWith(HttpApi.TRUCKS_PATH)) {
            throw Statuses.createInvalidArgument(
                    "%s is followed by a semicolon, but takes no path parameters".formatted(context.path()));
        }
        if (context.query() == null) {
            return;
        }
        QueryParams parameters = context.queryParams();
        for (String name : parameters.names()) {
            if (!knownNames.contains(name)) {
                throw Statuses.createInvalidArgument("%s is an unknown parameter; %s takes %s"
                        .formatted(name, context.path(), knownNames.isEmpty() ? "no query parameters" : knownNames));
            }
            if (parameters.getAll(name).size() > 1) {
                throw Statuses.createInvalidArgument(
                        "%s is a repeated parameter; it must have one value".formatted(name));
            }
        }
    }

    static void requireNoDeclaredBody(HttpRequest request) {
        if (request.headers().contentLength() > 0) {
            throw createBodyError(request);
        }
    }

    private static StatusRuntimeException createBodyError(HttpRequest request) {
        return Statuses.createInvalidArgument(
                "the request has a body, but %s takes none".formatted(Errors.describeRoute(request.headers())));
    }
}
