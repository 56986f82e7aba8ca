package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.server.security.Scope;
import com.linecorp.armeria.server.Route;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServiceConfig;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What each HTTP route and gRPC method of the public port requires and accepts. {@link AccessControl} and {@link
 * UnusedInput} enforce it. A route that is missing here requires the admin scope, and fails RouteTableTest.
 */
final class RouteTable {
    /**
     * @param scope null if the route needs no token
     * @param parameterNames the query parameters that the route reads, or null if the route checks them itself
     * @param isStream whether the call ends when its token does. Other calls finish, so UNAUTHENTICATED implies no effect.
     * @param grpcMethod of an HTTP route: the method whose messages it carries as JSON
     */
    record Rule(
            @Nullable Scope scope,
            @Nullable List<String> parameterNames,
            boolean isStream,
            @Nullable String grpcMethod) {}

    private static final Rule SELF_CHECKED = new Rule(null, null, false, null);
    private static final Rule UNLISTED = new Rule(Scope.ADMIN, List.of(), false, null);

    /** The keys are Armeria's pattern strings. */
    private static final Map<String, Rule> RULES_BY_PATTERN = new HashMap<>();

    static {
        // UpdateBatch restricts a caller without the scope write.
        addCall(Scope.CARRIER, "ApplyUpdates", "/v1/updates");
        addCall(Scope.HOLD, "HoldTruck", "/v1/holds");
        addCall(Scope.HOLD, "ReleaseHold", "/v1/holds/release");
        addCall(Scope.QUERY, "GetTruck", "/v1/trucks/*");
        addCall(Scope.QUERY, "GetTruck", "/v1/truck");
        addCall(Scope.QUERY, "QuerySkyline", "/v1/skyline");
        addCall(Scope.QUERY, "ExplainTruck", "/v1/explain");
        addStream(Scope.QUERY, "Watch", "/v1/watch", "encoding");
        addStream(Scope.QUERY, "WatchPacked", null);
        addCall(Scope.FEED, "ReadChanges", "/v1/changes");
        addCall(Scope.FEED, "GetChanges", "/v1/partitions/:partition/changes", "after");
        addStream(Scope.FEED, "ExportFleet", "/v1/export", "cut");
        addCall(Scope.MONITOR, "GetStatus", "/v1/status");
        addCall(Scope.MONITOR, null, "/metrics");
        addStream(Scope.ADMIN, "BackupFleet", null);
        addCall(Scope.ADMIN, "RestoreFleet", null);
        addCall(Scope.ADMIN, "DrainNode", "/v1/nodes/:node_id/drain");
        addCall(Scope.ADMIN, "FinalizeUpgrade", "/v1/upgrade/finalize");
        addCall(Scope.ADMIN, "AddPartitions", "/v1/partitions");

        for (String pattern : List.of(
                "/healthz",
                "/reachz",
                OpenApiDocument.PATH,
                "/grpc.health.v1.Health/Check",
                "/grpc.health.v1.Health/List",
                "/grpc.health.v1.Health/Watch",
                "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo")) {
            RULES_BY_PATTERN.put(pattern, new Rule(null, List.of(), false, null));
        }
        RULES_BY_PATTERN.put("/readyz", new Rule(null, List.of("scope"), false, null));
        // The route of a node whose gateway has not started.
        RULES_BY_PATTERN.put("/*", SELF_CHECKED);
        RULES_BY_PATTERN.put(ConsoleRoute.PATH_REGEX, SELF_CHECKED);
    }

    private RouteTable() {}

    static Rule getRule(ServiceRequestContext context) {
        return getRule(context.config().route());
    }

    static Rule getRule(Route route) {
        // The fallback route only reports 404 or 405.
        return route.isFallback() ? SELF_CHECKED : RULES_BY_PATTERN.getOrDefault(route.patternString(), UNLISTED);
    }

    static List<String> listUnlistedPatterns(Server server) {
        return server.serviceConfigs().stream()
                .map(ServiceConfig::route)
                .map(Route::patternString)
                .filter(pattern -> !RULES_BY_PATTERN.containsKey(pattern))
                .toList();
    }

    private static void addCall(
            Scope scope, @Nullable String grpcMethod, @Nullable String httpPattern, String... parameterNames) {
        addRules(scope, false, grpcMethod, httpPattern, List.of(parameterNames));
    }

    private static void addStream(
            Scope scope, @Nullable String grpcMethod, @Nullable String httpPattern, String... parameterNames) {
        addRules(scope, true, grpcMethod, httpPattern, List.of(parameterNames));
    }

    private static void addRules(
            Scope scope,
            boolean isStream,
            @Nullable String grpcMethod,
            @Nullable String httpPattern,
            List<String> parameterNames) {
        if (grpcMethod != null) {
            RULES_BY_PATTERN.put(
                    "/" + SkylineGrpc.SERVICE_NAME + "/" + grpcMethod, new Rule(scope, List.of(), isStream, null));
        }
        if (httpPattern != null) {
            RULES_BY_PATTERN.put(httpPattern, new Rule(scope, parameterNames, isStream, grpcMethod));
        }
    }
}
