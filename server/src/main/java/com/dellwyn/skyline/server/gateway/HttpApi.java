package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.api.AddPartitionsResponse;
import com.dellwyn.skyline.api.ChangePageRequest;
import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.DrainNodeResponse;
import com.dellwyn.skyline.api.ExplainRequest;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.GetTruckRequest;
import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.json.JsonReader;
import com.dellwyn.skyline.server.cluster.ClusterAdmin;
import com.dellwyn.skyline.server.gateway.admission.PageReadQueue;
import com.dellwyn.skyline.server.gateway.admission.RequestAdmission;
import com.dellwyn.skyline.server.gateway.admission.RequestBudget;
import com.dellwyn.skyline.server.gateway.json.ExportEncoder;
import com.dellwyn.skyline.server.gateway.json.JsonWriter;
import com.dellwyn.skyline.server.gateway.watch.QueryService;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.router.Fleet;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.zip.Deflater;

/** The HTTP and JSON form of the API. JSON is read and written on the workers, because a body can be large. */
final class HttpApi {
    private static final int MAX_DECODER_COUNT = 3;
    static final String TRUCKS_PATH = "/v1/trucks/";
    private static final int MIN_COMPRESSED_BYTES = 8 << 10;
    private static final MediaType JSON_LINES = MediaType.parse("application/x-ndjson");

    private final Fleet fleet;
    private final ApiMetrics metrics;
    private final QueryService queries;
    private final ClusterAdmin admin;
    private final Executor workers;
    private final RequestAdmission admission;
    private final RequestBudget budget;
    private final ResponseBudget responseBudget;
    private final PageReadQueue pageReads;

    /** A JSON tree takes many times the memory of its text, so only a few requests are decoded at a time. */
    private final Semaphore decoderPermits = new Semaphore(MAX_DECODER_COUNT, true);

    HttpApi(
            Fleet fleet,
            ApiMetrics metrics,
            QueryService queries,
            ClusterAdmin admin,
            Executor workers,
            RequestAdmission admission,
            RequestBudget budget,
            ResponseBudget responseBudget,
            PageReadQueue pageReads) {
        this.fleet = fleet;
        this.metrics = metrics;
        this.queries = queries;
        this.admin = admin;
        this.workers = workers;
        this.admission = admission;
        this.budget = budget;
        this.responseBudget = responseBudget;
        this.pageReads = pageReads;
    }

    void addRoutes(ServerBuilder server) {
        addRoute(server, HttpMethod.POST, "/v1/updates", this::applyUpdates);
        addRoute(server, HttpMethod.POST, "/v1/holds", this::holdTruck);
        addRoute(server, HttpMethod.POST, "/v1/holds/release", this::releaseHold);
        addRoute(server, HttpMethod.GET, "prefix:" + TRUCKS_PATH, this::getTruckByPath);
        addRoute(server, HttpMethod.POST, "/v1/truck", this::getTruckByBody);
        addRoute(server, HttpMethod.POST, "/v1/skyline", this::querySkyline);
        addRoute(server, HttpMethod.POST, "/v1/explain", this::explainTruck);
        addRoute(server, HttpMethod.POST, "/v1/changes", this::readChanges);
        addRoute(server, HttpMethod.GET, "/v1/partitions/{partition}/changes", this::getChanges);
        addRoute(server, HttpMethod.GET, "/v1/export", this::exportFleet);
        addRoute(server, HttpMethod.GET, "/v1/status", (_, _) -> createResponse(FleetStatus.getStatus(admin, fleet)));
        addRoute(server, HttpMethod.POST, "/v1/nodes/{node_id}/drain", this::drainNode);
        addRoute(
                server,
                HttpMethod.POST,
                "/v1/upgrade/finalize",
                (_, request) -> serveWithoutFields(request, admin::finalizeUpgrade));
        addRoute(server, HttpMethod.POST, "/v1/partitions", this::addPartitions);
    }

    private void addRoute(ServerBuilder server, HttpMethod method, String path, HttpService service) {
        HttpService metered = method == HttpMethod.POST ? service.decorate(budget) : service;
        server.route().methods(method).path(path).build(metered);
    }

    private HttpResponse applyUpdates(ServiceRequestContext context, HttpRequest request) {
        return serveBody(
                request, body -> UpdateBatch.decodeJson(body, context).applyTo(fleet, metrics, admission, context));
    }

