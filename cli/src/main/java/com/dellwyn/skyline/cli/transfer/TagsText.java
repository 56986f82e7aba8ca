package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.NameList;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A truck's tags as one CSV cell: names between commas, semicolons or bars, or a JSON array if a name has one of those. */
final class TagsText {
    private static final CharMatcher SEPARATORS = CharMatcher.anyOf(",;|");
    private static final Pattern POSTGRES_ELEMENT =
            Pattern.compile("\\G(?:^\\{|,) *+(?:\"([^\"\\\\]++)\"|([^,;|\"{}\\\\]++))");

    /** The start of a set or a tuple as Python prints it. Its quotes and brackets would become parts of the names. */
    private static final Pattern PYTHON_COLLECTION = Pattern.compile("[({]'|(set)?\\(\\)");

    private static final ObjectReader ARRAY_READER =
            new ObjectMapper().reader().with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private TagsText() {}

    static String formatCell(List<String> tags) {
        if (tags.stream().allMatch(TagsText::isPlainName)) {
            return String.join("|", tags);
        }
        ArrayNode array = JsonNodeFactory.instance.arrayNode();
        tags.forEach(array::add);
        return array.toString();
    }

    static NameList parseCell(String cell) throws BadValueException {
        if (PYTHON_COLLECTION.matcher(cell).lookingAt()) {
            throw createError(cell);
        }
        if (cell.startsWith("{")) {
            return parsePostgresArray(cell);
        }
        if (!cell.startsWith("[")) {
            return NameList.newBuilder()
                    .addAllNames(Splitter.on(SEPARATORS)
                            .trimResults()
                            .omitEmptyStrings()
                            .split(cell))
                    .build();
        }
        try {
            return parseArray(ARRAY_READER.readTree(cell));
        } catch (JsonProcessingException e) {
            throw createError(cell);
        }
    }

    /** Reads the array at which {@code parser} stands. */
    static NameList readArray(JsonParser parser) throws IOException, BadValueException {
        return parseArray(ARRAY_READER
                .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readTree(parser));
    }

    /** Returns whether {@link #parseCell} reads {@code tag} as it is outside a JSON array. */
    private static boolean isPlainName(String tag) {
        return SEPARATORS.matchesNoneOf(tag)
                && !tag.startsWith("[")
                && !tag.startsWith("{")
                && !PYTHON_COLLECTION.matcher(tag).lookingAt()
                && CharMatcher.whitespace().trimFrom(tag).equals(tag);
    }

    /** Reads an array as PostgreSQL writes it, unless a name has a quote, a brace or a backslash. */
    private static NameList parsePostgresArray(String cell) throws BadValueException {
        NameList.Builder tags = NameList.newBuilder();
        Matcher element = POSTGRES_ELEMENT.matcher(cell);
        int endIndex = 0;
        for (; element.find(); endIndex = element.end()) {
            String name = Objects.requireNonNullElse(element.group(1), element.group(2));
            if (element.group(1) == null) {
                RowParser.checkNameIsExact(Column.TAGS, name);
            }
            tags.addNames(name.strip());
        }
        if (!cell.substring(endIndex).equals(endIndex == 0 ? "{}" : "}")) {
            throw createError(cell);
        }
        return tags.build();
    }

    private static NameList parseArray(JsonNode array) throws BadValueException {
        NameList.Builder tags = NameList.newBuilder();
        for (JsonNode tag : array) {
            if (!tag.isTextual()) {
                throw createError(array.toString());
            }
            tags.addNames(RowParser.requireValidText(Column.TAGS, tag.textValue()));
        }
        return tags.build();
    }

    private static BadValueException createError(String text) {
        return new BadValueException(
                Column.TAGS.fieldName,
                text,
                "expected names between commas, semicolons or bars, or a JSON array of strings");
    }
}
