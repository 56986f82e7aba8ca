package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.Locale;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OpenApiDocumentTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(new FakeTokens().createOptions());

    private JsonNode document;

    @BeforeEach
    void fetchDocument() throws Exception {
        document = JSON.readTree(fixture.sendRequest("/openapi.json", null).body());
    }

    @Test
    void namesEveryCallWithItsScopeAndResolvesEveryReference() {
        for (RouteMatrix.Call call : RouteMatrix.listHttpCalls()) {
            if (!call.getPath().matches("/v1/watch|/metrics")) {
                assertThat(findOperation(call).at("/security/0/token/0").asText())
                        .as(call.httpRoute())
                        .isEqualTo(call.scope().toString());
            }
        }
        assertThat(document.findValuesAsText("$ref"))
                .isNotEmpty()
                .allMatch(reference -> document.at(reference.substring(1)).isObject());
    }

    @Test
    void responsesConformToTheirSchemas() throws Exception {
        for (RouteMatrix.Call call : RouteMatrix.listHttpCalls()) {
            if (!call.getPath().matches("/v1/watch|/metrics|/v1/export")) {
                String body = call.getPath().equals("/v1/updates")
                        ? "{\"updates\": [{\"x\": 1}, {\"truck_id\": \"T\"}]}"
                        : call.getBody();
                var response = fixture.sendRequest(call.getPath(), body, "Authorization", "Bearer a");
                String key = response.statusCode() == 200 ? "200" : response.statusCode() / 100 + "XX";
                JsonNode schema = findOperation(call).at("/responses/" + key + "/content/application~1json/schema");

                assertThat(conformsTo(JSON.readTree(response.body()), schema))
                        .as("%s: %s", call.httpRoute(), response.body())
                        .isTrue();
            }
        }
    }

    private JsonNode findOperation(RouteMatrix.Call call) {
        return document.get("paths").properties().stream()
                .filter(path -> call.getPath().matches(path.getKey().replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst()
                .orElseThrow()
                .getValue()
                .path(call.httpRoute().split(" ", 2)[0].toLowerCase(Locale.ROOT));
    }

    /** Unlike JSON Schema, this refuses a property that the schema does not name. */
    private boolean conformsTo(JsonNode value, JsonNode schema) {
        if (schema.has("$ref")) {
            return conformsTo(value, document.at(schema.get("$ref").asText().substring(1)));
        }
        return switch (schema.path("type").asText()) {
            case "object" ->
                value.isObject()
                        && value.properties().stream()
                                .allMatch(property -> conformsTo(
                                        property.getValue(),
                                        schema.has("properties")
                                                ? schema.get("properties").path(property.getKey())
                                                : schema.path("additionalProperties")));
            case "array" ->
                value.isArray() && value.valueStream().allMatch(element -> conformsTo(element, schema.get("items")));
            case "string" -> value.isTextual();
            case "boolean" -> value.isBoolean();
            case "number" -> value.isNumber();
            case "integer" -> value.isIntegralNumber();
            case "null" -> value.isNull();
            default -> schema.path("oneOf").valueStream().anyMatch(option -> conformsTo(value, option));
        };
    }
}
