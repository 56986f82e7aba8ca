package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.security.Caller;
import com.dellwyn.skyline.server.security.Scope;
import com.dellwyn.skyline.server.security.TokenVerifier;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.util.AttributeKey;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks a request's bearer token against the scope in the {@link RouteTable}, before its body is read. */
final class AccessControl {
    private static final String BEARER_PREFIX = "bearer ";

    /** A browser cannot set headers on a WebSocket, so it offers its token as a subprotocol. */
    private static final String SUBPROTOCOL_PREFIX = "bearer.";

    private static final AttributeKey<Caller> CALLER = AttributeKey.valueOf(AccessControl.class, "caller");

    private final @Nullable TokenVerifier verifier;

    AccessControl(@Nullable TokenVerifier verifier) {
        this.verifier = verifier;
    }

    /** Returns who has sent a request whose route has a scope. */
    static Caller getCaller(ServiceRequestContext context) {
        return Objects.requireNonNull(context.attr(CALLER));
    }

    /** Decorates every route. */
    HttpResponse serveAuthorized(HttpService delegate, ServiceRequestContext context, HttpRequest request)
            throws Exception {
        Scope scope = RouteTable.getRule(context).scope();
        if (scope != null) {
            Status status = authorizeRequest(context, scope);
            if (!status.isOk()) {
                return Errors.createRefusal(request, status);
            }
        }
        return delegate.serve(context, request);
    }

    boolean hasValidToken(RequestHeaders headers) {
        try {
            return findToken(headers).map(this::verifyToken).isPresent();
        } catch (StatusRuntimeException e) {
            return false;
        }
    }

    private Status authorizeRequest(ServiceRequestContext context, Scope scope) {
        Optional<String> token = findToken(context.request().headers());
        if (token.isEmpty() && verifier != null) {
            return Status.UNAUTHENTICATED.withDescription("the header \"Authorization: Bearer TOKEN\" is missing");
        }
        Caller caller;
        try {
            caller = verifyToken(token.orElse(""));
        } catch (StatusRuntimeException e) {
            return e.getStatus();
        }
        context.setAttr(CALLER, caller);
        return caller.allows(scope)
                ? Status.OK
                : Status.PERMISSION_DENIED.withDescription(
                        "the token has the scopes %s, but this call requires %s".formatted(caller.scopes(), scope));
    }

    private Caller verifyToken(String token) {
        return verifier == null ? Caller.ANONYMOUS : verifier.verifyToken(token);
    }

    private static Optional<String> findToken(RequestHeaders headers) {
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        if (authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return Optional.of(authorization.substring(BEARER_PREFIX.length()).strip());
        }
        return Arrays.stream(
                        headers.get(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL, "").split(","))
                .map(String::strip)
                .filter(subprotocol -> subprotocol.startsWith(SUBPROTOCOL_PREFIX))
                .map(subprotocol -> subprotocol.substring(SUBPROTOCOL_PREFIX.length()))
                .findFirst();
    }
}
