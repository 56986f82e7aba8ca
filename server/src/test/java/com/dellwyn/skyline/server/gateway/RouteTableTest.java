package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.server.security.Scope;
import com.google.protobuf.Empty;
import com.google.protobuf.UnknownFieldSet;
import com.linecorp.armeria.client.BlockingWebClient;
import com.linecorp.armeria.server.Server;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RouteTableTest {
    private static final List<String> OPEN_PATHS =
            List.of("/", "/main.js", "/healthz", "/readyz", "/reachz", "/openapi.json");

    private final FakeTokens tokens = new FakeTokens();

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(tokens.createOptions());

    @Test
    void everyCallRequiresItsScope() throws Exception {
        assertThat(RouteMatrix.listGrpcCalls())
                .map(RouteMatrix.Call::grpcMethod)
                .as("the methods in RouteMatrix.CALLS")
                .containsExactlyInAnyOrderElementsOf(SkylineGrpc.getServiceDescriptor().getMethods().stream()
                        .map(MethodDescriptor::getBareMethodName)
                        .toList());
        for (Scope scope : Scope.values()) {
            RouteMatrix.assertAccess(fixture, scope.toString(), Set.of(scope));
        }
        RouteMatrix.assertAccess(fixture, "unknown", null);
        RouteMatrix.assertAccess(fixture, "", null);
    }

    @Test
    void everyRouteIsListed() {
        assertThat(fixture.gateway.listUnlistedRoutes()).isEmpty();
    }

    @Test
    void unlistedRouteRequiresTheAdminScope() {
        try (Server server = PublicPort.startServer(
                Server.builder().service("/v1/new", (_, _) -> com.linecorp.armeria.common.HttpResponse.of(200)),
                tokens.createOptions(),
                System::nanoTime,
                new SimpleMeterRegistry())) {
            BlockingWebClient client = BlockingWebClient.of("http://127.0.0.1:" + server.activeLocalPort());

            assertThat(RouteTable.listUnlistedPatterns(server)).containsExactly("/v1/new");
            assertThat(List.of("unknown", "w", "a"))
                    .map(token -> client.prepare()
                            .get("/v1/new")
                            .header("authorization", "Bearer " + token)
                            .execute()
                            .status()
                            .code())
                    .containsExactly(401, 403, 200);
        }
    }

    @Test
    void everyRouteRefusesAnUnknownParameter() throws Exception {
        for (RouteMatrix.Call call : listAllRoutes()) {
            assertInvalid(
                    fixture.sendRequest(call.getPath() + "?at=5", call.getBody(), "Authorization", "Bearer a"),
                    "at is an unknown parameter");
        }
        assertInvalid(sendRequest("GET", "/v1/export?cut=body&cut=header", ""), "cut is a repeated parameter");
        assertInvalid(sendRequest("GET", "/v1/export;at=5", ""), "takes no path parameters");
        assertInvalid(sendRequest("GET", "/main.js;id=1", ""), "takes no path parameters");
        assertThat(fixture.admin.drainedNodeIds).isEmpty();
    }

    @Test
    void everyRouteRefusesABodyThatItWouldIgnore() throws Exception {
        for (RouteMatrix.Call call : listAllRoutes()) {
            boolean isPost = call.getBody() != null;
            assertInvalid(
                    sendRequest(isPost ? "POST" : "GET", call.getPath(), "{\"at\": 5}"),
                    isPost ? "at is an unknown field" : "the request has a body");
        }
        assertInvalid(sendRequest("GET", "/v1/export", createChunkedBody(1)), "the request has a body");
        assertThat(sendRequest("GET", "/v1/export", createChunkedBody(0)).statusCode())
                .isEqualTo(200);
        assertThat(fixture.admin.drainedNodeIds).isEmpty();
    }

    @Test
    void everyRouteRefusesOtherMethods() throws Exception {
        for (RouteMatrix.Call call : listAllRoutes()) {
            for (String method : List.of("PUT", "PATCH", "DELETE", call.getBody() == null ? "POST" : "GET")) {
                assertThat(sendRequest(method, call.getPath(), "").statusCode())
                        .as("%s %s", method, call.getPath())
                        .isIn(400, 404, 405);
            }
        }
        for (String method : List.of("GET", "HEAD", "OPTIONS")) {
            assertThat(sendRequest(method, "/healthz", "").statusCode()).isEqualTo(200);
        }
    }

    @Test
    void everyGrpcMethodRefusesAnUnknownField() {
        Empty request = Empty.newBuilder()
                .setUnknownFields(
                        UnknownFieldSet.newBuilder().mergeVarintField(999, 1).build())
                .build();
        Channel channel = fixture.openChannel(fixture.gateway.getPort());
        for (RouteMatrix.Call call : RouteMatrix.listGrpcCalls()) {
            if (!call.grpcMethod().startsWith("Watch")) {
                Status status = RouteMatrix.callGrpc(channel, call.grpcMethod(), "a", request);
                assertThat(status.getCode() + " " + status.getDescription())
                        .as(call.grpcMethod())
                        .matches("INVALID_ARGUMENT .*999.*|UNIMPLEMENTED .*");
            }
        }
    }

    @Test
    void consoleOpensItsLinksAndGivesATrackerNoSuccess() throws Exception {
        assertThat(fixture.sendRequest("/?lat=41.9&lon=-87.6&threshold=0.3&equipment=reefer", null)
                        .statusCode())
                .isEqualTo(200);
        String report = "/?id=1&lat=41.9&lon=-87.6";
        assertInvalid(fixture.sendRequest(report, null), "id is an unknown parameter");
        assertInvalid(fixture.sendRequest(report, null, "Accept", "text/html"), "<!doctype html>");
    }

    private static List<RouteMatrix.Call> listAllRoutes() {
        return Stream.concat(
                        RouteMatrix.listHttpCalls().stream(),
                        OPEN_PATHS.stream().map(path -> new RouteMatrix.Call(null, null, "GET " + path)))
                .toList();
    }

    private static BodyPublisher createChunkedBody(int byteCount) {
        return BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[byteCount]));
    }

    private HttpResponse<String> sendRequest(String method, String path, String body) throws Exception {
        return sendRequest(method, path, body.isEmpty() ? BodyPublishers.noBody() : BodyPublishers.ofString(body));
    }

    private HttpResponse<String> sendRequest(String method, String path, BodyPublisher body) throws Exception {
        return fixture.httpClient.send(
                HttpRequest.newBuilder(fixture.createUri("http", path))
                        .method(method, body)
                        .header("Authorization", "Bearer a")
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private static void assertInvalid(HttpResponse<String> response, String expectedText) {
        assertThat(response.statusCode()).as("%s", response.request()).isEqualTo(400);
        assertThat(response.body()).as("%s", response.request()).contains(expectedText);
    }
}
