package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.server.gateway.GatewayOptions.TokenVerifier;
import com.dellwyn.skyline.server.security.AccessLevel;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.netty.util.NetUtil;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens, and keeps the pages of origins that are not allowed away. Every check precedes reading the request body. */
final class AccessControl implements ServerInterceptor {
    private static final String BEARER_PREFIX = "bearer ";

    /** A browser cannot set headers on a WebSocket, so it offers its token as a subprotocol. */
    private static final String SUBPROTOCOL_PREFIX = "bearer.";

    private static final Map<String, AccessLevel> LEVELS_BY_METHOD = Map.of(
            SkylineGrpc.getApplyUpdatesMethod().getFullMethodName(), AccessLevel.WRITE,
            SkylineGrpc.getDrainNodeMethod().getFullMethodName(), AccessLevel.ADMIN);

    private static final ResponseHeaders PREFLIGHT_RESPONSE = ResponseHeaders.builder(HttpStatus.NO_CONTENT)
            .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST")
            .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type")
            .set(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, "600")
            .build();

    private final @Nullable TokenVerifier verifier;
    private final boolean isHostChecked;
    private final String boundHost;
    private final Set<String> allowedOrigins;

    AccessControl(GatewayOptions options, boolean isLoopback) {
        this.verifier = options.tokenVerifier();
        this.isHostChecked = isLoopback && verifier == null;
        this.boundHost = options.host();
        this.allowedOrigins = options.allowedOrigins();
    }

    /** Decorates every route. */
    HttpResponse serveAllowedOrigins(HttpService delegate, ServiceRequestContext context, HttpRequest request)
            throws Exception {
        String authority = Objects.requireNonNullElse(request.authority(), "");
        String origin = request.headers().get(HttpHeaderNames.ORIGIN);
        boolean isCrossOrigin = origin != null && allowedOrigins.contains(origin);
        if (origin != null
                && !isCrossOrigin
                && !origin.replaceFirst("^https?://", "").equalsIgnoreCase(authority)) {
            return createRefusal(
                    request,
                    "Origin is \"%s\", but must match the Host \"%s\" or be in allowed_origins"
                            .formatted(origin, authority));
        }
        if (isHostChecked && !isLocalAuthority(authority)) {
            return createRefusal(
                    request,
                    "Host is \"%s\", but must be localhost or an IP address on a loopback gateway without tokens"
                            .formatted(authority));
        }
        if (origin == null || !isCrossOrigin) {
            return delegate.serve(context, request);
        }
        // Unlike a CorsService's headers, these also reach the responses of the server's error handler.
        context.mutateAdditionalResponseHeaders(
                headers -> headers.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin)
                        .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "*")
                        .add(HttpHeaderNames.VARY, "origin"));
        return request.method() == HttpMethod.OPTIONS
                ? HttpResponse.of(PREFLIGHT_RESPONSE)
                : delegate.serve(context, request);
    }

    Function<HttpService, HttpService> createDecorator(AccessLevel required) {
        return service -> service.decorate((delegate, context, request) -> {
            Status status = checkToken(request.headers(), required);
            return status.isOk()
                    ? delegate.serve(context, request)
                    : Errors.createResponse(status).toHttpResponse();
        });
    }

    @Override
    public <I, O> ServerCall.Listener<I> interceptCall(
            ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
        Status status = checkToken(
                ServiceRequestContext.current().request().headers(),
                LEVELS_BY_METHOD.getOrDefault(call.getMethodDescriptor().getFullMethodName(), AccessLevel.READ));
        if (status.isOk()) {
            return next.startCall(call, headers);
        }
        call.close(status, new Metadata());
        return new ServerCall.Listener<>() {};
    }

    private Status checkToken(RequestHeaders headers, AccessLevel required) {
        if (verifier == null) {
            return Status.OK;
        }
        Optional<String> token = findToken(headers);
        Optional<AccessLevel> granted = token.flatMap(verifier::findAccessLevel);
        if (granted.isEmpty()) {
            return Status.UNAUTHENTICATED.withDescription(
                    token.isEmpty() ? "the header \"Authorization: Bearer TOKEN\" is missing" : "the token is unknown");
        }
        if (granted.get().compareTo(required) < 0) {
            return Status.PERMISSION_DENIED.withDescription(
                    "the token has the role %s, but this call requires %s".formatted(granted.get(), required));
        }
        return Status.OK;
    }

    /** DNS rebinding needs a name that the page's author controls, which excludes these. */
    private boolean isLocalAuthority(String authority) {
        int portIndex = authority.lastIndexOf(':');
        String host = portIndex > authority.lastIndexOf(']') ? authority.substring(0, portIndex) : authority;
        return host.equalsIgnoreCase("localhost")
                || host.equalsIgnoreCase(boundHost)
                || NetUtil.isValidIpV4Address(host)
                || NetUtil.isValidIpV6Address(host);
    }

    static Optional<String> findToken(RequestHeaders headers) {
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        if (authorization.toLowerCase(Locale.ROOT).startsWith(BEARER_PREFIX)) {
            return Optional.of(authorization.substring(BEARER_PREFIX.length()).strip());
        }
        return Arrays.stream(
                        headers.get(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL, "").split(","))
                .map(String::strip)
                .filter(subprotocol -> subprotocol.startsWith(SUBPROTOCOL_PREFIX))
                .map(subprotocol -> subprotocol.substring(SUBPROTOCOL_PREFIX.length()))
                .findFirst();
    }

    private static HttpResponse createRefusal(HttpRequest request, String message) {
        return Errors.createRefusal(request, Status.PERMISSION_DENIED.withDescription(message));
    }
}
