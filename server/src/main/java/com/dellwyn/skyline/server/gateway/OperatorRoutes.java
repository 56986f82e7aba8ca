package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.gateway.watch.Reachability;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import io.grpc.Status;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The probes and the metrics. */
public final class OperatorRoutes {
    private static final MediaType PROMETHEUS_TEXT = MediaType.parse("text/plain; version=0.0.4; charset=utf-8");

    private OperatorRoutes() {}

    /** A load balancer's probe has any Host, or none. */
    static boolean isProbe(String path) {
        return path.equals("/healthz") || path.equals("/readyz") || path.equals("/grpc.health.v1.Health/Check");
    }

    public static void addProbes(ServerBuilder builder, Supplier<Status> readinessCheck) {
        addProbes(builder, readinessCheck, readinessCheck);
    }

    /** {@code nodeCheck} answers {@code /readyz?scope=node}, and must not depend on other nodes' failures. */
    static void addProbes(ServerBuilder builder, Supplier<Status> readinessCheck, Supplier<Status> nodeCheck) {
        addProbe(builder, "/healthz", (_, _) -> HttpResponse.of("ok\n"));
        addProbe(builder, "/readyz", (context, _) -> {
            Status readiness = switch (context.queryParam("scope")) {
                case null -> readinessCheck.get();
                case "node" -> nodeCheck.get();
                case String scope ->
                    Status.INVALID_ARGUMENT.withDescription(
                            "scope is \"%s\", but must be node or absent".formatted(scope));
            };
            return readiness.isOk()
                    ? HttpResponse.of("ok\n")
                    : Errors.createResponse(readiness).toHttpResponse();
        });
    }

    /** For a node whose gateway has not started: answers {@code /healthz}, and all other requests with UNAVAILABLE. */
    public static void addUnavailableRoutes(ServerBuilder builder, Supplier<String> reason) {
        Supplier<Status> status = () -> Status.UNAVAILABLE.withDescription(reason.get());
        addProbes(builder, status);
        builder.serviceUnder("/", (_, request) -> Errors.createRefusal(request, status.get()));
    }

    static void addReachability(ServerBuilder builder, Supplier<Reachability> reachabilityCheck) {
        addProbe(
                builder,
                "/reachz",
                (_, _) -> HttpResponse.of(reachabilityCheck.get().name().toLowerCase(Locale.ROOT) + "\n"));
    }

    public static void addMetrics(ServerBuilder builder, PrometheusMeterRegistry registry, Executor workers) {
        builder.route()
                .methods(HttpMethod.GET, HttpMethod.HEAD)
                .path("/metrics")
                .build((_, _) -> HttpResponse.of(CompletableFuture.supplyAsync(
                        () -> HttpResponse.of(HttpStatus.OK, PROMETHEUS_TEXT, registry.scrape()), workers)));
    }

    /** OPTIONS is the default method of HAProxy's health checks. */
    private static void addProbe(ServerBuilder builder, String path, HttpService probe) {
        builder.route()
                .methods(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.OPTIONS)
                .path(path)
                .build(probe);
    }
}