    private HttpResponse holdTruck(ServiceRequestContext context, HttpRequest request) {
        return serveJson(
                request,
                json -> HoldCalls.holdTruck(
                        fleet,
                        JsonReader.mergeObject(json, HoldRequest.newBuilder()).build(),
                        context));
    }

    private HttpResponse releaseHold(ServiceRequestContext context, HttpRequest request) {
        return serveJson(
                request,
                json -> HoldCalls.releaseHold(
                        fleet,
                        JsonReader.mergeObject(json, ReleaseRequest.newBuilder())
                                .build(),
                        context));
    }

    /** Reads the raw path, because routing collapses repeated slashes and drops what follows a semicolon. */
    private HttpResponse getTruckByPath(ServiceRequestContext context, HttpRequest request) {
        String path = context.rawPath().split("\\?", 2)[0];
        int prefixIndex = path.indexOf(TRUCKS_PATH);
        String encodedId = prefixIndex < 0
                ? context.mappedPath().substring(1)
                : path.substring(prefixIndex + TRUCKS_PATH.length());
        // The server decodes the request line as ISO-8859-1, so this recovers bytes that were sent without escaping.
        byte[] id = URLDecoder.decode(encodedId.replace("+", "%2B"), StandardCharsets.ISO_8859_1)
                .getBytes(StandardCharsets.ISO_8859_1);
        return createResponse(fleet.getTruck(new String(id, StandardCharsets.UTF_8)));
    }

    private HttpResponse getTruckByBody(ServiceRequestContext context, HttpRequest request) {
        return serveJson(
                request,
                json -> fleet.getTruck(JsonReader.mergeObject(json, GetTruckRequest.newBuilder())
                        .getTruckId()));
    }

    private HttpResponse querySkyline(ServiceRequestContext context, HttpRequest request) {
        return serveJson(request, json -> {
            SkylineRequest message =
                    JsonReader.mergeObject(json, SkylineRequest.newBuilder()).build();
            return admission
                    .runOneShot(context, message, queries::querySkyline)
                    .thenApply(response -> EquipmentHint.addHint(response, message, admin));
        });
    }

    private HttpResponse explainTruck(ServiceRequestContext context, HttpRequest request) {
        return serveJson(request, json -> {
            ExplainRequest message =
                    JsonReader.mergeObject(json, ExplainRequest.newBuilder()).build();
            return admission.runExplanation(context, () -> queries.explainTruck(message));
        });
    }

    private HttpResponse readChanges(ServiceRequestContext context, HttpRequest request) {
        return serveJson(request, json -> {
            ChangePageRequest message =
                    JsonReader.mergeObject(json, ChangePageRequest.newBuilder()).build();
            // The poll has its own limits, which may exceed the timeout of other requests.
            context.clearRequestTimeout();
            return fleet.readChanges(message, new ChangePoll(context, pageReads, queries));
        });
    }

    private HttpResponse getChanges(ServiceRequestContext context, HttpRequest request) {
        ChangesRequest message = ChangesRequest.newBuilder()
                .setPartition(parsePathInteger(context, "partition"))
                .setAfter(parseInteger("after", context.queryParams().get("after", "0"), Long.MAX_VALUE))
                .build();
        return createResponse(
                fleet.getChanges(message, (nodeId, read) -> pageReads.readFeedPage(context, nodeId, read)));
    }

