package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.server.security.Scope;
import com.google.protobuf.Empty;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The documented scope of every call, written independently of {@link RouteTable}. */
final class RouteMatrix {
    /** {@code httpRoute} is a method and a path, and either name may be null. */
    record Call(Scope scope, String grpcMethod, String httpRoute) {
        String getPath() {
            return httpRoute.substring(httpRoute.indexOf(' ') + 1);
        }

        String getBody() {
            return httpRoute.startsWith("POST") ? "{}" : null;
        }
    }

    static final List<Call> CALLS = List.of(
            new Call(Scope.WRITE, "ApplyUpdates", "POST /v1/updates"),
            new Call(Scope.HOLD, "HoldTruck", "POST /v1/holds"),
            new Call(Scope.HOLD, "ReleaseHold", "POST /v1/holds/release"),
            new Call(Scope.QUERY, "GetTruck", "GET /v1/trucks/T"),
            new Call(Scope.QUERY, null, "POST /v1/truck"),
            new Call(Scope.QUERY, "QuerySkyline", "POST /v1/skyline"),
            new Call(Scope.QUERY, "ExplainTruck", "POST /v1/explain"),
            new Call(Scope.QUERY, "Watch", "GET /v1/watch"),
            new Call(Scope.QUERY, "WatchPacked", null),
            new Call(Scope.FEED, "ReadChanges", "POST /v1/changes"),
            new Call(Scope.FEED, "GetChanges", "GET /v1/partitions/0/changes"),
            new Call(Scope.FEED, "ExportFleet", "GET /v1/export"),
            new Call(Scope.MONITOR, "GetStatus", "GET /v1/status"),
            new Call(Scope.MONITOR, null, "GET /metrics"),
            new Call(Scope.ADMIN, "BackupFleet", null),
            new Call(Scope.ADMIN, "RestoreFleet", null),
            new Call(Scope.ADMIN, "FinalizeUpgrade", "POST /v1/upgrade/finalize"),
            new Call(Scope.ADMIN, "AddPartitions", "POST /v1/partitions"),
            new Call(Scope.ADMIN, "DrainNode", "POST /v1/nodes/1/drain"));

    /** The service itself returns these, for an empty request or with the fake fleet. */
    private static final Set<Status.Code> ADMITTED_CODES =
            Set.of(Status.Code.INVALID_ARGUMENT, Status.Code.UNIMPLEMENTED);

    private RouteMatrix() {}

    static List<Call> listHttpCalls() {
        return CALLS.stream().filter(call -> call.httpRoute() != null).toList();
    }

    static List<Call> listGrpcCalls() {
        return CALLS.stream().filter(call -> call.grpcMethod() != null).toList();
    }

    /** Asserts that {@code token} is admitted to exactly the calls of {@code scopes}, which is null for an invalid token. */
    static void assertAccess(GatewayFixture fixture, String token, Set<Scope> scopes) throws Exception {
        Channel channel = fixture.openChannel(fixture.gateway.getPort());
        for (Call call : CALLS) {
            Status.Code expected = Status.Code.UNAUTHENTICATED;
            if (scopes != null) {
                boolean isAllowed = scopes.contains(call.scope())
                        || scopes.contains(Scope.ADMIN)
                        || (call.scope() == Scope.WRITE && scopes.contains(Scope.CARRIER));
                expected = isAllowed ? Status.Code.OK : Status.Code.PERMISSION_DENIED;
            }
            if (call.httpRoute() != null) {
                int status = fixture.sendRequest(call.getPath(), call.getBody(), "Authorization", "Bearer " + token)
                        .statusCode();
                assertThat(
                                switch (status) {
                                    case 200, 400 -> Status.Code.OK;
                                    case 401 -> Status.Code.UNAUTHENTICATED;
                                    case 403 -> Status.Code.PERMISSION_DENIED;
                                    default -> Status.Code.UNKNOWN;
                                })
                        .as("%s returned %d for %s", call.httpRoute(), status, scopes)
                        .isEqualTo(expected);
            }
            if (call.grpcMethod() != null) {
                Status.Code code = callGrpc(channel, call.grpcMethod(), token, Empty.getDefaultInstance())
                        .getCode();
                assertThat(ADMITTED_CODES.contains(code) ? Status.Code.OK : code)
                        .as("%s for %s", call.grpcMethod(), scopes)
                        .isEqualTo(expected);
            }
        }
    }

    /** Sends {@code request} unless the method is a watch, half-closes the call, and returns its status. */
    static Status callGrpc(Channel channel, String methodName, String token, Empty request) {
        ClientCall<Empty, Empty> call = channel.newCall(
                MethodDescriptor.newBuilder(
                                ProtoUtils.marshaller(Empty.getDefaultInstance()),
                                ProtoUtils.marshaller(Empty.getDefaultInstance()))
                        .setType(MethodDescriptor.MethodType.UNKNOWN)
                        .setFullMethodName(SkylineGrpc.SERVICE_NAME + "/" + methodName)
                        .build(),
                CallOptions.DEFAULT);
        Metadata headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
        CompletableFuture<Status> result = new CompletableFuture<>();
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        result.complete(status);
                    }
                },
                headers);
        call.request(Integer.MAX_VALUE);
        if (!methodName.startsWith("Watch")) {
            call.sendMessage(request);
        }
        call.halfClose();
        return result.join();
    }
}
