package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.runtime.TaskGuard;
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
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks a request's bearer token against the scope in the {@link RouteTable}, before its body is read. The client decides when the body arrives, so {@link #runAuthorized} checks it again. So does a timer, while the request is a stream. */
final class AccessControl {
    private static final String BEARER_PREFIX = "bearer ";

    /** A browser cannot set headers on a WebSocket, so it offers its token as a subprotocol. */
    private static final String SUBPROTOCOL_PREFIX = "bearer.";

    static final AttributeKey<Caller> CALLER = AttributeKey.valueOf(AccessControl.class, "caller");
    private static final AttributeKey<Consumer<Status>> STREAM_END =
            AttributeKey.valueOf(AccessControl.class, "streamEnd");
    private static final AttributeKey<Supplier<Status>> RECHECK = AttributeKey.valueOf(AccessControl.class, "recheck");
    private static final Set<Scope> READ_SCOPES = Set.of(Scope.QUERY, Scope.FEED, Scope.MONITOR);
    private static final Duration RECHECK_INTERVAL = Duration.ofSeconds(1);

    private final @Nullable TokenVerifier verifier;
    private final AuditLog audit;

    AccessControl(@Nullable TokenVerifier verifier, AuditLog audit) {
        this.verifier = verifier;
        this.audit = audit;
    }

    /** Returns who has sent a request whose route has a scope. */
    static Caller getCaller(ServiceRequestContext context) {
        return Objects.requireNonNull(context.attr(CALLER));
    }

    /**
     * Sets how the request's stream is ended, on its event loop, once its token is no longer valid. By default the request
     * is cancelled with the status.
     */
    static void setStreamEnd(ServiceRequestContext context, Consumer<Status> streamEnd) {
        context.setAttr(STREAM_END, streamEnd);
    }

    /**
     * Starts {@code call} if the request's token is still valid. A read, which may be a long poll, also fails if the token
     * is invalid at its end. Other calls finish, so that UNAUTHENTICATED implies no effect.
     */
    static <T> CompletableFuture<T> runAuthorized(ServiceRequestContext context, Supplier<CompletableFuture<T>> call) {
        Supplier<Status> recheck = context.attr(RECHECK);
        if (recheck == null) {
            return call.get();
        }
        requireOk(recheck.get());
        if (!READ_SCOPES.contains(RouteTable.getRule(context).scope())) {
            return call.get();
        }
        return call.get().thenApply(response -> {
            requireOk(recheck.get());
            return response;
        });
    }

    private static void requireOk(Status status) {
        if (!status.isOk()) {
            throw status.asRuntimeException();
        }
    }

    /** Decorates every route. */
    HttpResponse serveAuthorized(HttpService delegate, ServiceRequestContext context, HttpRequest request)
            throws Exception {
        RouteTable.Rule rule = RouteTable.getRule(context);
        Scope scope = rule.scope();
        if (scope == null) {
            return delegate.serve(context, request);
        }
        Optional<String> token = findToken(request.headers());
        Supplier<Status> check = () -> {
            Status result = authorizeRequest(context, token, scope);
            if (!result.isOk()) {
                audit.logRefusal(context, context.attr(CALLER), result);
            }
            return result;
        };
        Status status = check.get();
        if (!status.isOk()) {
            return Errors.createRefusal(request, status);
        }
        if (scope == Scope.HOLD || scope == Scope.ADMIN) {
            audit.logCall(context, getCaller(context));
        }
        if (verifier != null) {
            context.setAttr(RECHECK, check);
            if (rule.isStream()) {
                startRechecks(context, check);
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

    private static void startRechecks(ServiceRequestContext context, Supplier<Status> check) {
        AtomicBoolean hasEnded = new AtomicBoolean();
        Future<?> rechecks = TaskGuard.repeatTask(context.eventLoop().withoutContext(), RECHECK_INTERVAL, () -> {
            Status status = hasEnded.get() ? Status.OK : check.get();
            if (!status.isOk()) {
                hasEnded.set(true);
                Consumer<Status> streamEnd = context.attr(STREAM_END);
                if (streamEnd == null) {
                    context.cancel(status.asRuntimeException());
                } else {
                    streamEnd.accept(status);
                }
            }
        });
        var _ = context.log().whenComplete().thenRun(() -> rechecks.cancel(false));
    }

    private Status authorizeRequest(ServiceRequestContext context, Optional<String> token, Scope scope) {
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
                : Status.PERMISSION_DENIED.withDescription("the token has the scopes %s, but this call requires %s"
                        .formatted(caller.scopes(), scope == Scope.CARRIER ? "write or carrier" : scope));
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
