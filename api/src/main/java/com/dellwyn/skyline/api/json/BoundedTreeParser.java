package com.dellwyn.skyline.api.json;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads JSON as trees of a bounded size, because a tree takes up to 70 bytes per token. */
final class BoundedTreeParser extends JsonParserDelegate {
    private static final int MAX_TREE_TOKEN_COUNT = 100_000;

    private final ObjectReader reader;
    private int tokenCount;

    /** {@code reader} must not have {@link DeserializationFeature#FAIL_ON_TRAILING_TOKENS}. */
    BoundedTreeParser(ObjectReader reader, byte[] json) throws IOException {
        super(reader.createParser(json));
        this.reader = reader;
    }

    /** See {@link JsonReader#parseTree(byte[], Map)}. */
    JsonNode readDocument(Map<String, Consumer<JsonNode>> consumersByField) throws IOException {
        if (nextToken() == null) {
            return MissingNode.getInstance();
        }
        JsonNode root = isExpectedStartObjectToken() ? readFields(consumersByField) : reader.readTree(this);
        if (nextToken() != null) {
            throw new JsonParseException(
                    this, "Trailing token (of type %s) found after value".formatted(currentToken()));
        }
        return root;
    }

    @Override
    public @Nullable JsonToken nextToken() throws IOException {
        if (++tokenCount > MAX_TREE_TOKEN_COUNT) {
            throw new JsonParseException(
                    this,
                    "an update, or a request apart from its updates, must have at most %d tokens"
                            .formatted(MAX_TREE_TOKEN_COUNT));
        }
        return super.nextToken();
    }

    private JsonNode readFields(Map<String, Consumer<JsonNode>> consumersByField) throws IOException {
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        while (nextToken() == JsonToken.FIELD_NAME) {
            String name = currentName();
            Consumer<JsonNode> consumer = consumersByField.get(name);
            if (nextToken() == JsonToken.START_ARRAY && consumer != null) {
                int outerTokenCount = tokenCount;
                while (nextToken() != JsonToken.END_ARRAY) {
                    consumer.accept(reader.readTree(this));
                    tokenCount = outerTokenCount;
                }
            } else {
                object.set(name, reader.readTree(this));
            }
        }
        return object;
    }
}