    /** A failure after the first page aborts the response, so that a truncated export never looks complete. */
    private HttpResponse exportFleet(ServiceRequestContext context, HttpRequest request) {
        String cutLocation = context.queryParams().get("cut", "header");
        boolean hasCutInBody = cutLocation.equals("body");
        if (!hasCutInBody && !cutLocation.equals("header")) {
            throw Statuses.createInvalidArgument("cut is \"%s\", but must be header or body".formatted(cutLocation));
        }
        context.clearRequestTimeout();
        HttpResponseWriter response = HttpResponse.streaming();
        AtomicBoolean isStarted = new AtomicBoolean();
        ExportEncoder encoder = new ExportEncoder();
        var _ = ExportPump.copyPages(fleet::openExport, pageReads, workers, page -> {
                    if (!isStarted.getAndSet(true)) {
                        response.write(createExportHeaders(page, hasCutInBody));
                        if (hasCutInBody) {
                            response.write(HttpData.ofUtf8("{\"cut\":[" + formatCut(page) + "]}\n"));
                        }
                    }
                    response.write(HttpData.wrap(encoder.encodePage(page)));
                    return response.whenConsumed();
                })
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        response.close();
                    } else {
                        response.close(Errors.convertToStatus(failure).asRuntimeException());
                    }
                });
        return response;
    }

    private HttpResponse drainNode(ServiceRequestContext context, HttpRequest request) {
        return serveWithoutFields(
                request,
                () -> admin.drainNode(parsePathInteger(context, "node_id"))
                        .thenApply(_ -> DrainNodeResponse.getDefaultInstance()));
    }

    /** Accepts no body, or an empty object. */
    private <T extends Message> HttpResponse serveWithoutFields(
            HttpRequest request, Supplier<CompletableFuture<T>> call) {
        return serveBody(request, body -> {
            if (body.length > 0) {
                JsonReader.mergeObject(JsonReader.parseTree(body), Empty.newBuilder());
            }
            return call.get();
        });
    }

    private HttpResponse addPartitions(ServiceRequestContext context, HttpRequest request) {
        return serveJson(request, body -> {
            AddPartitionsRequest.Builder growth = AddPartitionsRequest.newBuilder();
            JsonReader.mergeObject(body, growth);
            AuditLog.setTarget(context, growth.getPartitionCount() + " partitions");
            return admin.addPartitions(growth.build()).thenApply(_ -> AddPartitionsResponse.getDefaultInstance());
        });
    }

    /** Reads the body as JSON whatever its Content-Type. */
    private <T extends Message> HttpResponse serveJson(
            HttpRequest request, Function<JsonNode, CompletableFuture<T>> handler) {
        return serveBody(request, body -> handler.apply(JsonReader.parseTree(body)));
    }

    /** Drops a request whose client has left while it waited for a decoder. */
    private <T extends Message> HttpResponse serveBody(
            HttpRequest request, Function<byte[], CompletableFuture<T>> handler) {
        ServiceRequestContext context = ServiceRequestContext.current();
        CompletableFuture<T> result = request.aggregate()
                .thenComposeAsync(
                        body -> {
                            decoderPermits.acquireUninterruptibly();
                            try {
                                return context.log().isComplete()
                                        ? CompletableFuture.failedFuture(Status.CANCELLED.asRuntimeException())
                                        : AccessControl.runAuthorized(
                                                context,
                                                () -> handler.apply(
                                                        body.content().array()));
                            } finally {
                                decoderPermits.release();
                            }
                        },
                        workers);
        return createResponse(RequestBudget.holdUntilDone(context, result));
    }

    private HttpResponse createResponse(CompletableFuture<? extends Message> result) {
        ServiceRequestContext context = ServiceRequestContext.current();
        return HttpResponse.of(result.thenApplyAsync(
                message -> {
                    byte[] json = JsonWriter.encodeMessage(message);
                    ResponseHeadersBuilder headers =
                            ResponseHeaders.builder(HttpStatus.OK).contentType(MediaType.JSON);
                    if (json.length >= MIN_COMPRESSED_BYTES
                            && Gzip.isAccepted(context.request().headers())) {
                        json = Gzip.compressBytes(json, Deflater.BEST_SPEED);
                        headers.add(HttpHeaderNames.CONTENT_ENCODING, "gzip");
                    }
                    responseBudget.addResponse(context, json.length);
                    return HttpResponse.of(headers.build(), HttpData.wrap(json));
                },
                workers));
    }

    static ResponseHeaders createExportHeaders(ExportPage page, boolean hasCutInBody) {
        ResponseHeadersBuilder headers = ResponseHeaders.builder(HttpStatus.OK).contentType(JSON_LINES);
        if (!hasCutInBody) {
            headers.add("skyline-cut", formatCut(page));
        }
        return headers.addLong("skyline-truck-count", page.getTotalTruckCount() + page.getTotalAbsentTruckCount())
                .addLong("skyline-absent-truck-count", page.getTotalAbsentTruckCount())
                .build();
    }

    private static String formatCut(ExportPage page) {
        return page.getCutList().stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    private static int parsePathInteger(ServiceRequestContext context, String name) {
        return (int) parseInteger(name, Objects.requireNonNull(context.pathParam(name)), Integer.MAX_VALUE);
    }

    private static long parseInteger(String name, String text, long maximum) {
        if (text.matches("\\d{1,18}") && Long.parseLong(text) <= maximum) {
            return Long.parseLong(text);
        }
        throw Statuses.createInvalidArgument(
                "%s is \"%s\", but must be an integer in [0, %d]".formatted(name, text, maximum));
    }
}
