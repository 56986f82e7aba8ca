package com.dellwyn.skyline.server.gateway;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import io.netty.util.NetUtil;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Keeps away the web pages of origins that are not allowed. */
final class OriginCheck {
    private static final ResponseHeaders PREFLIGHT_RESPONSE = ResponseHeaders.builder(HttpStatus.NO_CONTENT)
            .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST")
            .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type")
            .set(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, "600")
            .build();

    private final AuditLog audit;
    private final boolean isHostChecked;
    private final String boundHost;
    private final Set<String> allowedOrigins;

    OriginCheck(GatewayOptions options, AuditLog audit, boolean isLoopback) {
        this.audit = audit;
        this.isHostChecked = isLoopback && options.tokenVerifier() == null;
        this.boundHost = options.host();
        this.allowedOrigins = options.allowedOrigins();
    }

    /** Decorates every route. */
    HttpResponse serveAllowedOrigins(HttpService delegate, ServiceRequestContext context, HttpRequest request)
            throws Exception {
        String authority = Objects.requireNonNullElse(request.authority(), "");
        String origin = request.headers().get(HttpHeaderNames.ORIGIN);
        boolean isCrossOrigin = origin != null && allowedOrigins.contains(origin);
        if (origin != null && !isCrossOrigin && !isOwnOrigin(origin, authority, request.headers())) {
            return refuseRequest(
                    context,
                    "Origin is \"%s\", but must match the Host \"%s\" or be in allowed_origins. A proxy must pass on the Host header with its port"
                            .formatted(origin, authority));
        }
        if (isHostChecked && !OperatorRoutes.isProbe(context.path()) && !isLocalAuthority(authority)) {
            return refuseRequest(
                    context,
                    "Host is \"%s\", but must be localhost, an IP address or the host of one of allowed_origins on a loopback gateway without tokens. A proxy must pass on the Host header"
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

    /** A page can set none of these headers on a request to another origin without a preflight, which is refused. */
    private static boolean isOwnOrigin(String origin, String authority, RequestHeaders headers) {
        return isOriginOfAuthority(origin, authority)
                || headers.contains("sec-fetch-site", "same-origin")
                || isOriginOfAuthority(
                        origin,
                        headers.get("x-forwarded-host", authority)
                                .split(",", 2)[0]
                                .strip());
    }

    /** Browsers omit the scheme's default port, and some proxies add it. */
    private static boolean isOriginOfAuthority(String origin, String authority) {
        return Stream.of(
                        "http://" + authority.replaceFirst(":80$", ""),
                        "https://" + authority.replaceFirst(":443$", ""),
                        "http://" + authority,
                        "https://" + authority)
                .anyMatch(origin::equalsIgnoreCase);
    }

    /** DNS rebinding needs a name that the page's author controls, which excludes these. */
    private boolean isLocalAuthority(String authority) {
        int portIndex = authority.lastIndexOf(':');
        String host = portIndex > authority.lastIndexOf(']') ? authority.substring(0, portIndex) : authority;
        return host.equalsIgnoreCase("localhost")
                || host.equalsIgnoreCase(boundHost)
                || allowedOrigins.stream().anyMatch(origin -> isOriginOfAuthority(origin, authority))
                || NetUtil.isValidIpV4Address(host)
                || NetUtil.isValidIpV6Address(host);
    }

    private HttpResponse refuseRequest(ServiceRequestContext context, String message) {
        Status status = Status.PERMISSION_DENIED.withDescription(message);
        audit.logRefusal(context, null, status);
        return Errors.createRefusal(context.request(), status);
    }
}
