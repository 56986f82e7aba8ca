package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.security.Scope;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.Route;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceConfig;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Describes the HTTP API in OpenAPI 3.1, from the server's routes, the {@link RouteTable} and the protobuf schema. */
final class OpenApiDocument {
    static final String PATH = "/openapi.json";

    private static final Pattern PATH_PARAMETER = Pattern.compile("(?<=\\{)\\w+");

    private final ObjectNode root = JsonNodeFactory.instance.objectNode();
    private final ObjectNode schemas;

    private OpenApiDocument(List<ServiceConfig> services) {
        root.put("openapi", "3.1.0");
        root.putObject("info")
                .put("title", "Skyline")
                .put("version", "v1")
                .put(
                        "description",
                        "The JSON form of skyline.proto, which documents the fields. Standing queries use the WebSocket /v1/watch.");
        root.putArray("servers").addObject().put("url", ".");
        root.putObject("paths");
        root.withObject("/components/securitySchemes/token").put("type", "http").put("scheme", "bearer");
        schemas = root.withObject("/components/schemas");
        for (ServiceConfig service : services) {
            RouteTable.Rule rule = RouteTable.getRule(service.route());
            if (rule.grpcMethod() != null) {
                MethodDescriptor method = Update.getDescriptor()
                        .getFile()
                        .findServiceByName("Skyline")
                        .findMethodByName(rule.grpcMethod());
                if (!method.isClientStreaming()) {
                    addOperation(service.route(), rule, method);
                }
            }
        }
    }

    static void addRoute(ServerBuilder server) {
        Supplier<byte[]> json = Suppliers.memoize(() -> new OpenApiDocument(
                        ServiceRequestContext.current().config().server().serviceConfigs())
                .root
                .toString()
                .getBytes(StandardCharsets.UTF_8));
        server.route()
                .methods(HttpMethod.GET)
                .path(PATH)
                .build((_, _) -> HttpResponse.of(HttpStatus.OK, MediaType.JSON, json.get()));
    }

    private void addOperation(Route route, RouteTable.Rule rule, MethodDescriptor method) {
        String path = route.patternString().replaceAll(":(\\w+)", "{$1}").replace("*", "{truck_id}");
        boolean isPost = route.methods().contains(HttpMethod.POST);
        List<String> pathNames =
                PATH_PARAMETER.matcher(path).results().map(MatchResult::group).toList();
        ObjectNode operation = root.withObject("/paths").putObject(path).putObject(isPost ? "post" : "get");
        boolean isAlternative = path.equals("/v1/truck");
        operation.put("operationId", method.getName() + (isAlternative ? "ByBody" : ""));
        operation.put("summary", method.getName().replaceAll("(?<=.)(?=[A-Z])", " "));
        ArrayNode alternatives = operation.putArray("security");
        if (rule.scope() == Scope.CARRIER) {
            alternatives.addObject().putArray("token").add(Scope.WRITE.toString());
        }
        alternatives.addObject().putArray("token").add(String.valueOf(rule.scope()));
        ArrayNode parameters = operation.putArray("parameters");
        for (String name : pathNames) {
            addParameter(parameters, name, "path", method.getInputType()).put("required", true);
        }
        for (String name : Objects.requireNonNull(rule.parameterNames())) {
            addParameter(parameters, name, "query", method.getInputType());
        }
        if (isPost && pathNames.isEmpty()) {
            addContent(operation.putObject("requestBody").put("required", true), "application/json")
                    .setAll(createReference(method.getInputType()));
        }
        ObjectNode responses = operation.putObject("responses");
        if (method.isServerStreaming()) {
            addContent(responses.putObject("200").put("description", "One truck per line."), "application/x-ndjson")
                    .setAll(createReference(Update.getDescriptor()));
        } else {
            addContent(responses.putObject("200").put("description", "The result."), "application/json")
                    .setAll(createReference(method.getOutputType()));
        }
        for (String range : List.of("4XX", "5XX")) {
            addContent(responses.putObject(range).put("description", "A failure."), "application/json")
                    .put("type", "object")
                    .putObject("properties")
                    .set("error", createReference(Error.getDescriptor()));
        }
    }

    private ObjectNode addParameter(ArrayNode parameters, String name, String location, Descriptor request) {
        FieldDescriptor field = request.findFieldByName(name);
        ObjectNode parameter = parameters.addObject().put("name", name).put("in", location);
        parameter.set("schema", field == null ? createType("string") : createValueSchema(field));
        return parameter;
    }

    private static ObjectNode addContent(ObjectNode parent, String mediaType) {
        return parent.putObject("content").putObject(mediaType).putObject("schema");
    }

    private ObjectNode createReference(Descriptor message) {
        if (message.equals(NameList.getDescriptor())) {
            return createFieldSchema(message.getFields().getFirst());
        }
        if (!schemas.has(message.getName())) {
            ObjectNode properties =
                    schemas.putObject(message.getName()).put("type", "object").putObject("properties");
            message.getFields().forEach(field -> properties.set(field.getName(), createFieldSchema(field)));
        }
        return root.objectNode().put("$ref", "#/components/schemas/" + message.getName());
    }

    private ObjectNode createFieldSchema(FieldDescriptor field) {
        if (field.isMapField()) {
            return createType("object")
                    .set(
                            "additionalProperties",
                            createValueSchema(field.getMessageType().findFieldByName("value")));
        }
        if (field.isRepeated()) {
            return createType("array").set("items", createValueSchema(field));
        }
        if (field.getContainingType().equals(Change.getDescriptor()) && field.hasPresence()) {
            ObjectNode nullable = root.objectNode();
            nullable.putArray("oneOf").add(createValueSchema(field)).add(createType("null"));
            return nullable;
        }
        return createValueSchema(field);
    }

    private ObjectNode createValueSchema(FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case MESSAGE -> createReference(field.getMessageType());
            case STRING -> createType("string");
            case BOOLEAN -> createType("boolean");
            case DOUBLE -> createType("number").put("format", "double");
            case LONG -> createType("integer").put("format", "int64");
            case INT -> createType("integer").put("format", "int32");
            default -> throw new IllegalArgumentException("field " + field.getFullName() + " has no JSON form");
        };
    }

    private ObjectNode createType(String name) {
        return root.objectNode().put("type", name);
    }
}
