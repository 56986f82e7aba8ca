package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.gateway.watch.Reachability;
import com.dellwyn.skyline.server.security.AccessLevel;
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
final class OperatorRoutes {
    private static final MediaType PROMETHEUS_TEXT = MediaType.parse("text/plain; version=0.0.4; charset=utf-8");

    private OperatorRoutes() {}

    static void addProbes(ServerBuilder builder, Supplier<Status> readinessCheck) {
        builder.service("/healthz", (_, _) -> HttpResponse.of("ok\n"));
        builder.service("/readyz", (_, _) -> {
            Status readiness = readinessCheck.get();
            return readiness.isOk()
                    ? HttpResponse.of("ok\n")
                    : Errors.createResponse(readiness).toHttpResponse();
        });
    }

    static void addReachability(ServerBuilder builder, Supplier<Reachability> reachabilityCheck) {
        builder.service(
                "/reachz",
                (_, _) -> HttpResponse.of(reachabilityCheck.get().name().toLowerCase(Locale.ROOT) + "\n"));
    }

    static void addMetrics(
            ServerBuilder builder, AccessControl access, PrometheusMeterRegistry registry, Executor workers) {
        HttpService metrics = (_, _) -> HttpResponse.of(CompletableFuture.supplyAsync(
                () -> HttpResponse.of(HttpStatus.OK, PROMETHEUS_TEXT, registry.scrape()), workers));
        builder.service("/metrics", metrics.decorate(access.createDecorator(AccessLevel.READ)));
    }
}
